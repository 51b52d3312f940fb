package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.EffectScenario.setFlag;
import static dev.untaint.simulator.Scenario.A;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A repair aborts a keyed command after its first instalment. A second repair removes its new run. */
class ResubmitNewRunTest {
    private static final Instruction PAY = emitPayout("pay", 0);

    private static final Instruction SLEEP = new Instruction.Sleep(10_000);

    /** Each case has the instructions after the first instalment, and the number of executed instalments. */
    static Stream<Arguments> listInstalments() {
        return Stream.of(
                argumentSet("none", List.of(SLEEP), 1),
                argumentSet("in the new run", List.of(SLEEP, PAY), 2),
                argumentSet("in a child of the new run", List.of(SLEEP, sendChild(A, 0, PAY)), 2),
                argumentSet("cancelled", List.of(SLEEP, sendChild(A, 0, emitPayout("pay", 20_000))), 2),
                argumentSet("in a child of the aborted run", List.of(sendChild(A, 0, PAY), SLEEP), 2));
    }

    @ParameterizedTest
    @MethodSource("listInstalments")
    void resubmitRepeatsNoEqualInstalment(List<Instruction> instructions, int expectedCount) {
        var incidents = new EffectScenario();
        Scenario scenario = incidents.scenario;
        List.of("first", "second").forEach(forger -> scenario.runCommand(forger, A, setFlag(forger, true)));
        Stream<Instruction> prefix = Stream.of(new Instruction.Get("first"), new Instruction.Get("second"), PAY);
        var program = new Program(
                A, false, Stream.concat(prefix, instructions.stream()).toList());
        incidents.abortRun(program, "first");
        incidents.completeRun(program);
        scenario.runFor(2_000);

        scenario.runRepair(RepairKind.RESUBMIT, incidents.runRepair("second"));
        scenario.releaseHeldWork();

        Repair resubmit = scenario.getCluster().getDurableState().getRepairs().getLast();
        assertThat(resubmit.findCommit().counts().replay().stoppedRequests()).isZero();
        incidents.assertEffects(Collections.nCopies(expectedCount, "pay"), List.of());
    }
}
