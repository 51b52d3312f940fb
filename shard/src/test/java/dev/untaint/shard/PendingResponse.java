package dev.untaint.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;

/** The response to one request, which must arrive at most once. */
final class PendingResponse {
    private @Nullable IngressResponse result;

    void complete(IngressResponse response) {
        assertThat(result).isNull();
        result = response;
    }

    boolean isDone() {
        return result != null;
    }

    @Nullable IngressResponse getResult() {
        return result;
    }
}
