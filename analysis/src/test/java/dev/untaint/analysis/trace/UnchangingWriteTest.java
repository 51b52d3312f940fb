package dev.untaint.analysis.trace;

import static dev.untaint.analysis.trace.TestCluster.USER;

import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Later repairs of a field in which an undone write had changed nothing. */
class UnchangingWriteTest {
    private final TestCluster cluster = new TestCluster(1, 1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void compensationAfterItStillResolvesAnOperation(boolean isAdd) {
        runStep(USER, step -> step.set("value", 7));
        runStep("second", isAdd ? step -> step.add("value", 0) : step -> step.set("value", 7));
        runStep("first", step -> step.add("value", 13));
        runStep(USER, step -> step.apply("value", 1));
        repair("first");
        runStep(USER, step -> step.add("value", 5));
        runStep("third", step -> step.add("value", 1));
        repair("second");
        repair("third");

        OracleCheck.assertVerified(cluster);
    }

    @Test
    void olderCompensationDoesNotReplaceTheBaseAtIt() {
        runStep("first", step -> step.add("value", 1));
        runStep("second", step -> step.add("value", -1));
        runStep(USER, step -> step.add("value", 10));
        runStep("third", step -> step.add("value", 0));
        repair("first");
        runStep("fourth", step -> step.add("value", 100));
        repair("second");
        repair("third");
        repair("fourth");

        OracleCheck.assertVerified(cluster);
    }

    private void runStep(String principal, Consumer<StepBuilder> operations) {
        cluster.runRequest(principal, 0, "key", operations);
    }

    private void repair(String principal) {
        cluster.commit(TestRun.create(cluster, cluster.selectPrincipal(principal), TestBackground.SEQUENTIAL)
                .runRound());
        cluster.compensateKeys(Integer.MAX_VALUE);
    }
}
