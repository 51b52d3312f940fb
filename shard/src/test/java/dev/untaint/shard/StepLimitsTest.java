package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.StepContext;
import dev.untaint.shard.stream.ShardOptions;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A failure observes the stored state that it depends on, and nothing else. */
class StepLimitsTest extends ShardFixture {
    private static final String WHOLE_KEY = "*";
    private static final int UNLIMITED = 1 << 20;

    @Test
    void fieldCountFailureObservesTheKey() {
        restartWithLimits(2, UNLIMITED, UNLIMITED, UNLIMITED);
        assertSuccess(step -> putFields(step, 2, 1));
        assertFailure(step -> step.add("balance", 10), "max_fields_per_key: 3 > 2", WHOLE_KEY);
    }

    @Test
    void valueSizeFailureObservesOnlyTheStoredInputOfAnOperation() {
        restartWithLimits(UNLIMITED, 10, UNLIMITED, UNLIMITED);
        assertSuccess(step -> putFields(step, 1, 10));
        assertFailure(step -> step.apply("f0", "append", createValue(1)), "max_value_bytes", "f0");
        assertFailure(step -> step.apply("f0", "append", createValue(11)), "max_value_bytes");
        assertFailure(step -> putFields(step, 1, 11), "max_value_bytes");
        assertFailure(
                step -> {
                    putFields(step, 1, 10);
                    step.apply("f0", "append", createValue(1));
                },
                "max_value_bytes");
    }

    @Test
    void operationThatThrowsObservesItsField() {
        assertSuccess(step -> step.add("n", 1));
        assertFailure(step -> step.apply("n", "append", createValue(1)), "operation append failed", "n");
    }

    @Test
    void recordSizeFailureObservesTheValuesBeforeItsWrites() {
        assertSuccess(step -> putFields(step, 3, 400));
        restartWithLimits(UNLIMITED, UNLIMITED, UNLIMITED, 1_000);
        assertFailure(step -> putFields(step, 5, 1), "max_step_bytes", "f0", "f1", "f2");
    }

    @Test
    void recordSizeCountsFieldNamesInUtf8() {
        restartWithLimits(UNLIMITED, UNLIMITED, UNLIMITED, 500);
        assertSuccess(step -> step.get("e".repeat(300)));
        assertFailure(step -> step.get("é".repeat(300)), "max_step_bytes");
    }

    @Test
    void scanSizeFailureObservesWhatWasScanned() {
        assertSuccess(step -> putFields(step, 3, 400));
        restartWithLimits(UNLIMITED, UNLIMITED, 700, UNLIMITED);
        assertFailure(StepContext::getAll, "max_scan_bytes", WHOLE_KEY);
        assertFailure(
                step -> IntStream.range(0, 3).forEach(index -> step.atLeast("f" + index, 1)),
                "max_scan_bytes",
                "f0",
                "f1");
    }

    @Test
    void keySizeFailureObservesOverwrittenFieldsToo() {
        assertSuccess(step -> putFields(step, 3, 400));
        restartWithLimits(3, UNLIMITED, 700, UNLIMITED);
        Consumer<StepContext> overwriteFields = step -> putFields(step, 3, 1);
        assertFailure(overwriteFields.andThen(StepContext::getAll), "max_scan_bytes", WHOLE_KEY);
        assertFailure(overwriteFields.andThen(step -> step.add("new", 1)), "max_fields_per_key", WHOLE_KEY);
    }

    @Test
    void stateBeyondItsLimitsCanChangeButNotGrow() {
        assertSuccess(step -> putFields(step, 200, 20));
        restartWithLimits(2, 10, UNLIMITED, UNLIMITED);
        assertSuccess(step -> step.apply("f0", "append", createValue(0)));
        assertFailure(step -> step.apply("f0", "append", createValue(1)), "max_value_bytes", "f0");
        assertSuccess(step -> {
            step.put("f0", Value.ABSENT);
            step.add("f0", 1);
        });
        for (int index = 199; index > 0; index--) {
            String field = "f" + index;
            assertFailure(step -> step.add("new", 1), "max_fields_per_key", WHOLE_KEY);
            assertSuccess(step -> step.put(field, Value.ABSENT));
        }
        assertSuccess(step -> step.add("new", 1));
    }

    @Test
    void messageOfAnOperationsExceptionIsNotInTheResponse() {
        assertSuccess(step -> step.add("n", 1));
        assertThat(getBody(runStep(step -> step.apply("n", "append", createValue(1)))))
                .isEqualTo("operation append failed: java.lang.ClassCastException");
    }

    @Test
    void recordSizeCountsTheKeysOfSendsInUtf8() {
        restartWithLimits(UNLIMITED, UNLIMITED, UNLIMITED, 500);
        assertSuccess(step -> step.send("remote", "e".repeat(300), "increment", NO_INPUT, 0));
        assertFailure(step -> step.send("remote", "é".repeat(300), "increment", NO_INPUT, 0), "max_step_bytes");
    }

    @Test
    void inputThatNoRecordCanHoldIsRefusedWhateverTheSettingIs() {
        Limits limits = new Limits(1, 1, Integer.MAX_VALUE, 1, 1, 1);
        assertThatThrownBy(() -> limits.checkInput("input", new byte[Limits.MAX_STEP_BYTES + 1]))
                .hasMessageContaining("max_step_bytes");
    }

    @Test
    void failedStepWhoseObservationsExceedARecordObservesTheKey() {
        List<String> fields = IntStream.range(0, 22_000)
                .mapToObj(index -> index + "f".repeat(995))
                .toList();
        Consumer<StepContext> scanAfterAdds = step -> {
            fields.forEach(field -> step.add(field, 1));
            step.getAll();
        };
        Consumer<StepContext> failStep = step -> step.apply(fields.getFirst(), "append", createValue(1));

        assertThat(getBody(runStep(scanAfterAdds.andThen(failStep)))).contains("operation append failed");
        assertThat(getSteps().getLast().ops().stream().limit(2)).containsExactly(new Op.GetAll());
    }

    private void restartWithLimits(int fieldsPerKey, int valueBytes, int scanBytes, int stepBytes) {
        options = new ShardOptions(
                Limits.DEFAULTS.withStateLimits(fieldsPerKey, valueBytes, scanBytes, stepBytes), true, 1 << 20, 10_000);
        crashAndRestart();
    }

    private void assertSuccess(Consumer<StepContext> body) {
        assertThat(getOutcome(runStep(body))).isEqualTo(Outcome.OK);
    }

    private void assertFailure(Consumer<StepContext> body, String expectedMessage, String... expectedObservations) {
        assertThat(getBody(runStep(body))).contains(expectedMessage);
        assertThat(getSteps().getLast().ops())
                .filteredOn(op -> !(op instanceof Op.AtLeast))
                .map(op -> op instanceof Op.GetAll ? WHOLE_KEY : ((Op.Get) op).field())
                .containsExactly(expectedObservations);
    }

    private PendingResponse runStep(Consumer<StepContext> body) {
        service.define("step", step -> {
            body.accept(step);
            return DONE;
        });
        return submit("k", "step");
    }

    private static void putFields(StepContext step, int fieldCount, int valueBytes) {
        IntStream.range(0, fieldCount).forEach(index -> step.put("f" + index, createValue(valueBytes)));
    }

    private static Value createValue(int byteCount) {
        return new Value.Bytes(new byte[byteCount]);
    }
}
