package dev.untaint.oracle.replay;

import dev.untaint.oracle.Check;
import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.RequestIds;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.Verdict;
import dev.untaint.oracle.Violations;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Like {@link ReplayOracle}, for a history of any size whose only repair is a replay without pins.
 *
 * <p>Only the requests of the {@link Scope} run in the serial passes, and this process gets only their steps. The keys
 * are divided among {@link ReplaySlice slices}, which supply the writes of all other steps. They then get the last
 * pass's writes, under which each of those steps must observe the same as its original. So a scope that is too small is
 * a violation.
 *
 * <p>Add all slices, call {@link #applyRepair}, and then the other methods. Threads may add slices, or check, at once.
 */
public final class ScopedReplayOracle {
    private static final int STEPS_PER_BATCH = 1_024;

    /** The slices, which must be disjoint and cover all keys. Thread-safe. */
    public interface Slices {
        int getCount();

        int findSlice(Key key);

        /** Returns the result of {@link ReplaySlice#readWrites}. */
        byte[] readWrites(int slice, byte[] query);
    }

    /** The start of a child request after the cutover. */
    private record Delivery(long senderId, Target target, Value.@Nullable Bytes input) {}

    private final OperationEvaluator evaluator;
    private final RepairClaim claim;
    private final Scope scope;
    private final Slices slices;
    private final Violations violations;
    private final Originals originals = new Originals();
    private final Outbox outbox = new Outbox();
    private final EffectLedger effects = new EffectLedger();
    private final Map<Key, WriteRuns> exportedRuns = new ConcurrentHashMap<>();
    private final Map<WriteQuery, WriteRuns> fetchedRuns = new ConcurrentHashMap<>();
    private final LongSet effectIdsAttemptedBeforeRepair = new LongOpenHashSet();
    private final LongSet adoptedEffectIds = new LongOpenHashSet();
    private final LongList cancelledEffectIds = new LongArrayList();
    private final List<Delivery> deliveries = new ArrayList<>();
    private final Long2IntOpenHashMap stepCounts = new Long2IntOpenHashMap();
    private EffectAttempts.Checksum attempts = EffectAttempts.Checksum.EMPTY;
    private EffectAttempts.Checksum attemptedEmits = EffectAttempts.Checksum.EMPTY;
    private long stepCount;
    private long lostCount;
    private @Nullable ScopedState state;

    /** Each slice must have the scope of {@code claim} and {@code rerunIds}. */
    public ScopedReplayOracle(
            OperationEvaluator evaluator, RepairClaim claim, LongSet rerunIds, Slices slices, Violations violations) {
        this.evaluator = evaluator;
        this.claim = claim;
        this.slices = slices;
        this.violations = violations;
        scope = new Scope(claim.removedIds(), rerunIds, claim.isMarked());
    }

    /** Takes the result of {@link ReplaySlice#export}. */
    public void addSlice(byte[] export) {
        ByteBuffer input = ByteBuffer.wrap(export);
        StepCodec codec = StepCodec.readNames(input);
        IntList stepNumbers = readSteps(ByteBuffer.wrap(StepCodec.readArray(input)));
        List<KeyLog.ScopedRead> reads = new ArrayList<>();
        for (int keyCount = StepCodec.readInt(input); keyCount > 0; keyCount--) {
            exportedRuns.put(codec.readKey(input), new WriteRuns(codec, StepCodec.readArray(input)));
            for (int readCount = StepCodec.readInt(input); readCount > 0; readCount--) {
                reads.add(new KeyLog.ScopedRead(stepNumbers.getInt(StepCodec.readInt(input)), codec.readFields(input)));
            }
        }
        synchronized (this) {
            reads.forEach(read -> originals.setReadFields(read.stepNumber(), read.fields()));
            effectIdsAttemptedBeforeRepair.addAll(StepCodec.readIds(input));
            adoptedEffectIds.addAll(StepCodec.readIds(input));
            attempts = attempts.plus(readChecksum(input));
            attemptedEmits = attemptedEmits.plus(readChecksum(input));
            stepCount += StepCodec.readLong(input);
            while (input.hasRemaining()) {
                stepCounts.addTo(StepCodec.readLong(input), StepCodec.readInt(input));
            }
        }
    }

    /**
     * Checks R and the delivered children, and that each attempted effect has a live emit. Returns all else that must
     * hold, but for the changes, which the slices compute.
     */
    public RepairResult applyRepair() {
        if (!attempts.equals(attemptedEmits)) {
            violations.add(
                    Check.EFFECTS,
                    "the attempted effects are " + attempts + ", but those with a live emit are " + attemptedEmits);
        }
        Pass.Setup setup = new Pass.Setup(originals, evaluator, claim, Scope.EPOCH, Map.of(), outbox, List.of());
        outbox.addCutover(claim.cutoverTimestamp());
        var passes = new ConcurrentPasses(setup, () -> new ScopedState(evaluator, exportedRuns, this::fetchRuns));
        RepairRun run = new RepairRun(setup, new RemovedRequests(), violations, passes::runPass);
        Pass pass = run.run();
        state = (ScopedState) pass.state;
        EffectPairing pairing = effects.pairEffects(
                pass.emits, new EffectFacts(effectIdsAttemptedBeforeRepair::contains, _ -> false), claim.application());
        pairing.pairs().forEach((id, pair) -> {
            if (pair.status() == EffectPairing.Status.CANCELLED) {
                cancelledEffectIds.add(id.longValue());
            }
        });
        checkDeliveries(pass.pendingChildren);
        lostCount = run.stopCauses.keySet().stream()
                .map(id -> originals.findEntry(id, Scope.EPOCH))
                .filter(entry ->
                        entry != null && (!entry.request.isChild() || pass.sentIds.contains(entry.request.id())))
                .count();
        return pass.createResult(List.of(), Set.of(), run.stopCauses, pairing);
    }

    /** Returns for each slice the argument of {@link ReplaySlice#applyCorrections}. */
    public List<byte[]> encodeCorrections() {
        StepCodec codec = new StepCodec();
        List<byte[]> messages = new ArrayList<>();
        for (byte[] writes : Objects.requireNonNull(state, "applyRepair must run first")
                .encodeCorrections(slices.getCount(), slices::findSlice)) {
            codec.writeIds(cancelledEffectIds);
            codec.writeArray(writes);
            messages.add(codec.takeBytes());
        }
        return messages;
    }

    /**
     * Checks a command that was answered with status 200, and has at least {@code minStepCount} steps with
     * operations. Its id must be at least the slices' {@code minAcknowledgedId}.
     */
    public void checkAcknowledgement(long requestId, int minStepCount, int responseEpoch) {
        int count = stepCounts.get(requestId);
        if (count < minStepCount) {
            violations.add(
                    Check.ACKNOWLEDGEMENT,
                    RequestIds.format(requestId) + " has " + count + " steps, expected " + minStepCount);
        }
        if (responseEpoch >= Scope.EPOCH && claim.removedIds().contains(requestId)) {
            violations.add(Check.ACKNOWLEDGEMENT, RequestIds.format(requestId) + " succeeded after its removal");
        }
    }

    /** Returns whether the new run of an aborted request has taken over the effect, which then has a second status. */
    public boolean isAdopted(long effectId) {
        return adoptedEffectIds.contains(effectId);
    }

    /** Returns the number of stopped requests, without the children that the corrected history does not send. */
    public long getLostCount() {
        return lostCount;
    }

    public Verdict finish() {
        return violations.createVerdict(stepCount, List.of());
    }

    /** Returns the number in {@link Originals} of each step of {@code message}. It decodes them outside the lock. */
    private IntList readSteps(ByteBuffer message) {
        StepCodec codec = StepCodec.readNames(message);
        IntList stepNumbers = new IntArrayList();
        while (message.hasRemaining()) {
            List<RecordedStep> steps = new ArrayList<>();
            while (message.hasRemaining() && steps.size() < STEPS_PER_BATCH) {
                steps.add(codec.readStep(codec.readRequest(message), message));
            }
            synchronized (this) {
                steps.forEach(step -> stepNumbers.add(addStep(step)));
            }
        }
        return stepNumbers;
    }

    private int addStep(RecordedStep step) {
        long id = step.request().id();
        if (step.order().epoch() >= Scope.EPOCH) {
            deliveries.add(new Delivery(step.request().senderId(), step.target(), step.input()));
            return KeyLog.UNSCOPED;
        }
        for (Action action : step.actions()) {
            if (action instanceof Action.Emit emit) {
                effects.addEffect(
                        emit.effectId(),
                        new RepairResult.Emit(
                                id, step.target().key(), emit.type(), emit.payload(), emit.delayMillis()));
            } else if (action instanceof Action.Send send) {
                outbox.addSend(send);
                if (!scope.isClaimed(id)) {
                    violations.add(Check.CHILDREN, "the scope has " + RequestIds.format(id) + ", but not its children");
                }
            }
        }
        return originals.addStep(step, !scope.isClaimed(step.request().senderId()));
    }

    private static EffectAttempts.Checksum readChecksum(ByteBuffer input) {
        return new EffectAttempts.Checksum(StepCodec.readLong(input), StepCodec.readLong(input));
    }

    /** Most queries of a pass repeat those of the pass before it. */
    private WriteRuns fetchRuns(WriteQuery query) {
        return fetchedRuns.computeIfAbsent(query, this::querySlice);
    }

    private WriteRuns querySlice(WriteQuery query) {
        ByteBuffer input = ByteBuffer.wrap(slices.readWrites(slices.findSlice(query.key()), query.encode()));
        return new WriteRuns(StepCodec.readNames(input), StepCodec.readArray(input));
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
                        .filter(delivery -> scope.isClaimed(delivery.senderId) || senderIds.contains(delivery.senderId))
                        .toList());
    }
}
