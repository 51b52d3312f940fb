package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Administrator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The status of a repair while a shard keeps reopening its stream, and crashes before it has its feed. */
class CrashLoopStatusTest {
    private final Scenario scenario = new Scenario();

    @ParameterizedTest
    @CsvSource({"2000,true", "4000,true", "2000,false", "4000,false"})
    void repairIsBlockedOnTheShardUntilItLasts(long periodMillis, boolean isCommitted) {
        scenario.runCommand(FORGER, B, set(1));
        ShardNode shard = scenario.getShard(B);
        var decisions = scenario.holdMessages(Scenario::isCommitDecision);
        scenario.startRepair();
        if (isCommitted) {
            decisions.waitForMessage();
            shard.getProcess().crash();
        }
        decisions.discard();
        var chunks = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.FeedChunk);
        Administrator administrator = scenario.getSimulation().getAdministrator();

        runCrashLoop(shard, periodMillis, 12_000);
        int pollCount = administrator.getPolls().size();
        runCrashLoop(shard, periodMillis, 12_000);

        assertThat(administrator.getPolls().stream().skip(pollCount))
                .flatMap(Administrator.Poll::statuses)
                .isNotEmpty()
                .allSatisfy(status -> {
                    assertThat(status.phase()).isEqualTo(RepairStatus.Phase.BLOCKED);
                    assertThat(status.blockedOn())
                            .singleElement()
                            .asString()
                            .contains(shard.getInfo().getName());
                });
        chunks.discard();
        shard.restart(SimulatedStore.Recovery.INTACT);
        scenario.waitForDone();
        scenario.assertPromisesHold();
    }

    private void runCrashLoop(ShardNode shard, long periodMillis, long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += periodMillis) {
            shard.restart(SimulatedStore.Recovery.INTACT);
            scenario.runFor(periodMillis - 100);
            shard.getProcess().crash();
            scenario.runFor(100);
        }
    }
}
