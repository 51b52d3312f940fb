package dev.untaint.analysis.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reruns of requests that were recorded by an earlier release, or under other limits. */
class EarlierRecordsTest extends ReplayEngineTestBase {
    /** Release 0.3.0 has recorded a deferred emit in a step of its own, and not among the handler's ops. */
    @Test
    @ExpectedFailure(message = "the removal of the request.*WITHHELD_EMIT")
    void rerunsARequestWhoseEmitAnEarlierReleaseHasDeferred() {
        var emit = new Op.Emit(cluster.createId(), "mail", new byte[0], 0);
        define("pay", ReplayEngineTestBase::addRate);
        cluster.recordFilter = step -> ReplayEngineTest.replacePairedEmits(
                step, List.of(new StepDetails.PairedEmit(0, emit.effectId(), true, false, null)));
        long id = run("ada", "pay");
        cluster.appendShardStep(
                new RequestInfo(id, Ids.NONE, "ada", TraceId.NONE), StreamRecord.EmitsDeferred.EMIT_PATH, emit);
        define("pay", step -> {
            step.emit(emit.type(), emit.payload(), 0);
            return addRate(step);
        });

        assertThat(replay().findRemoval(id)).as("the removal of the request").isNull();
        assertThat(getValue("balance")).isEqualTo(new Value.Int(80));
    }

    /** Only the corrected path writes the document, which the limit of its time allows. */
    @Test
    @ExpectedFailure(message = "whether the rerun has stored the document")
    void rerunHasTheLimitsOfItsOriginal() {
        Limits defaults = Limits.DEFAULTS;
        Value document = new Value.Bytes(new byte[defaults.maxValueBytes() + 1]);
        cluster.limits = defaults.withStateLimits(
                defaults.maxFieldsPerKey(),
                2 * defaults.maxValueBytes(),
                defaults.maxScanBytes(),
                defaults.maxStepBytes());
        define("archive", step -> {
            step.put("archived", document);
            return DONE;
        });
        define("storeIfRateIsRight", step -> {
            if (getNumber(step, "rate") == 80) {
                step.put("document", document);
            }
            return DONE;
        });
        run("ada", "archive");
        long id = run("ada", "storeIfRateIsRight");
        assertThat(getValue("archived")).isEqualTo(document);

        assertThat(replay().findRemoval(id)).isNull();

        assertThat(getValue("document").equals(document))
                .as("whether the rerun has stored the document")
                .isTrue();
    }
}
