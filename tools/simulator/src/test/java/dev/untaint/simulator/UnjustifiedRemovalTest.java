package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.simulator.workload.Administrator;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.Release;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A revert would restore a consequence on B, whose write stops a reader, until a release replaces its effect. */
class UnjustifiedRemovalTest {
    private final Scenario scenario = new Scenario();
    private final Simulation simulation = scenario.getSimulation();
    private final Administrator administrator = simulation.getAdministrator();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairRemovesOnlyMarkedOrStoppedRequests(boolean isReleasedAfterPlan) {
        runPayoutAndConsequence();
        long replayId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        Program reader = Program.createCommand(B, GET, add(1)).withoutReplay();
        assertThat(scenario.waitForOutcome(simulation.submit(USER, reader))).isEqualTo(Outcome.OK);
        if (!isReleasedAfterPlan) {
            releaseCorrection();
        }
        long revertId = planRevert(replayId);
        if (isReleasedAfterPlan) {
            releaseCorrection();
        }

        administrator.submitAfter(0, administrator.createApply(revertId, Long.MAX_VALUE));
        scenario.waitUntil(
                "the revert is done",
                () -> scenario.getCluster().getDurableState().getDoneEpoch() == 2);

        assertThat(scenario.readField(B)).as("the reader's write").isEqualTo(new Value.Int(1));
        scenario.assertPromisesHold();
    }

    private void runPayoutAndConsequence() {
        List<Cause> causes = new ArrayList<>();
        simulation.getSink().setCauseListener(causes::add);
        scenario.runCommand(USER, A, set(80));
        scenario.runCommand(FORGER, A, set(99));
        scenario.runCommand(USER, A, GET, new Instruction.PlusRegister(new Instruction.Emit(EffectType.PAYOUT, 0)));
        scenario.runFor(1_000);
        scenario.waitForOutcome(simulation
                .getClients()
                .submit(
                        scenario.getShard(B).getNewestInstance(),
                        "consumer",
                        Program.createCommand(B, add(7)),
                        null,
                        causes.getLast()));
    }

    private long planRevert(long repairId) {
        List<Long> ids = new ArrayList<>();
        administrator.createRepair(RepairKind.REVERT, _ -> Selector.NONE, repairId, List.of(), false, ids::add);
        scenario.runFor(3_000);
        return ids.getFirst();
    }

    private void releaseCorrection() {
        Release release = Release.listCorrections(scenario.listDurableRecords(A, StreamRecord.EffectsPaired.class)
                        .getLast())
                .getFirst();
        for (int attempt = 0; attempt < 2; attempt++) {
            release.send(scenario.getCluster(), A.service());
            scenario.runFor(1_000);
        }
        assertThat(scenario.listDeliveredPayloads()).containsExactly("99", "80");
    }
}
