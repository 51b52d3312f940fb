package dev.untaint.client;

import java.net.HttpURLConnection;
import java.net.http.HttpHeaders;
import tools.jackson.databind.JsonNode;

/** The response of a service to a call, successful or not. */
public record CallResponse(int status, HttpHeaders headers, JsonNode body) {
    /** Returns this response if it is an acknowledgement, and throws {@link ApiException} otherwise. */
    public CallResponse requireSuccess() {
        if (status != HttpURLConnection.HTTP_OK) {
            throw new ApiException(status, body.toString());
        }
        return this;
    }

    public String getRequestId() {
        return headers.firstValue("Untaint-Request-Id").orElseThrow();
    }

    /** Returns the number of committed repairs that this response reflects. */
    public long getRepairEpoch() {
        return headers.firstValueAsLong("Untaint-Repair-Epoch").orElseThrow();
    }

    /** Returns the error code, such as {@code invalid_request}, or the empty string on success. */
    public String getError() {
        return status == HttpURLConnection.HTTP_OK ? "" : body.path("error").asString();
    }
}
