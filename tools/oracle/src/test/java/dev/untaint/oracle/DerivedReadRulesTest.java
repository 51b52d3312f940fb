package dev.untaint.oracle;

import static dev.untaint.oracle.ClosureRulesTest.assertSecondIsClean;
import static dev.untaint.oracle.ClosureRulesTest.assertSecondIsTainted;
import static dev.untaint.oracle.ClosureRulesTest.forge;
import static dev.untaint.oracle.Evidence.keepMaximum;
import static dev.untaint.oracle.Evidence.set;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Plants errors in the reported closure. Request 1 is forged, and request 2 has a derived read. */
class DerivedReadRulesTest {
    private static final String EXPORT = """
            {"type": "step", "service": "bank", "shard": 0, "position": 1, "key": "k", "request_id": "%s",
             "principal": "forger", "ops": [{"op": "set", "field": "a", "value": 11}]}
            {"type": "step", "service": "bank", "shard": 0, "position": 2, "key": "k", "request_id": "%s",
             "principal": "user", "ops": [{"op": "get", "field": "a", "version": 1, "derived": true, "updates": [
              {"operation": null, "argument": 1, "checks": []}, {"operation": "max", "argument": 5, %s}]}]}
            {"type": "activation", "service": "bank", "shard": 0, "position": 3, "epoch": 1}
            """;

    private static Op createRead(Op.DiscardedUpdate... updates) {
        return new Op.DerivedRead("a", Op.Get.UNKNOWN_VERSION, List.of(updates));
    }

    private static Op readMaximum(long argument, long result) {
        return createRead(new Op.DiscardedUpdate("keep_maximum", Value.of(argument), List.of(), Value.of(result)));
    }

    private static Op checkSum(long delta, Op.AtLeast... checks) {
        return createRead(
                new Op.DiscardedUpdate("keep_maximum", Value.of(0), List.of(), null),
                new Op.DiscardedUpdate(null, Value.of(delta), List.of(checks), null));
    }

    private static Set<Check> verifyExport(String reads, OperationEvaluator evaluator, long... members) {
        return verifyLines(EXPORT.formatted(RequestIds.format(1), RequestIds.format(2), reads), evaluator, members);
    }

    private static Set<Check> verifyLines(String export, OperationEvaluator evaluator, long... members) {
        Selector selector = Selector.ofPrincipal("forger", Long.MIN_VALUE, Long.MAX_VALUE);
        var oracle = new Oracle(List.of(new Repair(selector, members, new long[] {1})), evaluator);
        oracle.readHistory(new ByteArrayInputStream(export.getBytes(StandardCharsets.UTF_8)));
        return Evidence.findFailedChecks(oracle.replay());
    }

    @Test
    void rejectsKeptRequestWhoseReadDiffers() {
        assertSecondIsTainted(() -> forge(set("a", 99)).addStep(2, "k", readMaximum(50, 99)));
        assertSecondIsTainted(() -> forge(set("a", 11)).addStep(2, "k", checkSum(5, new Op.AtLeast("a", 16, true))));
        assertSecondIsTainted(() -> forge(set("a", 9)).addStep(2, "k", checkSum(5, new Op.AtLeast("a", 15, false))));
        assertSecondIsTainted(() -> forge(set("a", 0)).addStep(2, "k", checkSum(Long.MAX_VALUE)));
    }

    @Test
    void rejectsUndoneRequestWhoseReadIsEqual() {
        assertSecondIsClean(() -> forge(set("a", 10)).addStep(2, "k", readMaximum(0, 10)));
        assertSecondIsClean(() -> forge(set("a", 11)).addStep(2, "k", readMaximum(50, 50)));
        assertSecondIsClean(() -> forge(set("a", 11)).addStep(2, "k", checkSum(5, new Op.AtLeast("a", 15, true))));
        assertSecondIsClean(() -> forge(new Op.Add("a", 7)).addStep(2, "k", checkSum(5)));
    }

    @Test
    void derivedReadReplacesOnlyALaterGetAllOfItsStepAndField() {
        Op getAll = new Op.GetAll();
        assertSecondIsClean(() -> forge(set("a", 11)).addStep(2, "k", readMaximum(50, 50), getAll, getAll));
        assertSecondIsClean(() -> forge(keepMaximum("a", 30, 30)).addStep(2, "k", createRead(), getAll));
        assertSecondIsTainted(() -> forge(set("a", 99)).addStep(2, "k", readMaximum(50, 99), getAll));
        assertSecondIsTainted(() -> forge(set("a", 11)).addStep(2, "k", getAll, readMaximum(50, 50)));
        assertSecondIsTainted(() -> forge(set("other", 1)).addStep(2, "k", createRead(), getAll));
        assertSecondIsTainted(
                () -> forge(set("a", 11)).addStep(2, "k", createRead()).addStep(2, "k", getAll));
    }

