package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.id.NodeIds;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.fault.FaultInjector;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds the simulated time and the commands that the loss of a log leader's zone costs. */
class ZoneFailoverTimeTest {
    private static final long STEP_MILLIS = 10;
    private static final long ELECTION_MILLIS = 700;
    private static final int GROUP_COUNT = 2;
    private static final int CALLER_COUNT = 3;

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void electionCountsTowardsTheLeasesOfTheLostOwners(boolean isPartition) {
        Scenario scenario = startScenario(6);
        Cluster cluster = scenario.getCluster();
        int zone = getLeaderZone(cluster);
        long startMillis = cluster.getEvents().getMillis();

        loseZone(scenario, zone, isPartition);
        scenario.runFor(ELECTION_MILLIS);
        electMissingLeaders(cluster, zone);
        scenario.waitUntil("the other zones serve every shard", () -> isServedOutside(cluster, zone));

        assertThat(cluster.getEvents().getMillis() - startMillis).isLessThan(Leases.EXPIRY_MILLIS + 300);
        assertThat(cluster.getEarlyGrants()).isEmpty();
        assertThat(cluster.getDurableState().getMoves())
                .allMatch(move -> ClusterOptions.getZone(move.shardId()) == zone);
    }

    /** The offset shifts the election against the standby's polls. */
    @ParameterizedTest
    @ValueSource(longs = {0, 125, 250, 375})
    void newLeaderAwaitsTheLeaseOfAnOwnerThatItDoesNotReach(long offsetMillis) {
        Scenario scenario = startScenario(6);
        scenario.runFor(offsetMillis);
        Cluster cluster = scenario.getCluster();
        int ownerId = scenario.getShard(A).getNodeId();
        scenario.runCommand(USER, A, add(1));
        cluster.getNetwork().addPartition((sender, receiver) -> sender == ownerId || receiver == ownerId);

        cluster.getGroupLog(ownerId % GROUP_COUNT).electLeader();
        scenario.runFor(3_000);

        assertThat(cluster.getDurableState().getMoves()).hasSize(1);
        assertThat(cluster.getEarlyGrants()).isEmpty();
    }

    /** The owners have been silent for several leases, and reach the new leader later than their standbys. */
    @Test
    void longElectionMovesNoShardWhoseOwnerRuns() {
        Scenario scenario = startScenario(6);
        Cluster cluster = scenario.getCluster();
        Runnable reconnectReplicas = cluster.getNetwork()
                .addPartition((sender, receiver) -> NodeIds.isLogNode(sender) && NodeIds.isLogNode(receiver));
        scenario.runFor(8_000);
        Scenario.Hold ownerMessages =
                scenario.holdMessages(envelope -> envelope.sender() == 0 && NodeIds.isLogNode(envelope.receiver()));

        reconnectReplicas.run();
        cluster.getMetadataLog().electLeader();
        IntStream.range(0, GROUP_COUNT)
                .forEach(group -> cluster.getGroupLog(group).electLeader());
        scenario.runFor(400);
        ownerMessages.release();
        scenario.runFor(5_000);

        assertThat(cluster.getDurableState().getMoves()).isEmpty();
    }

    /** Each caller has ten callees in the lost zone, and calls most of them for the first time during the outage. */
    @Test
    void callerHoldsItsCommandsForAllOwnersOfASilentZone() {
        Scenario scenario = startScenario(30);
        Cluster cluster = scenario.getCluster();
        int zone = getLeaderZone(cluster);
        List<ServiceKey> callers = findCallersOutside(scenario, zone);

        loseZone(scenario, zone, true);
        sendRequests(scenario, callers, 400);
        List<ClientRequest> commands = sendRequests(scenario, callers, 1_000);
        commands.forEach(scenario::waitForOutcome);

        assertThat(commands).filteredOn(command -> !command.isAcknowledged()).isEmpty();
    }

    @Test
    void shortRepairKeeps70PercentOfTheThroughput() {
        assertThat(measureThroughputRatioInRepair(false)).isGreaterThanOrEqualTo(0.7);
    }

