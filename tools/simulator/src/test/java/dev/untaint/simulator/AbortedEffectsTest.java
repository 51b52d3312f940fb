package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.simulator.workload.Administrator;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The effects of aborted requests and of their new runs. B's field is forged, and A's counts the completed runs. */
class AbortedEffectsTest {
    private static final ServiceKey OTHER = new ServiceKey(A.service(), "other");
    private static final String SECOND_FORGER = "second";

    private final Scenario scenario = new Scenario();

    @BeforeEach
    void forgeField() {
        scenario.runCommand(FORGER, B, set(99));
    }

    @AfterEach
    void checkPromises() {
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @CsvSource({"false, RESUBMIT", "false, REVERT", "true, RESUBMIT", "true, REVERT"})
    void childThatARemovalAbortedRepeatsNoEffect(boolean usesEngine, RepairKind kind) {
        sendChild(createSlowCommand(
                createEmit(1),
                call(createCommand(A, createEmit(2))),
                createSend(createCommand(OTHER, createEmit(3), call(createCommand(B, createEmit(4)))))));
        if (usesEngine) {
            scenario.runCommand(SECOND_FORGER, OTHER, set(1));
            scenario.runRepair(RepairKind.REPLAY, SECOND_FORGER);
        }

        scenario.runRepair(kind, scenario.runRepair(RepairKind.REMOVE, FORGER));

        assertExecutedPayloads(1L, 2L, 3L, 4L);
    }

    @ParameterizedTest
    @EnumSource(names = {"REMOVE", "REPLAY"})
    void childThatWasAbortedWithItsSenderRepeatsNoEffect(RepairKind kind) {
        sendChild(createSlowCommand(
                createEmit(1), createSend(createCommand(OTHER, createEmit(2), call(createCommand(B, createEmit(3)))))));

        for (int count = 0; count < 2; count++) {
            scenario.runRepair(RepairKind.REVERT, scenario.runRepair(kind, USER));
            scenario.runFor(1_000);
        }

        assertExecutedPayloads(1L, 2L, 3L);
    }

    @ParameterizedTest
    @EnumSource
    void newRunExecutesOnlyTheEffectsThatARemovalReversed(EffectType type) {
        sendChild(createSlowCommand(new Instruction.Emit(type, 6_000, "1"), new Instruction.Emit(type, 0, "2")));

        scenario.runRepair(RepairKind.RESUBMIT, scenario.runRepair(RepairKind.REMOVE, FORGER));

        assertExecutedPayloads(type == EffectType.RESERVATION ? new Long[] {1L, 2L, 2L} : new Long[] {1L, 2L});
    }

    @Test
    void newRunDoesNotRepeatAnEffectWithUnknownOutcome() {
        scenario.getSimulation().getSink().setFailureProbability(1);
        sendChild(createSlowCommand(createEmit(1)));
        long repairId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.getSimulation().getSink().setFailureProbability(0);

        scenario.runRepair(RepairKind.RESUBMIT, repairId);

        assertExecutedPayloads();
    }

    @Test
    void newRunRepeatsNoEffectOfADescendantThatAnEarlierRepairRemoved() {
        scenario.runCommand(SECOND_FORGER, OTHER, set(1));
        sendChild(createSlowCommand(
                createSend(createCommand(OTHER, GET, createEmit(1), call(createCommand(A, createEmit(2)))))));
        scenario.runRepair(RepairKind.REMOVE, SECOND_FORGER);

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertExecutedPayloads(1L, 2L);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void newRunRepeatsNoEffectOfARemovedRerun(boolean isInChild, boolean isInCallee) {
        Instruction output = isInChild ? createSend(createCommand(B, createEmit(1))) : createEmit(1);
        scenario.runCommand(SECOND_FORGER, OTHER, set(-1));
        sendChild(createSlowCommand(createGuardedSend(isInCallee ? call(createCommand(A, output)) : output)));
        scenario.runRepair(RepairKind.REPLAY, SECOND_FORGER);
        scenario.releaseHeldWork();
        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(1);

        scenario.runRepair(RepairKind.RESUBMIT, scenario.runRepair(RepairKind.REMOVE, FORGER));

        assertExecutedPayloads(1L);
    }

    @Test
    void newRunRepeatsNoEffectOfADescendantThatARerunDidNotSend() {
        scenario.runCommand(USER, OTHER, set(-1));
        scenario.runCommand(SECOND_FORGER, OTHER, set(1));
        sendChild(createSlowCommand(createGuardedSend(createSend(createCommand(B, createEmit(1))))));
        scenario.runRepair(RepairKind.REPLAY, SECOND_FORGER);
        scenario.runCommand(USER, OTHER, set(1));

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertExecutedPayloads(1L);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void newRunThatIsRemovedAndDeliveredAgainRepeatsNoEffect(boolean hasStarted) {
        sendChild(createSlowCommand(createEmit(1)));
        var deliveries =
                scenario.holdMessages(envelope -> !hasStarted && envelope.message() instanceof CallMessage.Deliver);
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        scenario.runFor(1_000);
        long repairId = scenario.runRepair(RepairKind.REMOVE, USER);

        scenario.runRepair(RepairKind.REVERT, repairId);
        deliveries.discard();

        assertExecutedPayloads(1L);
    }

    @ParameterizedTest
    @CsvSource({"1", "2"})
    void newRunOfAChildTakesNoEffectOfItsSurvivingSender(long payload) {
        Program child = createCommand(
                B, GET, new Instruction.Sleep(8_000), call(createCommand(A, createEmit(payload), add(1))));
        assertThat(scenario.waitForOutcome(startIdempotently(A, createCommand(A, createEmit(1), createSend(child)))))
                .isEqualTo(Outcome.OK);
        scenario.runFor(1_000);

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertExecutedPayloads(1L, payload);
    }

    @ParameterizedTest
    @EnumSource(names = {"REMOVE", "REPLAY"})
    void newRunListsItsEmitIfAnotherRequestHasTakenItsEffect(RepairKind kind) {
        scenario.runCommand(SECOND_FORGER, OTHER, set(-1));
        scenario.runCommand(USER, OTHER, new Instruction.AtLeast(Scenario.FIELD, 0, true), createEmit(1));
        scenario.runRepair(RepairKind.REPLAY, SECOND_FORGER);
        Program program = createSlowCommand(call(createCommand(OTHER, createEmit(1))));
        ClientRequest aborted = startIdempotently(B, program);
        scenario.runFor(1_000);
        scenario.runRepair(kind, FORGER);
        assertThat(scenario.waitForOutcome(aborted)).isEqualTo(Outcome.REQUEST_UNDONE);

        startIdempotently(B, program);
        scenario.runFor(15_000);

        assertThat(scenario.listDeliveredPayloads()).containsExactly("1");
        assertThat(scenario.listDurableRecords(OTHER, StreamRecord.EmitHeld.class))
                .hasSize(1);
    }

    @Test
    @ExpectedFailure(message = "the payouts after the commit's release")
    void commitRepeatsNoEffectOfAReplacementsSleepingChild() {
        var sleep = new Instruction.Sleep(8_000);
        Instruction send = createSend(createCommand(OTHER, createEmit(1), sleep));
        sendChild(createCommand(B, send, new Instruction.AtLeast(Scenario.FIELD, 1, true), sleep));
        assertThat(scenario.listDeliveredPayloads()).containsExactly("1");
        Administrator administrator = scenario.getSimulation().getAdministrator();
        administrator.setReleaseProbability(1);

        administrator.createRepair(
                RepairKind.REPLAY,
                nowMillis -> new Selector(FORGER, 0, nowMillis, null, null),
                0,
                List.of(),
                false,
                id -> administrator.submitAfter(0, administrator.createApply(id, Long.MAX_VALUE)));
        scenario.waitForDone();
        scenario.runFor(1_000);

        assertThat(scenario.listDeliveredPayloads())
                .as("the payouts after the commit's release")
                .containsExactly("1");
    }

    private static Instruction createEmit(long payload) {
        return new Instruction.Emit(EffectType.PAYOUT, 0, "" + payload);
    }

    private static Instruction createSend(Program child) {
        return new Instruction.Send(child, 0);
    }

    /** Returns the send of a child that runs {@code instruction} only if the field of OTHER is not negative. */
    private static Instruction createGuardedSend(Instruction instruction) {
        return createSend(createCommand(OTHER, new Instruction.AtLeast(Scenario.FIELD, 0, true), instruction));
    }

    /** Returns a command that reads the forged field, runs {@code instructions}, and sleeps through a cutover. */
    private static Program createSlowCommand(Instruction... instructions) {
        List<Instruction> body = new ArrayList<>(List.of(instructions));
        body.addFirst(GET);
        body.add(new Instruction.Sleep(8_000));
        body.add(call(createCommand(A, add(1))));
        return createCommand(B, body.toArray(Instruction[]::new));
    }

    private void sendChild(Program child) {
        scenario.runCommand(USER, A, createSend(child));
        scenario.runFor(1_000);
    }

    private ClientRequest startIdempotently(ServiceKey key, Program program) {
        return scenario.getSimulation()
                .getClients()
                .submit(scenario.getShard(key).getNewestInstance(), USER, program, "key");
    }

    /** Releases all that is held, so an emit that a repair has wrongly held shows as a repeated effect. */
    private void assertExecutedPayloads(Long... expected) {
        scenario.releaseHeldWork();
        scenario.runFor(15_000);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));
        assertThat(scenario.listDeliveredPayloads()).map(Long::valueOf).containsExactlyInAnyOrder(expected);
    }
}
