package dev.untaint.model.store;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The state of a resumable call after its last recorded step.
 *
 * @param epoch that of the step
 * @param output present once the call has ended
 */
public record StoredCall(
        String key,
        RequestInfo request,
        int epoch,
        CallOwner owner,
        @Nullable KeyedRun keyedRun,
        int recordCount,
        int callCount,
        boolean mayHaveOutputs,
        @Nullable RecordedOutput output) {
    public static final Codec<StoredCall> CODEC = Codecs.get(StoredCall.class);

    private static final RecordedOutput UNRECORDED_OUTPUT = new RecordedOutput(
            Outcome.OUTCOME_UNKNOWN,
            "the call has ended, but its output was too large to record".getBytes(StandardCharsets.UTF_8));

    /** {@code point} is that of {@code step}. */
    public static StoredCall create(StreamRecord.Step step, ResumePoint point) {
        StepDetails details = step.details();
        RecordedOutput output = null;
        if (details.callOutcome() != null) {
            output = details.output() == null
                    ? UNRECORDED_OUTPUT
                    : new RecordedOutput(details.callOutcome(), details.output());
        }
        return new StoredCall(
                step.key(),
                step.request(),
                step.epoch(),
                point.owner(),
                details.keyedRun(),
                point.recordIndex() + 1,
                point.callCount(),
                point.mayHaveOutputs(),
                output);
    }
}
