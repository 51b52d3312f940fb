package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.fault.FaultInjector;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two services of six processes lose a third of all machines. */
class ZoneOutageTest {
    private static final int SEED_COUNT = 30;

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
    void standbysServeEveryShardAfterTheLossOfAZone(int zone, boolean isPartition) {
        Scenario scenario = startScenario(true);
        FaultInjector faults = createInjector(scenario);

        Runnable recover = isPartition ? faults.isolateZone(zone) : faults.crashZone(zone);
        scenario.runFor(3_500);
        assertThat(listUnservedShards(scenario.getCluster(), zone)).isEmpty();
        scenario.runCommand(USER, findKeyOutside(scenario.getCluster(), zone), call(Program.createCommand(B, add(1))));
        scenario.runFor(90_000);
        recover.run();
        scenario.runFor(60_000);

        assertThat(scenario.getCluster().getTopology().getShards())
                .as("each shard is back on its home process")
                .allMatch(shard -> scenario.getCluster().listServingInstances(shard).stream()
                        .anyMatch(instance -> instance.nodeId() == shard.id()));
        assertThat(scenario.getSimulation().finish()).isEmpty();
    }

    /** All owners of group 0 are in the zone of its leader. */
    @Test
    void groupWhoseOwnersAreAllInTheLostZoneDoesNotSuspectTheNetwork() {
        Scenario scenario = startScenario(6, 30, true);
        Cluster cluster = scenario.getCluster();
        assertThat(cluster.getTopology().getShards())
                .filteredOn(shard -> shard.group() == 0)
                .hasSize(10)
                .allMatch(shard -> ClusterOptions.getZone(shard.id()) == 0);

        var _ = createInjector(scenario).isolateZone(0);
        scenario.runFor(3_000);

        assertThat(listUnservedShards(cluster, 0)).isEmpty();
    }

    @Test
    void groupThatLosesTheAppendsFromAllZonesMovesNoShardAtFirst() {
        Scenario scenario = startScenario(1, 6, true);

        Runnable heal = scenario.getCluster()
                .getNetwork()
                .addFilter(envelope -> envelope.message() instanceof StreamMessage.Append ? null : envelope);
        scenario.runFor(2_500);
        heal.run();
        scenario.runFor(5_000);

        assertThat(scenario.getCluster().getDurableState().getMoves()).isEmpty();
    }

    @Test
    void thirdProcessServesAShardThatHasLostItsOwnerAndItsStandby() {
        Scenario scenario = startScenario(false);
        assertThat(scenario.getCluster()
                        .getShardNodes()
                        .get(1)
                        .getNewestInstance()
                        .host()
                        .findShard(0))
                .as("the standby of shard 0 is in its zone")
                .isNotNull();

        createInjector(scenario).crashZone(0);
        scenario.runFor(3_500);

        assertThat(listUnservedShards(scenario.getCluster(), 0)).isEmpty();
    }

    @Test
    void everyPromiseHoldsWhileZonesFail() {
        assertThat(SimulatorMain.runSeeds(0, SEED_COUNT, RandomRun.Scale.ZONES))
                .filteredOn(result -> !result.violations().isEmpty())
                .isEmpty();
    }

    private static Scenario startScenario(boolean hasZones) {
        return startScenario(2, 6, hasZones);
    }

    private static Scenario startScenario(int groupCount, int shardsPerService, boolean hasZones) {
        var scenario = new Scenario(new ClusterOptions(
                groupCount,
                2,
                shardsPerService,
                ClusterOptions.LONG_RETENTION_MILLIS,
                0,
                ShardOptions.DEFAULTS,
                hasZones));
        scenario.runCommand(USER, B, add(5));
        scenario.runFor(20_000);
        return scenario;
    }

    private static FaultInjector createInjector(Scenario scenario) {
        return new FaultInjector(scenario.getCluster(), scenario.getSimulation().getSink(), 0, _ -> {});
    }

    /** A client of the simulator sends to the home process of its key. */
    private static ServiceKey findKeyOutside(Cluster cluster, int zone) {
        return IntStream.range(0, 100)
                .mapToObj(index -> new ServiceKey("s0", "k" + index))
                .filter(key -> ClusterOptions.getZone(
                                cluster.getOwner(key.service(), key.key()).getNodeId())
                        != zone)
                .findFirst()
                .orElseThrow();
    }

    private static List<ShardInfo> listUnservedShards(Cluster cluster, int lostZone) {
        return cluster.getTopology().getShards().stream()
                .filter(shard -> cluster.listServingInstances(shard).stream()
                        .allMatch(instance -> ClusterOptions.getZone(instance.nodeId()) == lostZone))
                .toList();
    }
}
