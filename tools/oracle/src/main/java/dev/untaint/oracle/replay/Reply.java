package dev.untaint.oracle.replay;

import dev.untaint.oracle.Value;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** How a call has ended. {@code body} is the output or the message of a failure, and null if no record has it. */
public record Reply(Status status, Value.@Nullable Bytes body) implements StepEnd {
    public enum Status {
        OK,
        INVALID_REQUEST,
        HANDLER_FAILED,
        /** A timeout, a crash or an overload. */
        INTERRUPTED
    }

    public static Reply ofFailure(Status status, String message) {
        return new Reply(status, new Value.Bytes(message.getBytes(StandardCharsets.UTF_8)));
    }

    /** The oracle does not compute the size of a record, so it trusts such a failure. */
    boolean exceedsStepSize() {
        return status == Status.INVALID_REQUEST && String.valueOf(body).contains("max_step_bytes");
    }

    /** An unknown body matches any. */
    boolean matches(Reply other) {
        return status == other.status && (body == null || other.body == null || body.equals(other.body));
    }
}
