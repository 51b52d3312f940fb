package dev.untaint.server.admin.format;

import io.javalin.http.HttpStatus;

/** Ends a call with an error response. */
public final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final HttpStatus status;
    private final String code;

    public ApiException(HttpStatus status, String code, String message) {
        super(message, null, false, false);
        this.status = status;
        this.code = code;
    }

    public static ApiException createInvalid(String message) {
        return new ApiException(HttpStatus.BAD_REQUEST, "invalid_request", message);
    }

    public static ApiException createNotFound(String message) {
        return new ApiException(HttpStatus.NOT_FOUND, "not_found", message);
    }

    public static ApiException createConflict(String message) {
        return new ApiException(HttpStatus.CONFLICT, "conflict", message);
    }

    public static ApiException createExpired(String message) {
        return new ApiException(HttpStatus.GONE, "expired", message);
    }

    /** Returns the error for a confirmation of something that has changed since it was shown. */
    public static ApiException createStaleReview(String message) {
        return new ApiException(HttpStatus.CONFLICT, "stale_review", message);
    }

    public static ApiException createUnavailable(String message) {
        return new ApiException(HttpStatus.SERVICE_UNAVAILABLE, "unavailable", message);
    }

    /** Returns an error that asks the caller to poll, because the result is being computed. */
    public static ApiException createNotReady() {
        return new ApiException(HttpStatus.ACCEPTED, "not_ready", "the report is being computed");
    }

    public HttpStatus getStatus() {
        return status;
    }

    public String getCode() {
        return code;
    }

    public boolean isNotReady() {
        return status == HttpStatus.ACCEPTED;
    }

    public boolean isUnavailable() {
        return status == HttpStatus.SERVICE_UNAVAILABLE;
    }
}
