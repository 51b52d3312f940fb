package dev.untaint.client;

import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** A call that the server refused, or that reached no server. */
public final class ApiException extends RuntimeException {
    /** The status of a call that got no complete response. */
    public static final int NO_RESPONSE = 0;

    private static final long serialVersionUID = 1L;

    private final int status;

    ApiException(int status, String body) {
        super(describe(body) + " (HTTP " + status + ")");
        this.status = status;
    }

    ApiException(String message, Throwable cause) {
        super(message + ": " + cause, cause);
        this.status = NO_RESPONSE;
    }

    public int getStatus() {
        return status;
    }

    private static String describe(String body) {
        try {
            JsonNode error = Json.MAPPER.readTree(body);
            return error.path("message").asString(body);
        } catch (JacksonException e) {
            return body;
        }
    }
}
