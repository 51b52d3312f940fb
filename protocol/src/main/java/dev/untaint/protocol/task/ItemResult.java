package dev.untaint.protocol.task;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.Tag;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem.OperationCall;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.OriginalOutline;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.model.step.OutputDigests;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response to a {@link TaskItem}. */
public sealed interface ItemResult {
    Codec<ItemResult> CODEC = Codecs.get(ItemResult.class);

    /** The task's result has no capacity for this item, which must be requested again. */
    @Tag(0)
    record Skipped() implements ItemResult {}

    @Tag(1)
    record HandlerChecked(boolean resubmittable) implements ItemResult {}

    /**
     * Each operation's result, up to the first that has failed or that exceeds the size of a result.
     *
     * @param error why the last of {@code results} has failed, or empty
     * @param needsOtherVersion that failure is one of the deployed version, and not of the operation on its value
     */
    @Tag(2)
    record WritesEvaluated(List<OperationResult> results, String error, boolean needsOtherVersion)
            implements ItemResult {}

    /** One evaluation of an operation. */
    record OperationResult(OperationCall call, Value before, Value after) {}

    /**
     * The call's request cannot run again, whatever it sees.
     *
     * @param version of the service that ran the original, or empty if that is not known
     */
    @Tag(3)
    record NotReplayable(StopReason reason, String version) implements ItemResult {
        public NotReplayable(StopReason reason) {
            this(reason, "");
        }
    }

    /** The item must be requested again, with the recorded values of {@code reads}. */
    @Tag(5)
    record ValuesNeeded(List<TaskItem.FurtherRead> reads) implements ItemResult {}

    /** The item must be requested again, with a prediction for {@code read} of its rerun. */
    @Tag(30)
    record PredictionNeeded(TaskItem.FurtherRead read) implements ItemResult {}

    /**
     * The handler has repeated its original, if it has one.
     *
     * @param execution present if a rerun was requested
     * @param codeUse null if {@code execution} has its original's code, and is valid at any timestamp
     */
    @Tag(4)
    record CallRun(
            OriginalOutline outline,
            @Nullable CallExecution execution,
            @Nullable CodeUse codeUse) implements ItemResult {}

    /**
     * A step, or an item's first operation, has run out of memory, which other code in the process may have caused.
     *
     * @param run the rerun that stops at that step, or null if the call cannot run again
     */
    @Tag(6)
    record OutOfMemory(@Nullable CallRun run) implements ItemResult {
        /** Only code that runs out of memory in this many consecutive tasks counts as the cause. */
        public static final int MAX_ATTEMPTS = 4;

        /** Returns the result that counts if no further attempt is made. */
        public ItemResult toStop() {
            return run != null ? run : new NotReplayable(StopReason.LIMIT_EXCEEDED);
        }
    }

    /**
     * Returns a hash other than 0. A failure's message may hold what is not recorded, so it does not count, unless it
     * is a retired service's refusal. See {@link OutputDigests}.
     */
    static long digestOutput(RecordedOutput output) {
        boolean hasBody = output.outcome() == Outcome.OK || DeploymentHistory.isRefusal(output);
        return OutputDigests.computeDigest(output.outcome().ordinal(), hasBody ? output.body() : new byte[0]);
    }
}
