package dev.untaint.shard.call;

import dev.untaint.model.repair.CommandThrottle;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits the starts of the requests that keep a replay behind the live traffic. A request that has started is never
 * delayed, so a throttle leaves none half applied. A crash loses the state, and the next directive restores it. Owner
 * thread only.
 */
public final class CommandThrottles {
    /** A throttle saves up its unused starts for this long, since parked calls are checked only at intervals. */
    private static final long BURST_MILLIS = 50;

    /** A client's request is refused if it would wait longer, unless it is the only one. */
    private static final long MAX_WAIT_MILLIS = 500;

    private static final class Bucket {
        /** With the time at which each began to wait. */
        final LinkedHashMap<Call, Long> waiting = new LinkedHashMap<>();

        double intervalMillis;
        double nextStartMillis = Double.NEGATIVE_INFINITY;
    }

    /** By {@link CommandThrottle#withoutRates}. The first that matches a call applies. */
    private Map<CommandThrottle, Bucket> buckets = Map.of();

    void setThrottles(List<CommandThrottle> throttles) {
        Map<CommandThrottle, Bucket> next = new LinkedHashMap<>();
        for (CommandThrottle throttle : throttles) {
            Bucket bucket = buckets.getOrDefault(throttle.withoutRates(), new Bucket());
            bucket.intervalMillis = throttle.intervalMicros() / 1e3;
            next.put(throttle.withoutRates(), bucket);
        }
        buckets = next;
    }

    /** Returns whether a further command would wait too long. */
    public boolean isQueueFull(String handler, String key) {
        Bucket bucket = findBucket(handler, key);
        if (bucket == null) {
            return false;
        }
        while (!bucket.waiting.isEmpty()
                && !isStarting(bucket.waiting.firstEntry().getKey())) {
            bucket.waiting.pollFirstEntry();
        }
        return bucket.waiting.size() * bucket.intervalMillis >= MAX_WAIT_MILLIS;
    }

    /** Returns whether {@code call} must wait before its next step. */
    boolean delaysCall(Call call, long nowMillis) {
        Bucket bucket = findBucket(call);
        if (bucket == null || nowMillis >= bucket.nextStartMillis) {
            return false;
        }
        // The receiver of a child request bounds those that wait.
        if (!call.isInChildRequest()) {
            bucket.waiting.putIfAbsent(call, nowMillis);
        }
        return true;
    }

    /** The next step of {@code call} is about to start. */
    void onAdmitted(Call call, long nowMillis) {
        Bucket bucket = findBucket(call);
        if (bucket != null) {
            bucket.nextStartMillis =
                    Math.max(bucket.nextStartMillis, (double) (nowMillis - BURST_MILLIS)) + bucket.intervalMillis;
            // The wait is no overload, for which the handler's other requests would be refused.
            Long waitStartMillis = bucket.waiting.remove(call);
            call.pausedMillis += waitStartMillis == null ? 0 : nowMillis - waitStartMillis;
        }
    }

    private static boolean isStarting(Call call) {
        return !call.hasEnded() && ReplayGate.startsRequest(call);
    }

    private @Nullable Bucket findBucket(Call call) {
        return buckets.isEmpty() || !ReplayGate.startsRequest(call) ? null : findBucket(call.handler, call.key);
    }

    private @Nullable Bucket findBucket(String handler, String key) {
        for (Map.Entry<CommandThrottle, Bucket> entry : buckets.entrySet()) {
            if (entry.getKey().matchesCall(handler, key)) {
                return entry.getValue();
            }
        }
        return null;
    }
}
