package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FIELD;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.untaint.analysis.trace.read.LargeRecordCache;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request whose step fails after an operation joins only if an observation of the operation's result differs. */
class DerivedReadTest {
    private static final int REQUEST_COUNT = 3;
    private static final Instruction GET_ALL = new Instruction.GetAll();

    private final Scenario scenario = new Scenario();

    static Stream<Arguments> listCases() {
        var atLeast = new Instruction.AtLeast(FIELD, 16, false);
        return Stream.of(
                arguments(10, List.of(keepMaximum(0), add(5)), true),
                arguments(Long.MAX_VALUE, List.of(keepMaximum(0), add(5)), false),
                arguments(12, List.of(keepMaximum(0), add(5), atLeast), true),
                arguments(10, List.of(keepMaximum(0), add(5), atLeast), false),
                arguments(10, List.of(keepMaximum(50), GET), true),
                arguments(10, List.of(keepMaximum(0), GET), false),
                arguments(10, List.of(GET, keepMaximum(50), GET), false),
                arguments(45, List.of(add(5), keepMaximum(50), GET), true),
                arguments(46, List.of(add(5), keepMaximum(50), GET), false),
                arguments(20, List.of(keepMaximum(0), atLeast, keepMaximum(50), GET), false),
                arguments(10, List.of(keepMaximum(0), add(5), set(1), GET), true),
                arguments(10, List.of(keepMaximum(0), add(Long.MAX_VALUE)), false),
                arguments(10, List.of(keepMaximum(0), add(5), GET_ALL), false),
                arguments(10, List.of(keepMaximum(50), add(5), GET_ALL, add(1), GET_ALL, GET), true),
                arguments(10, List.of(keepMaximum(0), GET_ALL, keepMaximum(50), GET_ALL), false),
                arguments(10, List.of(GET_ALL, keepMaximum(50), GET, GET_ALL), false),
                arguments(10, List.of(GET, keepMaximum(50), GET_ALL), false),
                arguments(10, List.of(set(1), GET_ALL), true),
                arguments(10, List.of(GET_ALL, set(1), GET_ALL), false),
                arguments(10, List.of(new Instruction.Put("other", new Value.Int(1)), GET_ALL), false),
                arguments(20, List.of(atLeast, set(1), GET_ALL), false),
                arguments(20, List.of(keepMaximum(0), atLeast, set(1), GET_ALL), false),
                arguments(10, List.of(keepMaximum(0), atLeast, set(1), GET_ALL), true),
                arguments(Long.MAX_VALUE, List.of(add(5), set(1), GET_ALL), false),
                arguments(10, List.of(add(5), GET_ALL), false));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void undoesOnlyRequestsWhoseObservationDiffers(long cleanValue, List<Instruction> instructions, boolean survives) {
        scenario.runCommand(USER, B, set(cleanValue));
        scenario.runCommand(FORGER, B, set(11));
        for (int index = 0; index < REQUEST_COUNT; index++) {
            runFailingCall(instructions);
        }
        scenario.startRepair();

        assertSurvivorCount(survives ? REQUEST_COUNT : 0);
    }

    @Test
    void evaluatesEachReadOnItsOwnSymbolicValueAfterALostResponse() {
        scenario.runCommand(FORGER, B, add(10));
        scenario.runCommand(USER, B, keepMaximum(0));
        for (int index = 0; index < 100; index++) {
            runFailingCall(List.of(keepMaximum(0), new Instruction.AtLeast(FIELD, 80, false)));
            scenario.runCommand(USER, B, add(1));
        }
        var responses = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.Evaluated);
        scenario.startRepair();
        responses.waitForMessage();
        responses.discard();

        assertSurvivorCount(90);
    }

    @Test
    void keepsRequestWhoseGetAllInAFailedStepHasTheSameResult() {
        scenario.runCommand(USER, B, set(10));
        scenario.runCommand(FORGER, B, set(11));
        runFailingCall(List.of(keepMaximum(50), GET_ALL));
        scenario.startRepair();

        assertSurvivorCount(1);
    }

    @Test
    void getAllDoesNotObserveAnOverwrittenFieldThatLostAnOperation() {
        scenario.runCommand(FORGER, B, keepMaximum(11));
        runFailingCall(List.of(set(1), GET_ALL));
        scenario.startRepair();

        assertSurvivorCount(1);
    }

    /** {@code otherFieldCount} selects how the tracer loads the record. */
    @ParameterizedTest
    @ValueSource(ints = {1, LargeRecordCache.MIN_OP_COUNT})
    void getAllObservesEachFieldThatTheStepHasNotOverwritten(int otherFieldCount) {
        scenario.runCommand(FORGER, B, set(11), new Instruction.Put("other0", new Value.Int(1)));
        List<Instruction> instructions = new ArrayList<>(List.of(keepMaximum(50), GET_ALL));
        runFailingCall(instructions);
        for (int index = 0; index < otherFieldCount; index++) {
            instructions.addFirst(new Instruction.Put("other" + index, Value.ABSENT));
        }
        runFailingCall(instructions);
        runFailingCall(instructions);
        scenario.startRepair();

        assertSurvivorCount(2);
    }

    @ParameterizedTest
    @CsvSource({"-1, 0", "0, 2", "1, 0"})
    void sumDoesNotDistinguishAnAbsentFieldFromZero(long cleanValue, int expectedCount) {
        scenario.runCommand(USER, B, set(cleanValue));
        scenario.runCommand(FORGER, B, new Instruction.Put(FIELD, Value.ABSENT));
        runFailingCall(List.of(add(5), GET_ALL));
        runFailingCall(List.of(add(5), GET));
        scenario.startRepair();

        assertSurvivorCount(expectedCount);
    }

    @Test
    void recordsAnAtLeastAsACheckOfALeadingAdd() {
        scenario.runCommand(USER, B, set(2));

        runFailingCall(List.of(add(-2), new Instruction.AtLeast(FIELD, 0, false), keepMaximum(50), GET));

        List<Op.DiscardedUpdate> updates = scenario.listDurableRecords(B, StreamRecord.Step.class).stream()
                .flatMap(step -> step.ops().stream())
                .flatMap(op -> op instanceof Op.DerivedRead read ? read.updates().stream() : Stream.empty())
                .toList();
        assertThat(updates).hasSize(2);
        assertThat(updates.getFirst().checks())
                .as("the checks of the leading add")
                .containsExactly(new Op.AtLeast(FIELD, 0, true));
    }

    private static Instruction keepMaximum(long argument) {
        return new Instruction.Apply(FIELD, ServiceOperation.KEEP_MAXIMUM, argument);
    }

    private void runFailingCall(List<Instruction> instructions) {
        Program callee = Program.createCommand(
                B,
                Stream.concat(instructions.stream(), Stream.of(new Instruction.Fail()))
                        .toArray(Instruction[]::new));
        scenario.runCommand(USER, A, new Instruction.Call(List.of(callee), true), add(1));
    }

    private void assertSurvivorCount(int expectedCount) {
        scenario.waitForDone();
        assertThat(scenario.readField(A))
                .as("the surviving requests")
                .isEqualTo(expectedCount == 0 ? Value.ABSENT : new Value.Int(expectedCount));
        scenario.assertPromisesHold();
    }
}
