package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.callKey;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.selector.Inclusion;
import dev.untaint.model.selector.Selector;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resubmits of requests whose records, or whose senders' records, are about to expire or have expired. */
class ResubmitRetentionTest extends ResubmitTestBase {
    private static final long RETENTION_MILLIS = 30_000;

    private static final String SENDER = "sender";

    ResubmitRetentionTest() {
        super(RETENTION_MILLIS);
    }

    @Test
    void laterRepairMarksTheRemovedChildOfAnExpiredSender() {
        resubmitChildAfterRemovalOf(SENDER);

        assertAbsent(B);
    }

    @Test
    void unrelatedRepairDoesNotMarkTheRemovedChildOfAnExpiredSender() {
        resubmitChildAfterRemovalOf("unrelated");

        assertValue(B, 1);
    }

    @Test
    void resubmitDoesNotRestoreTheMarkedChildOfAnExpiredSender() {
        assertMarkedChildStaysRemoved(B, A);
    }

    @Test
    void resubmitDoesNotRestoreAMarkedChildThatTheSecondGroupFindsAsAReader() {
        assertMarkedChildStaysRemoved(A, B);
    }

    @Test
    void restoredChildOfAnExpiredSenderMatchesByTheTimeOfItsOriginal() {
        runChildOfExpiredSender(SECOND_FORGER, B, A);
        resubmitRepair(removeRetainedRequests(SECOND_FORGER, 0));
        assertValue(B, 1);

        removeRetainedRequests(SENDER, 20_000);

        assertAbsent(B);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredChildOfAnExpiredSenderIsSelectedByItsId(boolean isIncluded) {
        runChildOfExpiredSender(SECOND_FORGER, B, A);
        long[] ids = {
            scenario.listDurableRecords(B, StreamRecord.SendCompleted.class)
                    .getFirst()
                    .childId()
        };
        resubmitRepair(removeRetainedRequests(SECOND_FORGER, 0));
        assertValue(B, 1);

        removeRequests(now -> new Selector(null, 0, now, isIncluded ? new long[0] : ids, null)
                .withInclusion(isIncluded ? new Inclusion(ids, List.of(), now) : null));

        assertAbsent(B);
    }

    @Test
    void refusesTheIdOfARestoredChildThatHasExpired() {
        runChildOfExpiredSender(SECOND_FORGER, B, A);
        long[] ids = {
            scenario.listDurableRecords(B, StreamRecord.SendCompleted.class)
                    .getFirst()
                    .childId()
        };
        resubmitRepair(removeRetainedRequests(SECOND_FORGER, 0));
        scenario.runFor(2 * RETENTION_MILLIS);

        scenario.getSimulation()
                .getAdministrator()
                .createRepair(now -> new Selector(null, 0, now, ids, null), true, _ -> {});

        assertThat(waitForRefusal()).contains(Ids.formatRequestId(ids[0]), "past retention");
        assertValue(B, 1);
    }

    @Test
    void childThatIsReleasedWithinTheRetentionRunsAfterIt() {
        runTainted(A, add(-100), sendChild(B, 2 * RETENTION_MILLIS, add(100)));
        scenario.runFor(8_000);
        removeAndResubmit(FORGER);
        releaseAndRunFor(RETENTION_MILLIS + 5_000);
        scenario.runCommand(USER, B, set(7));

        scenario.runFor(RETENTION_MILLIS);

        assertValue(A, -100);
        assertValue(B, 107);
    }

    @Test
    void restoresAChildThatRanShortlyBeforeItsSenderExpires() {
        runTainted(A, add(-100), sendChild(B, 20_000, add(100)));
        scenario.runFor(22_000);
        removeAndResubmit(FORGER);
        scenario.runFor(15_000);

        scenario.runCommand(USER, B, add(7));
        scenario.runFor(10_000);

        assertValue(A, -100);
        assertValue(B, 107);
    }

    @Test
    void refusesAResubmitOfExpiredRequests() {
        runTainted(B, add(1));
        long repairId = removeRequests(FORGER);
        scenario.runFor(RETENTION_MILLIS + 5_000);

        startResubmit(repairId);

        assertThat(waitForRefusal()).contains("retention");
        assertAbsent(B);
    }

    private void resubmitChildAfterRemovalOf(String principal) {
        runChildOfExpiredSender(SECOND_FORGER, B, A);
        long repairId = removeRetainedRequests(SECOND_FORGER, 0);
        removeRetainedRequests(principal, 0);
        resubmitRepair(repairId);
    }

    /** Only the log group of {@code rootKey} marks the child. That of {@code rateKey} finds it as a reader. */
    private void assertMarkedChildStaysRemoved(ServiceKey rootKey, ServiceKey rateKey) {
        runChildOfExpiredSender(SENDER, rootKey, rateKey);
        resubmitRepair(removeRetainedRequests(SENDER, 0));
        assertAbsent(rootKey);
    }

    private String waitForRefusal() {
        scenario.waitUntil(
                "the last repair is cancelled",
                () -> getState().getRepairs().getLast().state() instanceof Repair.Cancelled);
        return getState().getRepairs().getLast().state().toString();
    }

    private void runChildOfExpiredSender(String ratePrincipal, ServiceKey rootKey, ServiceKey rateKey) {
        scenario.runCommand(
                SENDER, rootKey, sendChild(rootKey, 45_000, callKey(rateKey, new Instruction.Get("limit")), set(1)));
        scenario.runFor(43_000);
        forgeLimit(ratePrincipal, rateKey);
        scenario.runFor(4_000);
        assertValue(rootKey, 1);
    }

    /** The selector has a default start, and ends {@code endOffsetMillis} before the repair. */
    private long removeRetainedRequests(String principal, long endOffsetMillis) {
        // The oracle does not model that such a selector marks the child of an expired sender.
        checksPromises &= !principal.equals(SENDER);
        return removeRequests(now -> {
            long fromMillis = now - RETENTION_MILLIS + 1_000;
            return new Selector(principal, fromMillis, now - endOffsetMillis, null, null, null, null, fromMillis);
        });
    }
}
