package dev.untaint.analysis.trace;

import static dev.untaint.analysis.trace.TestCluster.ATTACKER;
import static dev.untaint.analysis.trace.TestCluster.USER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.spill.MemoryBudget;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shapes on which a simple tracer is quadratic. Costs are counted in accesses to the history, not in time. */
@Timeout(120)
class TracerScalingTest {
    private static final int LINK_COUNT = 20_000;

    private final TestCluster cluster = new TestCluster(2, 2);

    @Test
    void costIsIndependentOfUntouchedHistory() {
        cluster.runRequest(ATTACKER, 0, "seller", step -> step.set("rate", 9));
        cluster.runRequest(USER, 0, "seller", step -> step.get("rate").add("balance", 9));
        long accessCount = TestRun.traceAttacker(cluster).accessCount.get();
        repeat(
                10_000,
                _ -> cluster.runRequest(
                        USER, 0, "seller", step -> step.get("address").add("visits", 1)));
        assertThat(TestRun.traceAttacker(cluster).accessCount).hasValue(accessCount);
    }

    @Test
    void unchangedFieldOfRewrittenConfigurationIsNotFolded() {
        cluster.runRequest(USER, 0, "configuration", step -> step.set("hot", 1).set("rare", 1));
        cluster.runRequest(
                ATTACKER, 0, "configuration", step -> step.set("hot", 1).set("rare", 2));
        repeat(10_000, _ -> cluster.runRequest(USER, 0, "configuration", step -> step.get("hot")));
        assertThat(TestRun.traceAttacker(cluster).accessCount).hasValueLessThan(50);
    }

    @Test
    void readsBetweenUnchangedWritesAreFoldedOnlyOnceTheyAreTainted() {
        RequestInfo slow = cluster.runRequest(USER, 0, "configuration", step -> step.set("hot", 1));
        repeat(3, _ -> {
            cluster.runRequest(
                    ATTACKER, 0, "configuration", step -> step.set("hot", 1).set("rare", 2));
            repeat(2_000, _ -> cluster.runRequest(USER, 0, "configuration", step -> step.get("hot")));
        });
        TestRun run = assertClosure(3, 1_000);

        cluster.runStep(slow, 0, "configuration", step -> step.get("rare"));
        assertThat(run.runRound().getMemberIds()).hasSize(6_004);
    }

    /** The steps exceed the cache. With "add" the fields are counters, and with "set" folded. */
    @ParameterizedTest
    @ValueSource(strings = {"add", "set"})
    void wideStepsAreReadAboutOnce(String forgery) {
        int fieldCount = 200;
        int stepCount = 2_000;
        cluster.runRequest(
                ATTACKER,
                0,
                "wide",
                step -> repeat(fieldCount, index -> {
                    if (forgery.equals("add")) {
                        step.add("f" + index, 5);
                    } else {
                        step.set("f" + index, 5);
                    }
                }));
        repeat(
                stepCount,
                _ -> cluster.runRequest(
                        USER, 0, "wide", step -> repeat(fieldCount, index -> step.add("f" + index, 1))));
        TestRun run = TestRun.createLimited(
                        cluster,
                        cluster.selectPrincipal(ATTACKER),
                        TestBackground.SEQUENTIAL,
                        0,
                        1,
                        new MemoryBudget(20 << 20))
                .runRound();
        assertThat(run.getOutput().refusal()).isEmpty();
        assertThat(run.accessCount).hasValueLessThan(5L * stepCount);
        repeat(
                fieldCount,
                index -> assertThat(run.findCleanValue(0, "wide", "f" + index)).isEqualTo(new Value.Int(stepCount)));
    }

    @Test
    void chainOnOneFieldIsLinear() {
        cluster.runRequest(ATTACKER, 0, "key", step -> step.set("link", -1));
        repeat(
                LINK_COUNT,
                link -> cluster.runRequest(
                        USER, 0, "key", step -> step.get("link").set("link", link)));
        assertClosure(LINK_COUNT + 1, 8L * LINK_COUNT);
    }

    @Test
    void chainAcrossGroupsIsLinearBesideAHotCounter() {
        cluster.runRequest(ATTACKER, 0, "key", step -> step.set("link", -1));
        repeat(LINK_COUNT, link -> {
            RequestInfo request = cluster.createRequest(USER);
            cluster.runStep(request, link % 2, "key", step -> step.get("link"));
            cluster.runStep(request, 1 - link % 2, "key", step -> step.set("link", link));
            cluster.runStep(request, 0, "fees", step -> step.add("total", 1));
            cluster.runRequest(
                    USER, 0, "fees", step -> step.atLeast("total", -1).add("total", 1));
        });
        TestRun run = assertClosure(LINK_COUNT + 1, 25L * LINK_COUNT);
        assertThat(run.findCleanValue(0, "fees", "total")).isEqualTo(new Value.Int(LINK_COUNT));
    }

