package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Repairs expire while the children and effects of their requests still wait. A closure lives for at least an hour,
 * which no {@link RandomRun} reaches. {@code -Duntaint.closureExpirySeeds=N} runs more seeds.
 */
class RandomClosureExpiryTest {
    private static final long RETENTION_MILLIS = 120_000;
    private static final Duration EXPIRY_OFFSET = Duration.ofHours(2);
    private static final Duration DELAY = Duration.ofHours(3);
    private static final int REQUEST_COUNT = 40;
    private static final int TIMER_COUNT = 3;
    private static final ServiceKey TIMER_SENDER = new ServiceKey("s0", "timers");
    private static final ServiceKey TIMER_COUNTER = new ServiceKey("s1", "timers");
    private static final String TIMER_PAYLOAD = "-987654321";

    static LongStream listSeeds() {
        return LongStream.range(0, Integer.getInteger("untaint.closureExpirySeeds", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void expiryChangesNoValueRevivesNoForgeryAndDropsNoHonestWork(long seed) {
        var scenario = new Scenario(seed, new ClusterOptions(2, 2, 1, RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
        Cluster cluster = scenario.getCluster();
        var events = new EventQueue(~seed, null);
        var traffic = new MarkedTraffic(
                scenario,
                events,
                IntStream.range(0, events.getRandom().nextInt(2, 8))
                        .mapToObj(index -> new ServiceKey("s" + index % 2, "k" + index))
                        .toList());
        IntStream.range(0, TIMER_COUNT).forEach(_ -> startTimer(scenario));
        runIncident(scenario, events, traffic, seed % 3 == 0 ? RepairKind.REMOVE : RepairKind.REPLAY);
        int deliveryCount = scenario.listDeliveredPayloads().size();
        scenario.runFor(30_000);
        Map<ServiceKey, Map<?, ?>> fields = traffic.readAllFields();

        scenario.advanceClocks(EXPIRY_OFFSET);
        assertThat(IntStream.range(0, 2).mapToObj(cluster.getDurableState()::getClosures))
                .as("the closures of the log groups")
                .allMatch(List::isEmpty);
        restartNodes(scenario, events);
        assertThat(traffic.readAllFields()).as("the fields after the expiry").isEqualTo(fields);
        traffic.assertNothingIsForged("after the expiry", deliveryCount);

        runIncident(scenario, events, traffic, seed % 2 == 0 ? RepairKind.REMOVE : RepairKind.REPLAY);
        deliveryCount = scenario.listDeliveredPayloads().size();
        restartNodes(scenario, events);
        scenario.advanceClocks(EXPIRY_OFFSET.plus(DELAY).plusMinutes(1));

        traffic.assertNothingIsForged("once the delayed work is due", deliveryCount);
        assertThat(scenario.readField(TIMER_COUNTER)).as("the honest children").isEqualTo(new Value.Int(TIMER_COUNT));
        assertThat(scenario.listDeliveredPayloads())
                .as("the honest effects")
                .filteredOn(TIMER_PAYLOAD::equals)
                .hasSize(TIMER_COUNT);
    }

    private static void startTimer(Scenario scenario) {
        scenario.runCommand(
                USER,
                TIMER_SENDER,
                new Instruction.Send(Program.createCommand(TIMER_COUNTER, Scenario.add(1)), DELAY.toMillis()),
                new Instruction.Emit(EffectType.PAYOUT, DELAY.toMillis(), TIMER_PAYLOAD));
    }

    /** Runs an attack and its repair, and sometimes a resubmit and a release. */
    private static void runIncident(Scenario scenario, EventQueue events, MarkedTraffic traffic, RepairKind kind) {
        traffic.submitForgery();
        for (int index = 0; index < REQUEST_COUNT; index++) {
            if (events.drawBoolean(0.1)) {
                traffic.submitForgery();
            } else if (events.drawBoolean(0.4)) {
                scenario.getSimulation().submit(USER, traffic.drawSale(DELAY.toMillis()));
            } else {
                traffic.submitHonestCommand();
            }
            scenario.runFor(events.getRandom().nextLong(60));
        }
        scenario.runFor(3_000);
        long repairId = scenario.runRepair(kind, now -> new Selector(FORGER, now - 60_000, now, null, null), 0);
        if (events.drawBoolean(0.4)) {
            scenario.runRepair(RepairKind.RESUBMIT, repairId);
        }
        if (events.drawBoolean(0.5)) {
            scenario.releaseHeldWork();
        }
    }

    /** Restarts random nodes one by one. A shard may have to rebuild its store from the log. */
    private static void restartNodes(Scenario scenario, EventQueue events) {
        Cluster cluster = scenario.getCluster();
        Stream.of(cluster.getLogNodes(), cluster.getShardNodes())
                .flatMap(List::stream)
                .filter(_ -> events.drawBoolean(0.5))
                .forEach(node -> {
                    node.getProcess().crash();
                    node.restart(events.drawElement(List.of(SimulatedStore.Recovery.values())));
                    scenario.runFor(4_000);
                });
    }
}