    @Test
    void evaluatesSurvivingOperationBeforeTheRead() {
        assertSecondIsClean(() ->
                forge(set("a", 30)).addStep(3, "k", keepMaximum("a", 20, 30)).addStep(2, "k", readMaximum(50, 50)));
        assertSecondIsTainted(() ->
                forge(set("a", 30)).addStep(3, "k", keepMaximum("a", 20, 30)).addStep(2, "k", readMaximum(25, 30)));
    }

    @Test
    void readAfterLostOperationIsTaintedUntilOverwrite() {
        assertSecondIsTainted(() -> forge(keepMaximum("a", 30, 30)).addStep(2, "k", readMaximum(50, 50)));
        assertSecondIsClean(() -> forge(keepMaximum("a", 30, 30))
                .addStep(3, "k", set("a", 1))
                .addForgedStep(1, "k", set("a", 2))
                .addStep(2, "k", readMaximum(50, 50)));
    }

    @Test
    void cancellingWritesJustifyRemovalOnlyIfASubsetChangesTheRead() {
        Evidence history = forge(new Op.Add("a", 5))
                .addForgedStep(1, "k", new Op.Add("a", -5))
                .addStep(2, "k", readMaximum(14, 14));
        assertThat(history.addRepair(1, 2).findFailedChecks()).isEmpty();
        assertSecondIsClean(() -> forge(new Op.Add("a", 5))
                .addForgedStep(1, "k", new Op.Add("a", -5))
                .addStep(2, "k", readMaximum(15, 15)));
    }

    @Test
    void rejectsReadThatContradictsTheHistoryOrLacksAnEvaluator() {
        Evidence history = new Evidence().addStep(2, "k", readMaximum(50, 51));
        assertThat(history.findFailedChecks()).containsExactly(Check.HISTORY);
        assertThat(verifyExport("\"checks\": []", OperationEvaluator.NONE, 1, 2))
                .containsExactly(Check.HISTORY);
    }

    @Test
    void decidesReadsOfJsonExport() {
        String equal = "\"checks\": [{\"value\": 5, \"result\": true}]";
        assertThat(verifyExport(equal, Evidence.KEEP_MAXIMUM, 1)).isEmpty();
        assertThat(verifyExport(equal, Evidence.KEEP_MAXIMUM, 1, 2)).containsExactly(Check.JUSTIFIED);
        for (String different : List.of(equal.replace('5', '6'), equal + ", \"read_value\": 12")) {
            assertThat(verifyExport(different, Evidence.KEEP_MAXIMUM, 1, 2)).isEmpty();
            assertThat(verifyExport(different, Evidence.KEEP_MAXIMUM, 1))
                    .containsExactly(Check.CLOSED_UNDER_OBSERVATION);
        }
    }

    @Test
    void decidesImplicitBoundsOfJsonExport() {
        String export = """
                {"type": "step", "service": "bank", "shard": 0, "position": 1, "key": "k", "request_id": "%s",
                 "principal": "forger", "ops": [{"op": "set", "field": "a", "value": 11}]}
                {"type": "step", "service": "bank", "shard": 0, "position": 2, "key": "k", "request_id": "%s",
                 "ops": [], "implicit_ops": [{"op": "at_least", "field": "a", "value": 11, "result": true}]}
                {"type": "activation", "service": "bank", "shard": 0, "position": 3, "epoch": 1}
                """.formatted(RequestIds.format(1), RequestIds.format(2));

        assertThat(verifyLines(export, OperationEvaluator.NONE, 1, 2)).isEmpty();
        assertThat(verifyLines(export, OperationEvaluator.NONE, 1)).containsExactly(Check.CLOSED_UNDER_OBSERVATION);
    }

    @Test
    void operationThatThrowsOnTheCleanValueTaints() {
        OperationEvaluator evaluator = (_, _, current, _) -> {
            if (current.equals(Value.of(1))) {
                throw new IllegalArgumentException("current must not be 1");
            }
            return current;
        };
        assertThat(verifyExport("\"checks\": []", evaluator, 1, 2)).isEmpty();
        assertThat(verifyExport("\"checks\": []", evaluator, 1)).containsExactly(Check.CLOSED_UNDER_OBSERVATION);
    }
}
