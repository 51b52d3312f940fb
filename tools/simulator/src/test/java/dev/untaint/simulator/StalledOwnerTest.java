package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Outcome;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Program;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long task occupies the event loop of an owner that has a standby, and its process reports that to the log. */
class StalledOwnerTest {
    private static final long REPORT_INTERVAL_MILLIS = 100;
    private static final long FAILOVER_MILLIS = 2_000;
    private static final long MAX_STALL_MILLIS = 60_000;

    /** Measured for a step with 100,000 operations on starved cores, and rounded up. */
    private static final long STARVED_STALL_MILLIS = 11_700;

    private final Scenario scenario =
            new Scenario(new ClusterOptions(2, 2, 2, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
    private final Cluster cluster = scenario.getCluster();
    private final ShardNode home = scenario.getShard(B);

    @BeforeEach
    void waitForStandbys() {
        scenario.runFor(4_000);
    }

    @AfterEach
    void checkPromises() {
        home.getProcess().resume();
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @ValueSource(longs = {2_000, 7_000})
    void ownerKeepsItsShardAndItsCommands(long stallMillis) {
        ClientRequest running = scenario.startCommand(USER, B, add(1));
        home.getProcess().pause();
        sendReports(home.getNodeId(), stallMillis);
        ClientRequest waiting = scenario.startCommand(USER, B, add(1));
        assertThat(isServedByStandby())
                .as("a standby serves the stalled owner's shard")
                .isFalse();
        home.getProcess().resume();

        assertThat(List.of(running, waiting)).map(scenario::waitForOutcome).containsOnly(Outcome.OK);
        for (int index = 0; index < 30; index++) {
            assertThat(isServedByStandby()).isFalse();
            scenario.runFor(REPORT_INTERVAL_MILLIS);
        }
    }

    /** The process ends its reports earlier if the loop is blocked, or spins. */
    @Test
    void ownerKeepsItsShardThroughALargeStepOnStarvedCores() {
        ownerKeepsItsShardAndItsCommands(STARVED_STALL_MILLIS);
    }

    @Test
    void callThatArrivesInTheStallWaitsForTheLeaseInsteadOfBeingRefused() {
        var refusals = scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.Refused);
        home.getProcess().pause();
        sendReports(home.getNodeId(), 1_500);
        ClientRequest caller = scenario.startCommand(USER, Scenario.A, Scenario.call(Program.createCommand(B, add(1))));
        sendReports(home.getNodeId(), 500);
        home.getProcess().resume();

        assertThat(scenario.waitForOutcome(caller)).isEqualTo(Outcome.OK);
        refusals.release();
    }

    @Test
    void standbyTakesOverFromAnOwnerThatStaysStalled() {
        home.getProcess().pause();
        sendReports(home.getNodeId(), MAX_STALL_MILLIS + FAILOVER_MILLIS);
        assertThat(isServedByStandby()).isTrue();
    }

    /** A process whose loop is blocked, or spins, reports for 10 s. */
    @ParameterizedTest
    @ValueSource(longs = {3_000, 10_000})
    void standbyTakesOverSoonAfterTheLastReport(long reportMillis) {
        home.getProcess().pause();
        sendReports(home.getNodeId(), reportMillis);
        scenario.runFor(FAILOVER_MILLIS);
        assertThat(isServedByStandby()).isTrue();
    }

    @Test
    void reportsOfAnotherProcessDelayNoFailover() {
        home.getProcess().pause();
        sendReports(scenario.getShard(Scenario.A).getNodeId(), FAILOVER_MILLIS);
        assertThat(isServedByStandby()).isTrue();
    }

    private void sendReports(int nodeId, long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += REPORT_INTERVAL_MILLIS) {
            scenario.runFor(REPORT_INTERVAL_MILLIS);
            cluster.getGroupLog(home.getInfo().group())
                    .findLeader()
                    .getStateMachine()
                    .onProcessStalled(nodeId);
            cluster.getMetadataLog().findLeader().getStateMachine().onProcessStalled(nodeId);
        }
    }

    private boolean isServedByStandby() {
        return cluster.listServingInstances(home.getInfo()).stream()
                .anyMatch(instance -> instance.nodeId() != home.getNodeId());
    }
}
