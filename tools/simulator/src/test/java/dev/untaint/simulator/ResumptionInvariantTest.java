package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.callKey;
import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.EffectScenario.setFlag;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Tampering.copyStep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.simulator.invariant.Violation;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Changes steps on their way to the log, and expects the resumption invariant to report them. */
class ResumptionInvariantTest {
    private static final Instruction SLEEP = new Instruction.Sleep(3_000);

    private final EffectScenario incidents = new EffectScenario();
    private final Scenario scenario = incidents.scenario;

    @Test
    void refusalOfOneCallExemptsNoOtherCallToTheRetiredService() {
        rewriteSteps(step -> step.callPath().equals("0") ? copyStep(step, "9", step.ops()) : step);
        scenario.runCommand(USER, A, sendChild(A, 0, callKey(B, add(1)), SLEEP, callKey(B, add(1))));
        scenario.runFor(1_000);

        setRetired(true);
        scenario.runFor(5_000);
        setRetired(false);

        assertThat(listViolations()).singleElement().asString().endsWith("callPath=0, stepIndex=0] never ran");
    }

    @Test
    void reportsTwoDecisionsOfOneDeferredEffect() {
        List<StreamRecord.EffectAdmitted> admissions = new ArrayList<>();
        scenario.getCluster()
                .getNetwork()
                .addFilter(
                        envelope -> Tampering.rewriteRecords(envelope, StreamRecord.EffectAdmitted.class, admission -> {
                            admissions.add(admission);
                            return admissions.getFirst();
                        }));
        scenario.runCommand(FORGER, A, setFlag("forged", true));
        Program program = Program.createCommand(
                A, new Instruction.Get("forged"), SLEEP, callKey(B, emitPayout("first", 0), emitPayout("second", 0)));

        incidents.abortRun(program, FORGER);
        incidents.completeRun(program);

        assertThat(scenario.getSimulation().finish())
                .map(Violation::description)
                .anyMatch(description -> description.contains("has two decisions"));
    }

    private void setRetired(boolean isRetired) {
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(0, new MetadataCommand.ChangeLayout(new LayoutChange.SetRetired(B.service(), isRetired)));
        scenario.runFor(1_000);
    }

    private void rewriteSteps(UnaryOperator<StreamRecord.Step> rewrite) {
        scenario.getCluster()
                .getNetwork()
                .addFilter(envelope -> Tampering.rewriteRecords(envelope, StreamRecord.Step.class, rewrite));
    }

    private List<String> listViolations() {
        return scenario.getSimulation().finish().stream()
                .filter(violation -> violation.promise().equals("resumption"))
                .map(Violation::description)
                .toList();
    }
}
