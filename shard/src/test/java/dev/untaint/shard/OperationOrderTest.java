package dev.untaint.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.Operations;
import dev.untaint.model.step.RecordedStep;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A record says in which order its operation has read sets and maps. */
class OperationOrderTest extends ShardFixture {
    private static final Value THREE = new Value.Int(3);

    @Test
    void recordsThatAnOperationUsesTheStoredOrder() {
        service.define("raise", step -> {
            step.apply("n", "max", THREE);
            return FakeService.DONE;
        });

        submit("k", "raise");

        assertThat(getSteps().getLast().ops())
                .containsExactly(new Op.Apply("n", Value.ABSENT, "max", THREE, THREE, true));
    }

    @Test
    void repeatedStepGetsTheRecordedResultOnlyOfAnEarlierReleasesOperation() {
        Value recordedResult = new Value.Int(7);
        List<Op> ops = List.of(
                new Op.Apply("n", Value.ABSENT, "max", THREE, recordedResult, false),
                new Op.Apply("m", Value.ABSENT, "max", THREE, recordedResult, true));
        var recorded = new RecordedStep(
                new StreamRecord.Step(createRemoteRequest(false), "", "k", "raise", 0, 0, ops, null, 0, null));
        Operations operations = recorded.withEarlierResults(service);

        assertThat(operations.applyOperation("max", Value.ABSENT, THREE)).isEqualTo(recordedResult);
        assertThat(operations.applyOperation("max", Value.ABSENT, THREE)).isEqualTo(THREE);
        assertThat(recorded.findMismatch(
                        List.of(new Op.Apply("n", Value.ABSENT, "max", THREE, recordedResult, true), ops.getLast())))
                .isEqualTo(-1);
    }
}
