package dev.untaint.protocol.task;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.Tag;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem.OperationCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One part of a task. A task is a list of encoded items, and its result has an encoded {@link ItemResult} for each. */
public sealed interface TaskItem {
    Codec<TaskItem> CODEC = Codecs.get(TaskItem.class);

    /** The encoding of a task, and of its result. */
    Codec<List<byte[]>> LIST_CODEC = Codecs.createListCodec(Codecs.get(byte[].class));

    /** For one encoded item, and for one encoded result. */
    int MAX_BYTES = 12 << 20;

    /** Asks whether requests of a handler may run again. */
    @Tag(0)
    record CheckHandler(String handler) implements TaskItem {}

    /** Applies {@code writes} to {@code value}. */
    @Tag(1)
    record EvaluateWrites(Value value, List<Write> writes) implements TaskItem {}

    /** An operation or an add. If {@code call} is null, a put of {@code value}. */
    record Write(@Nullable OperationCall call, Value value) {}

    /**
     * Checks that the handler repeats {@code original}, and then runs it on what the engine predicts.
     *
     * @param queryExpected the caller expects a query handler
     * @param original null for a call that has none
     * @param rerun null if the original is only to be checked
     */
    @Tag(2)
    record RunCall(
            RequestInfo request,
            String path,
            String service,
            String key,
            String handler,
            boolean queryExpected,
            @Nullable RecordedCall original,
            @Nullable Predictions rerun)
            implements TaskItem {}

    /**
     * A complete original. A callee without a record has one empty step, and no {@code outcome}.
     *
     * @param output that of its record, or else the reply that its caller has recorded, if that may have a hash order
     * @param replyDigest the {@link ItemResult#digestOutput} of the reply that its caller has recorded, or 0
     * @param randomSeed 0 if no record has it
     * @param furtherReads those whose values the steps have, although the records have no such read
     */
    record RecordedCall(
            byte[] input,
            List<OriginalStep> steps,
            @Nullable Outcome outcome,
            byte @Nullable [] output,
            long replyDigest,
            long randomSeed,
            List<FurtherRead> furtherReads) {
        public boolean matchesReply(RecordedOutput reply) {
            return replyDigest == 0 || replyDigest == ItemResult.digestOutput(reply);
        }
    }

    /** A read for which an executor has had no value. {@code field} is null for a get_all. */
    record FurtherRead(int stepIndex, @Nullable String field) {}

    /**
     * A step of an original.
     *
     * @param observedFields values with which the step's reads have their recorded results
     * @param endDigest see {@link dev.untaint.model.record.Suspension#digest}
     * @param timeMillis that of the call's previous record or of its start, if the step has no record
     * @param timestamp 0 if the step has no record
     * @param omittedEmits those with which a resubmission of release 0.2.0 has repeated effects, and which the ops lack
     */
    record OriginalStep(
            List<RecordedOutput> replies,
            List<Op> ops,
            List<ResumePoint.ObservedField> observedFields,
            int endDigest,
            long timeMillis,
            long timestamp,
            List<StepDetails.PairedEmit> omittedEmits) {}

    /**
     * What the engine expects a call to see. It validates the result, so a wrong or missing prediction costs only time.
     *
     * @param input null if it is the original's
     * @param timestamps of the steps that the call has so far
     * @param sleepFloors of those steps; see {@link dev.untaint.model.replay.RerunClock}
     * @param values in the order of their steps
     * @param scannedSteps the sorted indexes of the steps in which a field without one of {@code values} is absent
     * @param baseOps the sends and emits of the call's last replay, whose bytes an equal one keeps
     * @param baseOutput the output of that replay if it may have a hash order, which an equal output keeps
     */
    record Predictions(
            byte @Nullable [] input,
            long startTimestamp,
            long[] timestamps,
            long[] sleepFloors,
            List<PredictedValue> values,
            long[] scannedSteps,
            List<PredictedReply> replies,
            List<Op> baseOps,
            byte @Nullable [] baseOutput) {
        public Predictions withoutBaseOutput() {
            return new Predictions(
                    input, startTimestamp, timestamps, sleepFloors, values, scannedSteps, replies, baseOps, null);
        }
    }

    /**
     * A field before and after the step that has {@code stepIndex} so far.
     *
     * @param after null if the executor must not correct {@code before} by the writes of its earlier steps
     */
    record PredictedValue(
            int stepIndex,
            String field,
            Value before,
            @Nullable Value after) {}

    /** A callee's last reply. {@code output} is null if it is the original's. */
    record PredictedReply(
            long calleeId,
            @Nullable RecordedOutput output,
            long endTimestamp,
            int callCount,
            @Nullable ReplyShift shift) {}
}
