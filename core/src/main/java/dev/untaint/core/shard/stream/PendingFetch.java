package dev.untaint.core.shard.stream;

import dev.untaint.core.message.StreamMessage;
import org.jspecify.annotations.Nullable;

/** Repeats one fetch at a time until the group has responded. Owner thread only. */
final class PendingFetch {
    private static final long RESEND_MILLIS = 500;

    private final ShardContext context;
    private StreamMessage.@Nullable Fetch request;
    private long resendMillis;

    PendingFetch(ShardContext context) {
        this.context = context;
    }

    void sendRequest(StreamMessage.Fetch next) {
        request = next;
        resendMillis = context.getMonotonicMillis() + RESEND_MILLIS;
        context.group.send(next);
    }

    StreamMessage.@Nullable Fetch findRequest() {
        return request;
    }

    void cancelRequest() {
        request = null;
    }

    /** Returns the request and ends it, or returns null if {@code response} belongs to another one. */
    StreamMessage.@Nullable Fetch takeRequest(StreamMessage.Fetched response) {
        StreamMessage.Fetch pending = request;
        if (pending == null || pending.fetchId() != response.fetchId()) {
            return null;
        }
        request = null;
        return pending;
    }

    void onTick(long nowMillis) {
        if (request != null && nowMillis >= resendMillis) {
            sendRequest(request);
        }
    }
}
