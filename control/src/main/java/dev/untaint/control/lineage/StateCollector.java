package dev.untaint.control.lineage;

import dev.untaint.protocol.environment.Clock;
import dev.untaint.protocol.message.LineageMessage.StateReply;
import dev.untaint.protocol.message.LineageMessage.StateRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Repeats one {@link StateRequest} to other logs, and keeps the last reply of each. It lasts for one term. */
public final class StateCollector {
    private static final long RESEND_MILLIS = 300;

    private final LossGuard guard;
    private final Clock clock;
    private final Map<Integer, StateReply> replies = new TreeMap<>();
    private @Nullable StateRequest request;
    private long resendMillis;

    public StateCollector(LossGuard guard, Clock clock) {
        this.guard = guard;
        this.clock = clock;
    }

    /** Sends {@code next} to {@code logIds} if that is due, and returns the replies to it so far, by log id. */
    public Map<Integer, StateReply> collectReplies(StateRequest next, List<Integer> logIds) {
        boolean isNew = !next.equals(request);
        if (isNew) {
            request = next;
            replies.clear();
        }
        if (isNew || clock.getMonotonicMillis() >= resendMillis) {
            resendMillis = clock.getMonotonicMillis() + RESEND_MILLIS;
            logIds.forEach(logId -> guard.send(logId, next));
        }
        return replies;
    }

    public void addReply(int logId, StateReply reply) {
        if (reply.request().equals(request)) {
            replies.put(logId, reply);
        }
    }
}
