package dev.untaint.runtime.handler;

import dev.untaint.api.ErrorCode;
import dev.untaint.model.record.Outcome;

/** Maps between the API's error codes and recorded outcomes, whose failures have the same names. */
public final class Outcomes {
    private Outcomes() {}

    /** Returns the code of a {@code failure}, which must not be {@link Outcome#OK}. */
    public static ErrorCode toErrorCode(Outcome failure) {
        return ErrorCode.valueOf(failure.name());
    }

    static Outcome toOutcome(ErrorCode code) {
        return Outcome.valueOf(code.name());
    }
}
