package dev.untaint.api;

import java.util.Locale;

/** Why a call failed. */
public enum ErrorCode {
    /** The input is malformed or past a limit. */
    INVALID_REQUEST(400),
    /** An administrator has contained the principal; nothing ran. */
    PRINCIPAL_CONTAINED(403),
    /** A repair removed the request while it ran. */
    REQUEST_UNDONE(409),
    /** The handler threw an exception. */
    HANDLER_FAILED(422),
    /** The request was not admitted; nothing ran. */
    OVERLOADED(429),
    /** A node did not respond in time. The call has written, sent and emitted nothing, so a retry is safe. */
    UNAVAILABLE(503),
    /** A node did not respond in time. Some or all of the call's steps may have committed, or may yet commit. */
    OUTCOME_UNKNOWN(500);

    private final int httpStatus;

    ErrorCode(int httpStatus) {
        this.httpStatus = httpStatus;
    }

    /** Returns the status of the HTTP response. */
    public int httpStatus() {
        return httpStatus;
    }

    /** Returns the {@code error} member of the HTTP response body. */
    public String wireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
