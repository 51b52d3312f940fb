package dev.untaint.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Exercises the parallel paths. The system property {@code oracle.requestCount} scales the history. */
class LargeHistoryTest {
    private static final int REQUEST_COUNT = Integer.getInteger("oracle.requestCount", 40_000);
    private static final int SHARD_COUNT = 16;
    private static final int CHAIN_COUNT = REQUEST_COUNT / 1000 / 2 * 2;

    /**
     * Request n belongs to chain n mod CHAIN_COUNT. It reads what its predecessor in the chain wrote, in another
     * service, writes a new key, and adds to a hot counter. The first request of each even chain is forged.
     */
    private static void addShard(Oracle oracle, int shard) {
        ShardId id = new ShardId("s" + shard, 0);
        long position = 0;
        for (int request = CHAIN_COUNT; request < CHAIN_COUNT + REQUEST_COUNT; request++) {
            int generation = request / CHAIN_COUNT;
            String principal = generation == 1 && request % 2 == 0 ? "forger" : "user";
            if (generation % SHARD_COUNT == shard) {
                addStep(oracle, id, ++position, request, principal, "k" + request, Evidence.set("a", request));
                addStep(oracle, id, ++position, request, principal, "fees", new Op.Add("total", 1));
                addStep(oracle, id, ++position, request, principal, "config", Evidence.get("a"), Evidence.get("b"));
            } else if ((generation - 1) % SHARD_COUNT == shard) {
                addStep(oracle, id, ++position, request, principal, "k" + (request - CHAIN_COUNT), Evidence.get("a"));
            }
        }
        oracle.addActivation(id, position + 1, 1);
    }

    private static void addStep(
            Oracle oracle, ShardId shard, long position, long request, String principal, String key, Op... ops) {
        oracle.addStep(new Step(shard, position, key, request, RequestIds.NONE, principal, "", List.of(ops)));
    }

    @Test
    void verifiesDeepChainsAndHotCounters() {
        long[] members = LongStream.range(CHAIN_COUNT, CHAIN_COUNT + REQUEST_COUNT)
                .filter(request -> request % 2 == 0)
                .toArray();
        long[] marked = LongStream.of(members).limit(CHAIN_COUNT / 2).toArray();
        Selector selector = Selector.ofPrincipal("forger", Long.MIN_VALUE, Long.MAX_VALUE);
        Oracle oracle = new Oracle(List.of(new Repair(selector, members, marked)), OperationEvaluator.NONE);
        IntStream.range(0, SHARD_COUNT).parallel().forEach(shard -> addShard(oracle, shard));

        Verification verification = oracle.replay();

        assertThat(verification.countKeyLevelSuspects(1)).isEqualTo(REQUEST_COUNT);
        Verdict verdict = verification.finish();
        assertThat(verdict.violationCounts()).containsOnlyKeys(Check.CHANGES);
        assertThat(verdict.repairs())
                .containsExactly(new Verdict.RepairStatistics(
                        members.length, 4L * members.length, members.length + SHARD_COUNT, 1000));
    }
}