    @Test
    @ExpectedFailure(message = "throughput ratio")
    void shortRepairKeeps70PercentOfTheThroughputIfAZoneIsLost() {
        assertThat(measureThroughputRatioInRepair(true)).as("throughput ratio").isGreaterThanOrEqualTo(0.7);
    }

    /** Returns the share of a repair's concurrent commands that are acknowledged within about 200 ms. */
    private double measureThroughputRatioInRepair(boolean losesZone) {
        Scenario scenario = startScenario(6);
        Cluster cluster = scenario.getCluster();
        int zone = getLeaderZone(cluster);
        List<ServiceKey> callers = findCallersOutside(scenario, zone);
        scenario.runCommand(Scenario.FORGER, A, add(100));
        scenario.startRepair();
        if (losesZone) {
            loseZone(scenario, zone, true);
        }
        int commandCount = 0;
        long punctualCount = 0;
        while (cluster.getDurableState().getDoneEpoch() == 0) {
            assertThat(commandCount).as("commands before the repair is done").isLessThan(1_000);
            List<ClientRequest> commands = sendRequests(scenario, callers, 4 * STEP_MILLIS);
            scenario.runFor(160);
            commandCount += commands.size();
            punctualCount +=
                    commands.stream().filter(ClientRequest::isAcknowledged).count();
        }
        return (double) punctualCount / commandCount;
    }

    private static List<ServiceKey> findCallersOutside(Scenario scenario, int zone) {
        return IntStream.range(0, 100)
                .mapToObj(index -> new ServiceKey("s0", "k" + index))
                .filter(key -> ClusterOptions.getZone(scenario.getShard(key).getNodeId()) != zone)
                .limit(CALLER_COUNT)
                .toList();
    }

    /** Returns the commands. */
    private List<ClientRequest> sendRequests(Scenario scenario, List<ServiceKey> callers, long durationMillis) {
        List<ClientRequest> commands = new ArrayList<>();
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 4 * STEP_MILLIS) {
            for (ServiceKey caller : callers) {
                scenario.startQuery(caller, call(Program.createQuery(drawCallee(), GET)));
                commands.add(scenario.startCommand(USER, caller, call(Program.createCommand(drawCallee(), add(1)))));
            }
            scenario.runFor(4 * STEP_MILLIS);
        }
        return commands;
    }

    private ServiceKey drawCallee() {
        return new ServiceKey("s1", "k" + random.nextInt(10_000));
    }

    private static Scenario startScenario(int shardsPerService) {
        var scenario = new Scenario(new ClusterOptions(
                GROUP_COUNT,
                2,
                shardsPerService,
                ClusterOptions.LONG_RETENTION_MILLIS,
                0,
                ShardOptions.DEFAULTS,
                true));
        scenario.runFor(20_000);
        return scenario;
    }

    private static int getLeaderZone(Cluster cluster) {
        return ClusterOptions.getZone(
                Objects.requireNonNull(cluster.getGroupLog(0).findLeader()).getNodeId());
    }

    private static void loseZone(Scenario scenario, int zone, boolean isPartition) {
        var faults = new FaultInjector(
                scenario.getCluster(), scenario.getSimulation().getSink(), 0, _ -> {});
        var _ = isPartition ? faults.isolateZone(zone) : faults.crashZone(zone);
    }

    /** The simulated log would otherwise take up to 1.5 s for an election. */
    private static void electMissingLeaders(Cluster cluster, int lostZone) {
        for (var log : List.of(cluster.getMetadataLog(), cluster.getGroupLog(0), cluster.getGroupLog(1))) {
            var leader = log.findLeader();
            if (leader == null || ClusterOptions.getZone(leader.getNodeId()) == lostZone) {
                log.electLeader();
            }
        }
    }

    private static boolean isServedOutside(Cluster cluster, int lostZone) {
        return cluster.getTopology().getShards().stream()
                .allMatch(shard -> cluster.listServingInstances(shard).stream()
                        .anyMatch(instance -> ClusterOptions.getZone(instance.nodeId()) != lostZone));
    }
}
