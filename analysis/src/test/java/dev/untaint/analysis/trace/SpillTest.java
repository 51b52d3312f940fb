package dev.untaint.analysis.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Value;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.spill.MemoryBudget;
import org.junit.jupiter.api.Test;

class SpillTest {
    private static final int READER_COUNT = 60_000;
    private static final long BUDGET_BYTES = 2 << 20;

    private final TestCluster cluster = createCluster();

    @Test
    void closureOfSeveralTimesTheBudgetHasTheSameFeeds() {
        TestRun expected = TestRun.traceAttacker(cluster);
        TestDisk disk = new TestDisk(Long.MAX_VALUE);
        TestRun run = traceWithinBudget(disk);
        Tracer tracer = run.groups.getFirst().tracer;

        assertThat(expected.groups.getFirst().tracer.getAllocatedBytes()).isGreaterThan(5 * BUDGET_BYTES);
        assertThat(run.getOutput().refusal()).isEmpty();
        assertThat(tracer.getAllocatedBytes()).isLessThan(BUDGET_BYTES);
        assertThat(run.groups.getFirst().members)
                .extracting(MemberBatch::getHeapBytes)
                .contains(0L);
        assertThat(run.getMemberIds()).hasSize(READER_COUNT + 1).isEqualTo(expected.getMemberIds());
        assertThat(run.getFeed(0).compensationsByKey).isEqualTo(expected.getFeed(0).compensationsByKey);

        long batchBytes = disk.usedBytes.get() - tracer.getSpilledBytes();
        tracer.close();
        assertThat(disk.usedBytes).hasValue(batchBytes);
    }

    @Test
    void fullDiskRefusesTheClosure() {
        assertThat(traceWithinBudget(new TestDisk(BUDGET_BYTES)).getOutput().refusal())
                .contains("the disk is full", "free disk space");
    }

    private TestRun traceWithinBudget(TestDisk disk) {
        return TestRun.createLimited(
                        cluster,
                        cluster.selectPrincipal(TestCluster.ATTACKER),
                        new TestBackground(4, true),
                        0,
                        Long.MAX_VALUE,
                        new MemoryBudget(BUDGET_BYTES, disk::createFile))
                .runRound();
    }

    private static TestCluster createCluster() {
        TestCluster cluster = new TestCluster(1, 1);
        cluster.runRequest(TestCluster.ATTACKER, 0, "config", step -> step.put("rate", new Value.Int(9)));
        for (int index = 0; index < READER_COUNT; index++) {
            var request = cluster.runRequest(TestCluster.USER, 0, "config", step -> step.get("rate"));
            cluster.runStep(request, 0, "order-" + index, step -> {
                step.add("total", 9);
                step.put("state", new Value.Int(1));
            });
        }
        return cluster;
    }
}
