package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.FORGER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A log group goes back to a copy of its disks from the middle of an attack, so it loses parts of requests that a
 * repair covers. {@code -Duntaint.replayLossSeeds=N} runs more seeds.
 */
class RandomReplayLossTest {
    private static final int REQUEST_COUNT = 50;
    private static final long MAX_CHILD_MILLIS = 20_000;

    static LongStream listSeeds() {
        return LongStream.range(0, Integer.getInteger("untaint.replayLossSeeds", 8));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noForgedValueReturnsAndIntactRequestsKeepTheirValues(long seed) {
        RepairKind kind = seed / 2 % 3 == 2 ? RepairKind.REMOVE : RepairKind.REPLAY;
        var incident = new Incident(seed);
        Scenario scenario = incident.scenario;
        long repairId = scenario.runRepair(kind, FORGER);
        int deliveryCount = scenario.listDeliveredPayloads().size();
        scenario.runFor(MAX_CHILD_MILLIS);
        incident.traffic.assertNothingIsForged("after the repair", deliveryCount);
        Map<ServiceKey, Map<?, ?>> intactFields = incident.intactTraffic.readAllFields();

        incident.acceptLoss();

        incident.traffic.assertNothingIsForged("after the loss", deliveryCount);
        assertThat(incident.intactTraffic.readAllFields())
                .as("the keys whose requests have lost nothing")
                .isEqualTo(intactFields);
        scenario.runRepair(RepairKind.RESUBMIT, repairId);
        incident.traffic.assertNothingIsForged("after a resubmit", deliveryCount);
        scenario.runRepair(RepairKind.REPLAY, MarkedTraffic.OTHER_USER);
        scenario.runFor(MAX_CHILD_MILLIS);
        incident.traffic.assertNothingIsForged("after another replay", deliveryCount);
        incident.intactTraffic.assertNothingIsForged("after another replay", deliveryCount);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void openReplayIsNotCancelledAndCorrectsIntactRequests(long seed) {
        var incident = new Incident(seed);
        Scenario scenario = incident.scenario;
        boolean isApplied = incident.events.drawBoolean(0.5);
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        RepairKind.REPLAY,
                        now -> new Selector(FORGER, 0, now, null, null),
                        0,
                        List.of(),
                        isApplied,
                        _ -> {});
        scenario.runFor(incident.events.drawMicros(5, 3_000) / EventQueue.MICROS_PER_MILLI);

        incident.acceptLoss();
        scenario.runRepair(RepairKind.REPLAY, FORGER);

        incident.intactTraffic.assertNothingIsForged("after the replay", Integer.MAX_VALUE);
    }

    /** The constructor runs the attack, and copies the disks at a random point of it. */
    private static final class Incident {
        private final Scenario scenario;
        private final EventQueue events;
        private final MarkedTraffic traffic;

        /** On keys of the group that loses nothing. */
        private final MarkedTraffic intactTraffic;

        private final GroupBackup backup;

        Incident(long seed) {
            scenario = new Scenario(
                    seed, new ClusterOptions(2, 2, 1, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
            events = new EventQueue(~seed, null);
            int lostGroup = (int) (seed % 2);
            traffic = new MarkedTraffic(
                    scenario,
                    events,
                    IntStream.range(0, events.getRandom().nextInt(2, 8))
                            .mapToObj(index -> new ServiceKey("s" + index % 2, "k" + index))
                            .toList());
            String intactService = "s" + (1 - lostGroup);
            intactTraffic = new MarkedTraffic(
                    scenario,
                    events,
                    List.of(new ServiceKey(intactService, "i0"), new ServiceKey(intactService, "i1")));
            int backupIndex = events.getRandom().nextInt(REQUEST_COUNT);
            traffic.submitForgery();
            submitRequests(backupIndex);
            backup = GroupBackup.create(scenario.getCluster(), lostGroup);
            submitRequests(REQUEST_COUNT - backupIndex);
            scenario.runFor(events.drawMicros(100, 10_000) / EventQueue.MICROS_PER_MILLI);
        }

        private void submitRequests(int requestCount) {
            for (int index = 0; index < requestCount; index++) {
                MarkedTraffic target = events.drawBoolean(0.2) ? intactTraffic : traffic;
                if (events.drawBoolean(0.1)) {
                    target.submitForgery();
                } else {
                    target.submitHonestCommand();
                }
                scenario.runFor(events.getRandom().nextLong(60));
            }
        }

        /** Honest commands run while the group resumes, and while the lost repair is applied again. */
        void acceptLoss() {
            scenario.getSimulation().loseLaterRecords(backup);
            scenario.runFor(20_000);
            backup.acceptLoss();
            for (int index = 0; index < REQUEST_COUNT; index++) {
                traffic.submitHonestCommand();
                scenario.runFor(events.getRandom().nextLong(400));
            }
            scenario.runFor(MAX_CHILD_MILLIS);
            assertThat(scenario.getCluster().getDurableState().getRepairs())
                    .extracting(Repair::state)
                    .as("the repairs after the loss")
                    .hasOnlyElementsOfTypes(Repair.Done.class, Repair.Unapplied.class);
        }
    }
}
