package dev.untaint.analysis.trace;

import static dev.untaint.analysis.trace.TestCluster.ATTACKER;
import static dev.untaint.analysis.trace.TestCluster.USER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import org.junit.jupiter.api.Test;

/** Counters whose summary starts before the first tainted write. The memory history offers that of offset 0. */
class CounterSummaryTest {
    private final TestCluster cluster = new TestCluster(1, 2);

    @Test
    void getAllWithinTheSummaryJoinsOnceAnEarlierAddIsTainted() {
        RequestInfo victim = cluster.runRequest(USER, 0, "key", step -> step.add("total", 5));
        RequestInfo scanner = cluster.runRequest(USER, 0, "key", StepBuilder::getAll);
        RequestInfo add = cluster.runRequest(ATTACKER, 0, "key", step -> step.add("total", 1));
        RequestInfo set = cluster.runRequest(ATTACKER, 0, "other", step -> step.set("flag", 1));
        cluster.runStep(victim, 0, "other", step -> step.get("flag"));

        assertThat(TestRun.traceAttacker(cluster).getMemberIds())
                .containsExactlyInAnyOrder(victim.id(), scanner.id(), add.id(), set.id());
    }

    @Test
    void valuesBeforeTheAttackTaintNoReaderAndCountOnce() {
        cluster.runRequest(USER, 0, "key", step -> step.add("stock", 100));
        RequestInfo attack = cluster.runRequest(ATTACKER, 0, "key", step -> step.add("stock", 7));
        cluster.runRequest(USER, 0, "key", step -> step.atLeast("stock", 50).add("stock", -1));

        TestRun run = TestRun.traceAttacker(cluster);

        assertThat(run.getMemberIds()).containsExactly(attack.id());
        assertThat(run.getFeed(0).getCompensations())
                .extracting(FeedItem.Compensation::base)
                .containsExactly(new Value.Int(99));
    }
}
