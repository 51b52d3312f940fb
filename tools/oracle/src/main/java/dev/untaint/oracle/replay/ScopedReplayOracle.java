package dev.untaint.oracle.replay;

import dev.untaint.oracle.Check;
import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.RequestIds;
import dev.untaint.oracle.ShardId;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.Verdict;
import dev.untaint.oracle.Violations;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Like {@link ReplayOracle}, for a history of 100 million steps whose only repair is a replay without pins.
 *
 * <p>The <b>scope</b> has the requests that the repair claims to have removed or run again, and their children. Only
 * those run in the serial passes. The steps of all others are applied key by key, and must observe the same as their
 * originals, so a scope that is too small is a violation.
 *
 * <p>Add all records, call {@link #applyRepair}, and then the checks. Threads may add records, or check, at once.
 */
public final class ScopedReplayOracle implements DetailedPageParser.Listener {
    private static final int EPOCH = 1;
    private static final int STRIPE_COUNT = 251;

    /** The start of a child request after the cutover. */
    private record Delivery(long senderId, Target target, Value.@Nullable Bytes input) {}

    private final OperationEvaluator evaluator;
    private final RepairClaim claim;
    private final LongSet rerunIds;
    private final Violations violations;
    private final Originals originals = new Originals();
    private final Outbox outbox = new Outbox();
    private final KeyLogs logs;
    private final EffectLedger effects = new EffectLedger();
    private final EffectAttempts attempts = new EffectAttempts();
    private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
    private final List<Long2IntOpenHashMap> stepCounts =
            Stream.generate(Long2IntOpenHashMap::new).limit(STRIPE_COUNT).toList();
    private final LongAdder stepCount = new LongAdder();
    private KeyLogs.@Nullable ScopedState state;

    /** {@code keyListener} gets each key once, at its first step. */
    public ScopedReplayOracle(
            OperationEvaluator evaluator,
            RepairClaim claim,
            LongSet rerunIds,
            BiConsumer<ShardId, String> keyListener,
            Violations violations) {
        this.evaluator = evaluator;
        this.claim = claim;
        this.rerunIds = rerunIds;
        this.violations = violations;
        logs = new KeyLogs(evaluator, keyListener);
    }

    @Override
    public void addStep(ShardId shard, RecordedStep step) {
        Request request = step.request();
        int stepNumber = KeyLog.UNSCOPED;
        if (step.order().epoch() >= EPOCH) {
            addLaterStep(step);
        } else if (isClaimed(request.id())
                || isClaimed(request.senderId())
                || claim.isMarked().test(request)) {
            stepNumber = addScopedStep(step);
        }
        if (step.actions().isEmpty()) {
            return;
        }
        logs.addStep(shard, step, stepNumber);
        for (Action action : step.actions()) {
            if (action instanceof Action.Emit emit) {
                attempts.addEmit(emit.effectId());
            }
        }
        stepCount.increment();
        Long2IntOpenHashMap counts = getStepCounts(request.id());
        synchronized (counts) {
            counts.addTo(request.id(), 1);
        }
    }

    @Override
    public void addActivation(ShardId shard) {
        attempts.addActivation(shard);
    }

    @Override
    public void addEffectAttempt(ShardId shard, long effectId) {
        attempts.addAttempt(shard, effectId);
    }

    /** Checks R, the scope, the delivered children and the attempted effects, and returns all else that must hold. */
    public RepairResult applyRepair() {
        logs.computeReadFields(originals);
        Pass.Setup setup = new Pass.Setup(originals, evaluator, claim, EPOCH, Map.of(), outbox, List.of());
        outbox.addCutover(claim.cutoverTimestamp());
        RemovedRequests removed = new RemovedRequests();
        RepairRun run = new RepairRun(setup, removed, violations, new ConcurrentPasses(setup, logs)::runPass);
        Pass pass = run.run();
        state = (KeyLogs.ScopedState) pass.state;
        List<RepairResult.FieldChange> changes = state.advanceToCutover(violations);
        EffectPairing pairing = effects.pairEffects(
                pass.emits, new EffectFacts(attempts::isAttemptedBeforeRepair, _ -> false), claim.application());
        attempts.checkAttempts(pairing, violations);
        checkDeliveries(pass.pendingChildren);
        return pass.createResult(changes, Set.of(), run.stopCauses, pairing);
    }

    public void checkFinalValues(String service, String key, Map<String, Value> fields) {
        Map<String, Value> expected =
                Objects.requireNonNull(state, "applyRepair must run first").computeFinalValues(new Key(service, key));
        if (!fields.equals(expected)) {
            violations.add(Check.FINAL_VALUES, service + "/" + key + " has " + fields + ", expected " + expected);
        }
    }

    /**
     * Checks a command that was answered with status 200, and has at least {@code minStepCount} steps with
     * operations.
     */
    public void checkAcknowledgement(long requestId, int minStepCount, int responseEpoch) {
        int count = getStepCounts(requestId).get(requestId);
        if (count < minStepCount) {
            violations.add(
                    Check.ACKNOWLEDGEMENT,
                    RequestIds.format(requestId) + " has " + count + " steps, expected " + minStepCount);
        }
        if (responseEpoch >= EPOCH && claim.removedIds().contains(requestId)) {
            violations.add(Check.ACKNOWLEDGEMENT, RequestIds.format(requestId) + " succeeded after its removal");
        }
    }

    public boolean isAttempted(long effectId) {
        return attempts.isAttempted(effectId);
    }

    /** Returns whether the new run of an aborted request has taken over the effect, which then has a second status. */
    public boolean isAdopted(long effectId) {
        return attempts.isAdopted(effectId);
    }

    public Verdict finish() {
        return violations.createVerdict(stepCount.sum(), List.of());
    }

    private boolean isClaimed(long requestId) {
        return rerunIds.contains(requestId) || claim.removedIds().contains(requestId);
    }

    private synchronized int addScopedStep(RecordedStep step) {
        long id = step.request().id();
        for (Action action : step.actions()) {
            if (action instanceof Action.Emit emit) {
                effects.addEffect(
                        emit.effectId(),
                        new RepairResult.Emit(
                                id, step.target().key(), emit.type(), emit.payload(), emit.delayMillis()));
            } else if (action instanceof Action.Send send) {
                outbox.addSend(send);
                if (!isClaimed(id)) {
                    violations.add(Check.CHILDREN, "the scope has " + RequestIds.format(id) + ", but not its children");
                }
            }
        }
        return originals.addStep(step, !isClaimed(step.request().senderId()));
    }

    private void addLaterStep(RecordedStep step) {
        Request request = step.request();
        if (claim.removedIds().contains(request.id()) && !step.actions().isEmpty()) {
            violations.add(Check.LATE_STEP, "a removed request has " + step);
        }
        if (request.isChild() && step.callPath().isEmpty() && step.input() != null) {
            deliveries.add(new Delivery(request.senderId(), step.target(), step.input()));
        }
    }

    private void checkDeliveries(List<RepairResult.Child> children) {
        List<Delivery> expected = children.stream()
                .map(child -> new Delivery(child.request().senderId(), child.target(), child.input()))
                .toList();
        LongSet senderIds = LongOpenHashSet.toSet(expected.stream().mapToLong(Delivery::senderId));
        violations.compareRows(
                Check.CHILDREN,
                expected,
                deliveries.stream()
                        .filter(delivery -> isClaimed(delivery.senderId) || senderIds.contains(delivery.senderId))
                        .toList());
    }

    private Long2IntOpenHashMap getStepCounts(long requestId) {
        return stepCounts.get(Math.floorMod(requestId, STRIPE_COUNT));
    }
}
