package dev.untaint.model.step;

import dev.untaint.model.record.Outcome;
import java.nio.charset.StandardCharsets;

/** The result of a call. {@code body} is the output, or the UTF-8 message of a failure. */
public record CallOutput(Outcome outcome, byte[] body) {
    public static CallOutput createFailure(Outcome outcome, String message) {
        return new CallOutput(outcome, message.getBytes(StandardCharsets.UTF_8));
    }

    public String getMessage() {
        return new String(body, StandardCharsets.UTF_8);
    }
}
