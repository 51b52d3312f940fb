package dev.untaint.oracle;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.DataInput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Completes a verification that was split by key, so that no process held the whole history. Each slice of the keys has
 * its own {@link Oracle#createForSlice oracle}, which makes all checks that concern one key. This class makes those
 * that span keys: the marked flags, the acknowledgements and rule 4. For rule 4 it keeps only the fields on which the
 * closure changes a member's observation.
 *
 * <p>The slices must be disjoint and cover all keys. Any thread may add one; the other methods follow the last.
 */
public final class SliceCombiner {
    private final Violations violations = new Violations();
    private final List<ShardRecords> shards = new ArrayList<>();
    private final Members members;
    private final RequestTable requests;
    private final OperationEvaluator evaluator;
    private final Long2IntOpenHashMap recentStepCounts = new Long2IntOpenHashMap();
    private final long[] memberStepCounts;
    private final long[] changedFieldCounts;
    private long stepCount;

    /** Takes the arguments that each slice's oracle got. */
    public SliceCombiner(List<Repair> repairs, OperationEvaluator evaluator) {
        members = new Members(List.copyOf(repairs), violations);
        requests = new RequestTable(members);
        this.evaluator = evaluator;
        memberStepCounts = new long[repairs.size()];
        changedFieldCounts = new long[repairs.size()];
    }

    /** Reads what {@link Verification#finishSlice} wrote. */
    public synchronized void addSlice(DataInput input) throws IOException {
        violations.mergeFrom(input);
        stepCount += input.readLong();
        for (int index = 0; index < members.getRepairCount(); index++) {
            memberStepCounts[index] += input.readLong();
            changedFieldCounts[index] += input.readLong();
        }
        members.mergeFindings(input);
        for (long requestId = input.readLong(); requestId != RequestIds.NONE; requestId = input.readLong()) {
            recentStepCounts.addTo(requestId, input.readInt());
        }
        for (int count = input.readInt(); count > 0; count--) {
            shards.add(SliceCodec.readShard(input, requests.registerSurvivor(RequestIds.NONE)));
        }
    }

    /** See {@link Verification#checkAcknowledgement}. The id must be at least the slices' {@code minAcknowledgedId}. */
    public void checkAcknowledgement(long requestId, int minStepCount, int responseEpoch) {
        members.checkAcknowledgement(requestId, recentStepCounts.get(requestId), minStepCount, responseEpoch);
    }

    public long getViolationCount() {
        return violations.getCount();
    }

    /** Call it once. */
    public Verdict finish() {
        members.checkMarkedFlags();
        Parallelism parallelism = Parallelism.forStepCount(stepCount);
        List<ShardReplay> replays = parallelism.mapElements(shards, records -> {
            var replay = new ShardReplay(new ShardHistory(records, requests), members, evaluator, violations);
            IntStream.range(0, replay.getHistory().getFieldCount()).forEach(replay::findMemberWrite);
            return replay;
        });
        List<Verdict.RepairStatistics> statistics = new ArrayList<>();
        for (int epoch = 1; epoch <= members.getRepairCount(); epoch++) {
            int taintDepth = new Justification(epoch, members, evaluator, parallelism).check(replays, violations);
            statistics.add(new Verdict.RepairStatistics(
                    members.getCount(epoch), memberStepCounts[epoch - 1], changedFieldCounts[epoch - 1], taintDepth));
        }
        return violations.createVerdict(stepCount, statistics);
    }
}
