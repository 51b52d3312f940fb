package dev.untaint.model.replay;

import dev.untaint.model.record.RecordedOutput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run of a handler in a replay.
 *
 * @param input null if it is the original's
 * @param output null if the last step stops, or waits for a reply that was not known
 * @param stopReason present if the last step stops the call, and is not committed
 */
public record CallExecution(
        byte @Nullable [] input,
        List<ExecutedStep> steps,
        @Nullable RecordedOutput output,
        @Nullable StopReason stopReason) {}
