package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createQuery;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.simulator.workload.EffectSink;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Release;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Effects that are attempted without a recorded success, or that a release has replaced. The honest amount is 80. */
class UnknownOutcomeTest {
    private static final long RETRY_MILLIS = 15_000;

    private final Scenario scenario = new Scenario();
    private final EffectSink sink = scenario.getSimulation().getSink();

    @AfterEach
    void checkPromises() {
        scenario.assertPromisesHold();
    }

    @Test
    void changedEffectIsNotAttemptedAfterTheCommit() {
        payDuringOutage(EffectType.PAYOUT);

        runRepairAndEndOutage(RepairKind.REPLAY);

        assertThat(getLastPairing().status()).isEqualTo(EffectStatus.CHANGED);
        assertThat(getLastPairing().hasUnknownOutcome()).isTrue();
        assertThat(scenario.listDeliveredPayloads()).isEmpty();
    }

    @Test
    void unexecutedEffectIsCancelledWithItsBookingAndItsEmitIsHeld() {
        payDuringOutage(EffectType.TRANSFER);
        long repairId = runRepairAndEndOutage(RepairKind.REPLAY);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(-19));
        Release signOff = Release.createOutcome(getLastPairing(), false);

        sendTwice(signOff);
        scenario.releaseHeldWork();

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(0));
        assertThat(scenario.listDeliveredPayloads()).containsExactly("80");
        scenario.runRepair(RepairKind.REVERT, repairId);
        assertThat(scenario.readField(A)).as("99 is owed, and 80 is paid").isEqualTo(new Value.Int(19));
    }

    @Test
    void unexecutedEffectWithoutAnEmitLosesItsBooking() {
        payDuringOutage(EffectType.TRANSFER);
        long repairId = runRepairAndEndOutage(RepairKind.REMOVE);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(-99));

        sendTwice(Release.createOutcome(getLastPairing(), false));

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(0));
        scenario.runRepair(RepairKind.RESUBMIT, repairId);
        assertThat(getLastPairing().status()).isEqualTo(EffectStatus.HELD);
    }

    @Test
    void unchangedEffectIsReleasedUnderItsOwnId() {
        payDuringOutage(EffectType.PAYOUT);
        scenario.runRepair(RepairKind.REVERT, runRepairAndEndOutage(RepairKind.REMOVE));
        EffectPairing pairing = getLastPairing();
        assertThat(pairing.status()).isEqualTo(EffectStatus.UNCHANGED);
        assertThat(scenario.listDeliveredPayloads()).isEmpty();

        sendTwice(Release.createResumption(pairing));

        assertThat(scenario.listDeliveredPayloads()).containsExactly("99");
        assertThat(sink.getDeliveries()).map(EffectSink.Delivery::effectId).containsOnly(pairing.getEffectId());
    }

    @Test
    void runningAttemptRefusesASignOffAndRecordsItsSuccess() {
        sink.setDelayMillis(2 * RETRY_MILLIS);
        pay(EffectType.PAYOUT);
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        EffectPairing pairing = getLastPairing();
        assertThat(pairing.hasUnknownOutcome()).isTrue();

        sendTwice(Release.createOutcome(pairing, false));
        scenario.runFor(2 * RETRY_MILLIS);
        sendTwice(Release.createOutcome(pairing, false));

        assertThat(scenario.listDurableRecords(A, StreamRecord.EffectOutcomeRecorded.class))
                .map(StreamRecord.EffectOutcomeRecorded::isExecuted)
                .containsExactly(true);
        assertThat(getLastPairing().hasUnknownOutcome()).isFalse();
    }

    @Test
    void revertDoesNotRelyOnAnEffectThatAReleaseHasReplaced() {
        pay(EffectType.PAYOUT);
        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        Release.listCorrections(new StreamRecord.EffectsPaired(1, List.of(getLastPairing())))
                .forEach(this::sendTwice);

        scenario.runRepair(RepairKind.REVERT, repairId);

        assertThat(getLastPairing().status()).isEqualTo(EffectStatus.CHANGED);
        assertThat(getLastPairing().getEmitPayload()).asString().isEqualTo("99");
    }

    private void payDuringOutage(EffectType type) {
        sink.setFailureProbability(1);
        pay(type);
    }

    private void pay(EffectType type) {
        scenario.runCommand(USER, B, set(80));
        scenario.runCommand(FORGER, B, set(99));
        scenario.runCommand(
                USER, A, call(createQuery(B, GET)), new Instruction.PlusRegister(new Instruction.Emit(type, 0)));
        scenario.runFor(1_000);
    }

    private long runRepairAndEndOutage(RepairKind kind) {
        long repairId = scenario.runRepair(kind, FORGER);
        sink.setFailureProbability(0);
        scenario.runFor(RETRY_MILLIS);
        return repairId;
    }

    private void sendTwice(Release request) {
        for (int count = 0; count < 2; count++) {
            request.send(scenario.getCluster(), A.service());
            scenario.runFor(1_000);
        }
    }

    private EffectPairing getLastPairing() {
        return scenario.listDurableRecords(A, StreamRecord.EffectsPaired.class)
                .getLast()
                .pairings()
                .getLast();
    }
}
