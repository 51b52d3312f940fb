package dev.untaint.oracle.replay;

import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.ShardId;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.Verdict;
import dev.untaint.oracle.Violations;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Verifies a replay of a {@link LiveSystem}'s forgeries with a {@link ScopedReplayOracle} on slices of one shard. */
final class SlicedReplay implements ScopedReplayOracle.Slices {
    private static final ShardId SHARD = new ShardId("s", 0);
    private static final int SLICE_COUNT = 3;

    final RepairResult result;
    final List<RepairResult.FieldChange> changes = new ArrayList<>();
    int queryCount;

    private final Violations violations = new Violations();
    private final List<ReplaySlice> slices;
    private final ScopedReplayOracle oracle;

    SlicedReplay(LiveSystem system, LongSet removedIds, LongSet rerunIds) {
        var scope =
                new Scope(removedIds, rerunIds, request -> request.principal().equals(LiveSystem.FORGER));
        slices = Stream.generate(() -> new ReplaySlice(OperationEvaluator.NONE, scope, 0, (_, _) -> {}, violations))
                .limit(SLICE_COUNT)
                .toList();
        var claim = new RepairClaim(
                RepairClaim.Kind.REPLAY,
                0,
                Long.MAX_VALUE,
                scope.isMarked(),
                (_, _) -> false,
                system,
                removedIds,
                system.claimedStops);
        oracle = new ScopedReplayOracle(OperationEvaluator.NONE, claim, rerunIds, this, violations);
        system.steps.forEach(step -> slices.get(findSlice(step.target().key())).addStep(SHARD, step));
        for (ReplaySlice slice : slices) {
            system.effectIds.stream()
                    .filter(id -> !system.pendingEffectIds.contains(id))
                    .forEach(id -> slice.addEffectAttempt(SHARD, id));
            slice.addActivation(SHARD);
            oracle.addSlice(slice.export(slice == slices.getFirst()));
        }
        result = oracle.applyRepair();
        List<byte[]> corrections = oracle.encodeCorrections();
        IntStream.range(0, SLICE_COUNT)
                .forEach(index -> changes.addAll(slices.get(index).applyCorrections(corrections.get(index))));
    }

    @Override
    public int getCount() {
        return SLICE_COUNT;
    }

    @Override
    public int findSlice(Key key) {
        return Math.floorMod(key.name().hashCode(), SLICE_COUNT);
    }

    @Override
    public synchronized byte[] readWrites(int slice, byte[] query) {
        queryCount++;
        return slices.get(slice).readWrites(query);
    }

    void checkFinalValues(Key key, Map<String, Value> fields) {
        slices.get(findSlice(key)).checkFinalValues(key.service(), key.name(), fields);
    }

    void checkAcknowledgement(long requestId, int minStepCount) {
        oracle.checkAcknowledgement(requestId, minStepCount, 0);
    }

    Verdict finish() {
        return oracle.finish();
    }
}
