package dev.untaint.model.record;

/** How a call has ended. {@code body} is the output, or the UTF-8 message of a failure. */
public record RecordedOutput(Outcome outcome, byte[] body) {}
