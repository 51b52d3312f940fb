package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.record.Value;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.workload.Program;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each forgery precedes the repair of the one before it, so the recorded values are never clean. */
class OverlappingRepairsTest {
    private static final long RETENTION_MILLIS = 8_000;
    private static final int REPAIR_COUNT = 30;

    private final Scenario scenario = new Scenario(RETENTION_MILLIS);
    private final DurableState durableState = scenario.getCluster().getDurableState();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void historyExpiresAndTheLastRepairRestoresValuesFromBeforeTheFirst(boolean movesStreams) {
        scenario.runCommand(USER, A, set(7), call(Program.createCommand(B, set(7))));
        long[] endOffsets = new long[REPAIR_COUNT];
        long forgedId = forgeFields(100);
        for (int index = 0; index < REPAIR_COUNT; index++) {
            scenario.runFor(1_000);
            scenario.runCommand(USER, A, add(1));
            long nextId = forgeFields(101 + index);
            repairRequest(forgedId);
            forgedId = nextId;
            endOffsets[index] = durableState.getHistory(0).getEndOffset();
        }
        assertThat(durableState.getHistory(0).getStartOffset()).isGreaterThan(endOffsets[REPAIR_COUNT / 2]);

        for (int shardId = 0; movesStreams && shardId < 2; shardId++) {
            scenario.getSimulation()
                    .getAdministrator()
                    .submitAfter(
                            0, new MetadataCommand.ChangeLayout(new LayoutChange.MoveStream(shardId, 1 - shardId)));
            int version = durableState.getTopology().getVersion();
            scenario.waitUntil(
                    "the stream has moved",
                    () -> durableState.getTopology().getVersion() > version && !durableState.hasTransfer());
        }
        repairRequest(forgedId);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(7 + REPAIR_COUNT));
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(7));
        scenario.assertPromisesHold();
    }

    private long forgeFields(long number) {
        return scenario.runCommand(Scenario.FORGER, A, add(number), call(Program.createCommand(B, set(number))))
                .getResponse()
                .requestId();
    }

    private void repairRequest(long requestId) {
        int epoch = durableState.getEpoch();
        scenario.runFor(10);
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(now -> new Selector(null, 0, now, new long[] {requestId}, null), true, _ -> {});
        scenario.waitUntil("the repair is done", () -> durableState.getDoneEpoch() > epoch);
    }
}
