package dev.untaint.oracle;

import static dev.untaint.oracle.Evidence.get;
import static dev.untaint.oracle.Evidence.keepMaximum;
import static dev.untaint.oracle.Evidence.set;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Plants errors in the reported closure. Request 1 is forged, and request 2 is the one in question. */
class ClosureRulesTest {
    static void assertSecondIsTainted(Supplier<Evidence> history) {
        assertThat(history.get().addRepair(1, 2).findFailedChecks()).isEmpty();
        assertThat(history.get().addRepair(1).findFailedChecks()).containsExactly(Check.CLOSED_UNDER_OBSERVATION);
    }

    static void assertSecondIsClean(Supplier<Evidence> history) {
        assertThat(history.get().addRepair(1).findFailedChecks()).isEmpty();
        assertThat(history.get().addRepair(1, 2).findFailedChecks()).containsExactly(Check.JUSTIFIED);
    }

    static Evidence forge(Op op) {
        return new Evidence().addStep(9, "k", set("a", 10)).addForgedStep(1, "k", op);
    }

    @Test
    void readerOfForgedValueIsTainted() {
        assertSecondIsTainted(() -> forge(set("a", 99)).addStep(2, "k", get("a")));
        assertSecondIsTainted(() -> forge(new Op.Set("a", Value.ABSENT)).addStep(2, "k", get("a")));
        assertSecondIsTainted(() -> forge(set("created", 1)).addStep(2, "k", new Op.GetAll()));
    }

    @Test
    void sharedKeyCounterOrUnchangedValueIsNoReason() {
        assertSecondIsClean(() -> forge(set("a", 99)).addStep(2, "k", get("b")));
        assertSecondIsClean(() -> forge(new Op.Add("a", 5)).addStep(2, "k", new Op.Add("a", 1)));
        assertSecondIsClean(() -> forge(set("a", 10)).addStep(2, "k", get("a"), new Op.GetAll()));
        assertSecondIsClean(
                () -> forge(set("a", 99)).addStep(3, "k", set("a", 7)).addStep(2, "k", get("a")));
        assertSecondIsClean(() -> forge(set("a", 99)).addStep(2, "k", set("a", 7), get("a")));
    }

    @Test
    void thresholdTaintsOnlyIfItsResultChanges() {
        assertSecondIsTainted(() -> forge(set("a", 99)).addStep(2, "k", new Op.AtLeast("a", 11, true)));
        assertSecondIsTainted(() -> forge(set("a", 0)).addStep(2, "k", new Op.AtLeast("a", 10, false)));
        assertSecondIsClean(() -> forge(set("a", 99)).addStep(2, "k", new Op.AtLeast("a", 10, true)));
        assertSecondIsClean(() -> forge(set("a", 0)).addStep(2, "k", new Op.AtLeast("a", 11, false)));
    }

    @Test
    void addThatNoLongerAppliesIsTainted() {
        assertSecondIsTainted(() -> forge(set("a", 0)).addStep(2, "k", new Op.Add("a", Long.MAX_VALUE)));
        assertSecondIsTainted(() -> new Evidence()
                .addStep(9, "k", new Op.Set("a", Value.of("text")))
                .addForgedStep(1, "k", set("a", 0))
                .addStep(2, "k", new Op.Add("a", 1)));
    }

    @Test
    void observationAfterLostOperationIsTaintedUntilOverwrite() {
        assertSecondIsTainted(() -> forge(keepMaximum("a", 3, 10)).addStep(2, "k", get("a")));
        assertSecondIsTainted(() ->
                forge(set("a", 99)).addStep(3, "k", keepMaximum("a", 50, 99)).addStep(2, "k", get("a")));
        assertSecondIsClean(() -> forge(keepMaximum("a", 30, 30)).addStep(2, "k", keepMaximum("a", 20, 30)));
        assertSecondIsClean(() ->
                forge(keepMaximum("a", 30, 30)).addStep(3, "k", set("a", 1)).addStep(2, "k", get("a")));
    }

    @Test
    void readerOfAnEqualResultOfASurvivingOperationIsNoMember() {
        Evidence history =
                forge(set("a", 11)).addStep(3, "k", keepMaximum("a", 50, 50)).addStep(2, "k", get("a"));
        assertThat(history.addRepair(1).findFailedChecks()).isEmpty();
    }

