package dev.untaint.model.record;

import java.util.List;

/**
 * What a call has waited for between two of its steps.
 *
 * @param digest of the targets and inputs of the calls, or of the duration of the sleep
 * @param replies one for each call, in order; none for a sleep; the next event of an exchange over HTTP
 */
public record Suspension(Kind kind, int digest, List<RecordedOutput> replies) {
    /** The ordinals are part of the format. */
    public enum Kind {
        CALLS,
        SLEEP,
        EXTERNAL
    }
}
