package dev.untaint.core.shard.call;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.message.CallMessage;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.step.Limits;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Decides which calls a stopping shard still serves, and when it has waited long enough for its running work.
 *
 * <p>A shard that stops while child requests run on it names them to all other shards. Those that stop at the same
 * time serve these requests until they have ended, so stopping a whole cluster interrupts none.
 */
public final class GracefulStop {
    /** Child requests that make progress get this long. */
    public static final long MAX_MILLIS = Limits.MAX_SLEEP_MILLIS + 20_000;

    /** The time for clients' requests, and for child requests that wait for the log or for a callee. */
    private static final long WAIT_TIMEOUT_MILLIS = 20_000;

    /** For this long the shard takes new calls of clients' requests, and waits for a lease to finish them. */
    private static final long CLIENT_GRACE_MILLIS = 3_000;

    /** The time to hear from the shards that were told to stop at the same moment. */
    private static final long MIN_MILLIS = 250;

    private static final long ANNOUNCEMENT_INTERVAL_MILLIS = 250;
    private static final long ANNOUNCEMENT_VALIDITY_MILLIS = 1_500;

    /** {@code requestIds} is sorted. */
    private record Announcement(long[] requestIds, long expiryMillis) {}

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final Map<Integer, Announcement> announcements = new LinkedHashMap<>();
    private boolean started;
    private long startMillis;
    private long progressMillis;
    private long announcementMillis = Long.MIN_VALUE;

    GracefulStop(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    public void start() {
        started = true;
        startMillis = context.getMonotonicMillis();
        progressMillis = startMillis;
        announce(listChildRequestIds(), startMillis);
    }

    public void onAnnouncement(int senderNodeId, long[] requestIds) {
        announcements.put(
                senderNodeId,
                new Announcement(requestIds, context.getMonotonicMillis() + ANNOUNCEMENT_VALIDITY_MILLIS));
    }

    public void onTick(long nowMillis) {
        announcements.values().removeIf(announcement -> nowMillis >= announcement.expiryMillis());
    }

    /** Returns whether a new call of {@code request} must not start, since no stopping shard waits for it. */
    public boolean refusesCall(RequestInfo request) {
        if (!session.isDraining()
                || (started
                        && request.parentId() == Ids.NONE
                        && context.getMonotonicMillis() < startMillis + CLIENT_GRACE_MILLIS)) {
            return false;
        }
        return parts.runner.getCalls().stream().noneMatch(call -> call.request.id() == request.id())
                && announcements.values().stream()
                        .noneMatch(announcement -> Arrays.binarySearch(announcement.requestIds(), request.id()) >= 0);
    }

    /** Call it at each tick after {@link #start}. Returns whether the shard may close its session. */
    public boolean advance(long nowMillis) {
        long elapsedMillis = nowMillis - startMillis;
        long[] requestIds = listChildRequestIds();
        announce(requestIds, nowMillis);
        boolean serving = session.isServing(nowMillis);
        if (serving && parts.outgoingLinks.getWaitingCount() == 0) {
            progressMillis = nowMillis;
        }
        if (requestIds.length > 0 || !announcements.isEmpty()) {
            return elapsedMillis >= MAX_MILLIS || nowMillis - progressMillis >= WAIT_TIMEOUT_MILLIS;
        }
        if (isIdle()) {
            return elapsedMillis >= MIN_MILLIS;
        }
        return elapsedMillis >= (serving ? WAIT_TIMEOUT_MILLIS : CLIENT_GRACE_MILLIS);
    }

    /** Returns whether closing the session would interrupt nothing. */
    public boolean isIdle() {
        return parts.runner.getCallCount() == 0
                && parts.pendingReplies.isEmpty()
                && !parts.effects.hasRunningAttempts();
    }

    private long[] listChildRequestIds() {
        return parts.runner.getCalls().stream()
                .filter(Call::isInChildRequest)
                .mapToLong(call -> call.request.id())
                .sorted()
                .toArray();
    }

    private void announce(long[] requestIds, long nowMillis) {
        if (requestIds.length > 0 && nowMillis >= announcementMillis) {
            announcementMillis = nowMillis + ANNOUNCEMENT_INTERVAL_MILLIS;
            for (ShardInfo shard : context.topology.getShards()) {
                if (shard.id() != context.info.id()) {
                    session.send(shard.id(), new CallMessage.Stopping(requestIds));
                }
            }
        }
    }
}