    @Test
    void readerOfCancellingWritesMayOrMayNotJoin() {
        Supplier<Evidence> history = () -> forge(new Op.Add("a", 5))
                .addForgedStep(1, "k", new Op.Add("a", -5))
                .addStep(2, "k", get("a"));
        assertThat(history.get().addRepair(1).findFailedChecks()).isEmpty();
        assertThat(history.get().addRepair(1, 2).findFailedChecks()).isEmpty();
    }

    @Test
    void membersCannotJustifyEachOtherInCycle() {
        Evidence evidence = forge(set("a", 99))
                .addStep(2, "x", set("b", 1))
                .addStep(3, "y", set("c", 1))
                .addStep(2, "y", get("c"))
                .addStep(3, "x", get("b"));
        assertThat(evidence.addRepair(1, 2, 3).findFailedChecks()).containsExactly(Check.JUSTIFIED);
    }

    @Test
    void laterStepTaintsEarlierWriteOfItsRequest() {
        Evidence evidence = new Evidence()
                .addStep(2, "x", set("b", 1))
                .addStep(3, "x", get("b"), new Op.Send(4))
                .addForgedStep(1, "k", set("a", 1))
                .addStep(2, "k", get("a"))
                .addRepair(1, 2, 3, 4);
        assertThat(evidence.findFailedChecks()).isEmpty();
        assertThat(evidence.replay().finish().repairs()).containsExactly(new Verdict.RepairStatistics(4, 4, 2, 4));
    }

    @Test
    void omittedOrWronglyMarkedRequestFailsRuleOne() {
        assertThat(forge(set("a", 1))
                        .addForgedStep(2, "x", get("b"))
                        .addRepair(1)
                        .findFailedChecks())
                .containsExactly(Check.MARKED);
        assertThat(forge(set("a", 1)).addStep(2, "k", get("a")).addRepair(2, 1).findFailedChecks())
                .containsExactly(Check.MARKED);
    }

    @Test
    void omittedChildFailsRuleTwoEvenIfUndelivered() {
        assertThat(forge(new Op.Send(2)).addRepair(1).findFailedChecks()).containsExactly(Check.CLOSED_UNDER_SEND);
        assertThat(forge(new Op.Send(2)).addRepair(1, 2).findFailedChecks()).isEmpty();
    }

    @Test
    void taintDoesNotFlowFromChildToSender() {
        assertSecondIsClean(() -> new Evidence().addStep(2, "x", new Op.Send(1)).addForgedStep(1, "k", set("a", 1)));
    }

    @Test
    void laterRepairStartsFromEarlierOne() {
        Supplier<Evidence> history = () -> new Evidence()
                .addStep(5, "forger-2", "k", set("a", 20))
                .addForgedStep(1, "k", set("a", 99))
                .addStep(2, "k", get("a"))
                .addRepair(1, 2)
                .addStep(6, "k", new Op.AtLeast("a", 20, true), new Op.AtLeast("a", 21, false));
        assertThat(history.get().addRepair(5, 6).findFailedChecks()).isEmpty();
        assertThat(history.get().addRepair(5).findFailedChecks()).containsExactly(Check.CLOSED_UNDER_OBSERVATION);
        assertThat(history.get().addRepair(5, 6, 2).findFailedChecks()).containsExactly(Check.JUSTIFIED);
    }

    @Test
    void operationOnValueThatEarlierRepairChangedDoesNotTaintReader() {
        Supplier<Evidence> history = () -> forge(set("a", 99))
                .addStep(5, "forger-2", "k", new Op.Add("a", 0))
                .addStep(3, "k", keepMaximum("a", 20, 99))
                .addRepair(1)
                .addStep(6, "k", get("a"));
        assertThat(history.get().addRepair(5).findFailedChecks()).isEmpty();
        assertThat(history.get().addRepair(5, 6).findFailedChecks()).containsExactly(Check.JUSTIFIED);
    }

    @Test
    void emptyClosureIsVerified() {
        Verdict verdict =
                new Evidence().addStep(1, "k", set("a", 1)).addRepair().replay().finish();
        assertThat(verdict.isVerified()).isTrue();
    }

    @Test
    void keyLevelTrackingSuspectsEveryLaterAccessor() {
        Verification verification = forge(set("a", 99))
                .addStep(2, "k", get("b"), new Op.Send(3))
                .addStep(4, "x", get("c"))
                .addStep(3, "x", set("c", 1))
                .addStep(5, "x", new Op.Add("d", 1))
                .addRepair(1)
                .addStep(6, "k", get("a"))
                .replay();
        assertThat(verification.countKeyLevelSuspects(1)).isEqualTo(4);
    }
}
