package dev.untaint.oracle.replay;

import dev.untaint.oracle.Check;
import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.Verdict;
import dev.untaint.oracle.Violations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes what a sequence of removals, replays, resubmits and reverts must yield, by running every command serially.
 * The only claim that it takes is which of the stopped requests joined R, and it runs the passes that justify each.
 *
 * <pre>{@code
 * ReplayOracle oracle = new ReplayOracle(evaluator);
 * steps.forEach(oracle::addStep);
 * RepairResult expected = oracle.applyRepair(claim, facts);   // for each repair, in epoch order
 * oracle.compareRows(Check.CHANGES, expected.changes(), reportedChanges);
 * oracle.checkFinalValues(key, fields);
 * oracle.checkExecutedEffect(effectId, payload);
 * Verdict verdict = oracle.finish();
 * }</pre>
 *
 * <p>Each pass runs the whole history. It does not model {@code callOverHttp}, nor any limit but that of the fields per
 * key. Only {@link #addStep} is thread-safe.
 */
public final class ReplayOracle {
    private final OperationEvaluator evaluator;
    private final Violations violations = new Violations();
    private final Originals originals = new Originals();
    private final RemovedRequests removed = new RemovedRequests();
    private final EffectLedger effects = new EffectLedger();
    private final Map<Integer, List<Runnable>> outputAdditionsByEpoch = new HashMap<>();
    private final Outbox outbox = new Outbox();
    private Map<Long, CallTrace> replays = Map.of();
    private State state;
    private @Nullable RepairClaim lastClaim;
    private int epoch;
    private boolean hasLiveSteps;

    public ReplayOracle(OperationEvaluator evaluator) {
        this.evaluator = evaluator;
        state = new State(evaluator);
    }

    /** Declares that {@code requestId} names an effect of {@code emitterId} as its cause. It must precede all steps. */
    public void addCause(long requestId, long emitterId, long effectId) {
        originals.causes.addCause(requestId, new Causes.EffectName(emitterId, effectId));
    }

    /** Like {@link #addCause}, for a command that may have been refused. */
    public void addEmitter(long emitterId) {
        originals.causes.addEmitter(emitterId);
    }

    /** Returns whether a repair up to {@code lastEpoch} justifies the refusal of a consequence of the effect. */
    public boolean mayRefuseCause(long emitterId, long effectId, int lastEpoch) {
        var name = new Causes.EffectName(emitterId, effectId);
        return IntStream.rangeClosed(1, lastEpoch)
                .anyMatch(number -> originals.causes.findRevocation(name, number) != null);
    }

    /** Returns whether the corrected history of {@code startEpoch} lacks the effect's emit. */
    public boolean mustRefuseCause(long emitterId, long effectId, int startEpoch) {
        return Boolean.TRUE.equals(
                originals.causes.findRevocation(new Causes.EffectName(emitterId, effectId), startEpoch));
    }

    /**
     * Adds the reads of an aborted step that has run again. What it saw may have caused the abort, so they justify a
     * member of a removal. No corrected history has the step.
     */
    public synchronized void addSupersededStep(RecordedStep step) {
        originals.supersededSteps.add(step);
    }

    /** The steps of one key must arrive in order, and those of an epoch before any other method needs them. */
    public synchronized void addStep(RecordedStep step) {
        originals.addStep(step, !step.request().isChild());
        for (Action action : step.actions()) {
            if (action instanceof Action.Emit emit) {
                var emitted = new RepairResult.Emit(
                        step.request().id(), step.target().key(), emit.type(), emit.payload(), emit.delayMillis());
                addOutput(step.order().epoch(), () -> {
                    effects.addEffect(emit.effectId(), emitted);
                    originals.causes.addEffect(emit.effectId(), emitted, step.order());
                });
            } else if (action instanceof Action.Send send) {
                addOutput(step.order().epoch(), () -> outbox.addSend(send));
            }
        }
    }

    /** Adds the effect as which an operator released a held {@code emit}, in order with the steps of its key. */
    public synchronized void releaseEffect(int releaseEpoch, long effectId, RepairResult.Emit emit) {
        addOutput(releaseEpoch, () -> {
            if (!effects.isHeld(emit)) {
                violations.add(Check.EFFECTS, "effect " + effectId + " releases " + emit + ", which is not held");
            }
            effects.addEffect(effectId, emit);
            originals.causes.addEffect(effectId, emit, Order.LAST);
        });
    }

    /** Precedes the {@link #releaseEffect} of the corrected payload of {@code changedId}. */
    public synchronized void replaceChangedEffect(int releaseEpoch, long changedId, RepairResult.Emit emit) {
        addOutput(releaseEpoch, () -> {
            originals.causes.addReplacedEffect(changedId);
            if (!effects.holdChangedEmit(changedId, emit)) {
                violations.add(Check.EFFECTS, emit + " is released, but is no correction of effect " + changedId);
            }
        });
    }

    /** Declares that an operator signed the attempted effect off as not executed. Its emit is then held. */
    public synchronized void cancelUnexecutedEffect(int signOffEpoch, long effectId) {
        addOutput(signOffEpoch, () -> effects.withdrawEffect(effectId));
    }

    /** Declares that a new run has listed its emit. That is then held, and only a release creates {@code effectId}. */
    public synchronized void holdDeferredEmit(int epoch, long effectId) {
        addOutput(epoch, () -> effects.removeEffect(effectId));
    }

    /** Declares that an operator released the held child {@code heldId}, as the request {@code requestId}. */
    public synchronized void releaseChild(int releaseEpoch, long heldId, long requestId) {
        addOutput(releaseEpoch, () -> {
            if (!outbox.releaseChild(heldId, requestId)) {
                violations.add(Check.CHILDREN, "child " + heldId + " is released, but is not held");
            }
        });
    }

    /** Checks R of the repair with the next epoch, and returns all else that it must yield. */
    public RepairResult applyRepair(RepairClaim claim, EffectFacts facts) {
        State before = getLiveState();
        epoch++;
        lastClaim = claim;
        outbox.addCutover(claim.cutoverTimestamp());
        Pass.Setup setup = createSetup(claim);
        Set<RepairResult.PinnedField> markedWrites = setup.pinnedWrites().stream()
                .filter(pinned -> claim.isMarked().test(pinned.request()))
                .map(pinned -> new RepairResult.PinnedField(
                        pinned.request().id(), pinned.key(), pinned.write().field()))
                .collect(Collectors.toSet());
        RepairRun run = new RepairRun(setup, removed, violations);
        Pass pass = run.run();
        state = pass.state;
        replays = pass.replays;
        hasLiveSteps = false;
        outbox.replaceEntries(pass);
        pass.causeEmits.commit(epoch, claim.application());
        EffectPairing pairing = effects.pairEffects(pass.emits, facts, claim.application());
        checkConsequences(pairing, facts);
        return pass.createResult(before.listChangesTo(state), markedWrites, run.stopCauses, pairing);
    }

    /** A consequence stays only if its effect is unchanged. The passes decide that without the pairing. */
    private void checkConsequences(EffectPairing pairing, EffectFacts facts) {
        originals.causes.getCauses().forEach((requestId, cause) -> {
            Originals.Entry entry = originals.findEntry(requestId, epoch);
            if (entry != null
                    && !removed.contains(entry.request)
                    && (pairing.getStatus(cause.effectId()) != EffectPairing.Status.UNCHANGED
                            || effects.isWithdrawn(cause.effectId())
                            || facts.isCompensated().test(cause.effectId()))) {
                violations.add(
                        Check.CLOSED_UNDER_SEND, "repair " + epoch + " keeps " + requestId + ", but not its " + cause);
            }
        });
    }

    /**
     * Passes each step with an operation of the last corrected history to {@code action}, in order. Its sends have the
     * ids under which they are delivered.
     */
    public void forEachCorrectedStep(Consumer<RepairResult.CorrectedStep> action) {
        Pass.Setup setup = createSetup(Objects.requireNonNull(lastClaim, "no repair has been applied"));
        new Pass(
                        setup,
                        false,
                        removed,
                        (request, key, order, actions, _) ->
                                action.accept(new RepairResult.CorrectedStep(request, key, order, actions)))
                .run();
    }

    /** Returns a copy of all fields at the last repair's cutover. Call it right after {@link #applyRepair}. */
    public Map<Key, Map<String, Value>> copyCorrectedState() {
        return state.getKeys().stream().collect(Collectors.toMap(key -> key, key -> Map.copyOf(state.getFields(key))));
    }

    /** Returns the fields that {@code key} must have after the last repair and the live steps since. */
    public Map<String, Value> getFinalValues(Key key) {
        return Collections.unmodifiableMap(getLiveState().getFields(key));
    }

    /** Returns whether the request has ended, and has a record of every step that its handlers make. Call it last. */
    public boolean isComplete(long requestId, Application application) {
        State live = getLiveState();
        Originals.Entry entry = originals.findEntry(requestId, epoch + 1);
        if (entry == null) {
            return false;
        }
        CallTrace root = originals.decodeOriginal(entry, epoch + 1);
        return root.listTree().stream().noneMatch(call -> call.isIncomplete)
                && RequestRun.reproduceOriginal(entry.request, root, application, live)
                        .isEmpty();
    }

    public void checkFinalValues(Key key, Map<String, Value> fields) {
        if (!getFinalValues(key).equals(fields)) {
            violations.add(
                    Check.FINAL_VALUES, key + " has " + fields + ", expected " + new TreeMap<>(getFinalValues(key)));
        }
    }

    /** Checks one attempt that reached the outside world, so that no effect runs under two ids or with two payloads. */
    public void checkExecutedEffect(long effectId, Value payload) {
        getLiveState();
        String error = effects.findExecutionError(effectId, payload);
        if (error != null) {
            violations.add(Check.EFFECTS, "effect " + effectId + " was executed with " + payload + ", but " + error);
        }
    }

    /** Reports each row that is not equally often in {@code expected} and in {@code reported}. */
    public <T> void compareRows(Check check, Collection<T> expected, Collection<T> reported) {
        violations.compareRows(check, expected, reported);
    }

    public Verdict finish() {
        getLiveState();
        return violations.createVerdict(originals.getStepCount(), List.of());
    }

    private void addOutput(int outputEpoch, Runnable addition) {
        outputAdditionsByEpoch
                .computeIfAbsent(outputEpoch, _ -> new ArrayList<>())
                .add(addition);
    }

    private Pass.Setup createSetup(RepairClaim claim) {
        return new Pass.Setup(originals, evaluator, claim, epoch, replays, outbox, listPinnedWrites(claim));
    }

    private State getLiveState() {
        if (!hasLiveSteps) {
            hasLiveSteps = true;
            originals.applyEpoch(epoch, state, violations);
            Objects.requireNonNullElse(outputAdditionsByEpoch.remove(epoch), List.<Runnable>of())
                    .forEach(Runnable::run);
        }
        return state;
    }

    private List<Pass.PinnedWrite> listPinnedWrites(RepairClaim claim) {
        List<Pass.PinnedWrite> writes = new ArrayList<>();
        originals.forEachStep((step, _) -> {
            Key key = step.target().key();
            for (Action action : step.actions()) {
                if (action instanceof Action.Write write
                        && step.order().epoch() < epoch
                        && claim.isPinned(key, write.field(), step.order())) {
                    writes.add(new Pass.PinnedWrite(step.order(), step.request(), key, write));
                }
            }
        });
        writes.sort(Comparator.comparing(Pass.PinnedWrite::order));
        return writes;
    }
}
