package dev.untaint.model.record;

import java.util.Arrays;

/** What a step sends to a service outside Untaint. The response is the reply of the call's next {@link Suspension}. */
public record ExternalRequest(String service, byte[] body) {
    /** A record has this capacity even beside the largest step. */
    public static final int MAX_BODY_BYTES = 64 << 10;

    public boolean isSame(ExternalRequest other) {
        return service.equals(other.service) && Arrays.equals(body, other.body);
    }
}