    @Test
    void lateMemberDoesNotReloadAHotCounter() {
        cluster.runRequest(ATTACKER, 0, "fees", step -> step.add("total", 1_000).set("flag", 1));
        RequestInfo slow = cluster.runRequest(USER, 0, "fees", step -> step.add("total", 500));
        repeat(50_000, _ -> cluster.runRequest(USER, 0, "fees", step -> step.add("total", 1)));
        RequestInfo guard = cluster.runRequest(USER, 0, "fees", step -> step.atLeast("total", 50_001));
        TestRun run = TestRun.traceAttacker(cluster);
        assertThat(run.getMemberIds()).hasSize(1);
        run.accessCount.set(0);
        cluster.runStep(slow, 0, "fees", step -> step.get("flag"));
        assertThat(run.runRound().getMemberIds()).endsWith(slow.id(), guard.id());
        assertThat(run.findCleanValue(0, "fees", "total")).isEqualTo(new Value.Int(50_000));
        assertThat(run.accessCount).hasValueLessThan(50);
    }

    @Test
    void counterThatIsNeverReadNeedsNoMemoryPerAdd() {
        int addCount = 150_000;
        RequestInfo slow = cluster.runRequest(USER, 0, "fees", step -> step.add("total", 500));
        repeat(
                addCount,
                index -> cluster.runRequest(
                        index % 50_000 == 1 ? ATTACKER : USER,
                        0,
                        "fees",
                        step -> step.atLeast("total", -10_000).add("total", 1)));
        cluster.runRequest(ATTACKER, 0, "key", step -> step.set("flag", 1));
        TestRun run = TestRun.create(cluster, cluster.selectPrincipal(ATTACKER), new TestBackground(4, true))
                .runRound();
        assertThat(run.findCleanValue(0, "fees", "total")).isEqualTo(new Value.Int(500 + addCount - 3));
        assertThat(run.accessCount).hasValueLessThan(addCount + 200);
        assertThat(run.groups.getFirst().tracer.getAllocatedBytes()).isLessThan(10_000);

        run.accessCount.set(0);
        cluster.runStep(slow, 0, "key", step -> step.get("flag"));
        assertThat(run.runRound().findCleanValue(0, "fees", "total")).isEqualTo(new Value.Int(addCount - 3));
        assertThat(run.accessCount).hasValueLessThan(50);
        cluster.commit(run);
        cluster.compensateKeys(Integer.MAX_VALUE);
        OracleCheck.assertVerified(cluster);
    }

    @Test
    void longTailLooksUpEachFieldOnce() {
        int keyCount = 4_000;
        int recordCount = 10 * keyCount;
        repeat(keyCount, key -> cluster.runRequest(ATTACKER, 0, "key" + key, step -> step.add("total", 1)));
        TestRun run = TestRun.traceAttacker(cluster);
        repeat(
                recordCount,
                index -> cluster.runRequest(USER, 0, "key" + index % keyCount, step -> step.add("total", 1)));
        run.accessCount.set(0);

        assertThat(run.runRound().findCleanValue(0, "key0", "total")).isEqualTo(new Value.Int(10));
        // Each record is scanned and read, and each field is looked up in two indexes.
        assertThat(run.accessCount).hasValueLessThan(2L * recordCount + 3L * keyCount);
    }

    @Test
    void hotConfigurationTaintsItsReadersInBoundedCalls() {
        cluster.runRequest(ATTACKER, 0, "configuration", step -> step.set("limit", 0));
        repeat(50_000, index -> {
            RequestInfo request = cluster.runRequest(USER, 0, "configuration", step -> step.get("limit"));
            cluster.runStep(request, 1, "order" + index, step -> step.set("state", 1));
        });
        TestRun run = assertClosure(50_001, 10L * 50_000);
        assertThat(run.groups.getFirst().members).hasSizeGreaterThan(2);
    }

    @Test
    void keyWithManyFieldsAndManyScansIsLinear() {
        int fieldCount = 100_000;
        cluster.runRequest(ATTACKER, 0, "key", step -> repeat(fieldCount, field -> step.set("field" + field, 1)));
        repeat(10_000, _ -> cluster.runRequest(USER, 0, "key", StepBuilder::getAll));
        TestRun run = TestRun.traceAttacker(cluster);
        assertThat(run.getOutput().counts()).isEqualTo(new TraceCounts(1, 10_001, fieldCount, 0));
        assertThat(run.accessCount).hasValueLessThan(8L * fieldCount);
        run.accessCount.set(0);
        RequestInfo late = cluster.runRequest(USER, 0, "key", StepBuilder::getAll);
        assertThat(run.runRound().getMemberIds()).endsWith(late.id());
        assertThat(run.accessCount).hasValueLessThan(50);
    }

    private TestRun assertClosure(int memberCount, long maxAccessCount) {
        TestRun run = TestRun.traceAttacker(cluster);
        assertThat(run.getMemberIds()).hasSize(memberCount);
        assertThat(run.accessCount).hasValueLessThan(maxAccessCount);
        return run;
    }

    private static void repeat(int count, IntConsumer action) {
        IntStream.range(0, count).forEach(action);
    }
}
