package dev.untaint.analysis.replay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The order of an aborted child's replacement does not depend on whether its sender's record is still stored. */
class AbortedChildRetentionTest extends ReplayCaseTestBase {
    /** Another request sets s to 2 between the send and the child's first step, which sets it to 1. */
    @ParameterizedTest
    @CsvSource({"false, 2", "true, 1"})
    void replacementStartsAtTheFirstStepOnlyIfItsSendIsPastTheRetention(boolean isPastRetention, int expectedValue) {
        define("start", (step, _) -> send(step, "k", "slow", "", 0));
        define(
                "slow",
                (step, _) -> {
                    step.add("sum", getNumber(step, "x") + 1);
                    setNumber(step, "s", 1);
                    return SLEEP;
                },
                (_, _) -> DONE);
        run("k", "start", "");
        long childId = getPendingChild();
        run("k", "set", "s=2");
        advanceClock(10);
        cluster.retainedFromMillis = isPastRetention ? cluster.nowMillis : 0;
        forge("k", "set", "x=5");
        cluster.runRequestStep(childId);

        assertThat(replay().newChildren()).hasSize(1);
        assertThat(findValue("k", "sum")).isEqualTo(1);
        assertThat(findValue("k", "s")).isEqualTo(expectedValue);

        // A later repair keeps the order, wherever its own retention starts.
        cluster.retainedFromMillis = isPastRetention ? 0 : cluster.nowMillis;
        revert(1);
        assertThat(findValue("k", "s")).isEqualTo(expectedValue);
    }
}
