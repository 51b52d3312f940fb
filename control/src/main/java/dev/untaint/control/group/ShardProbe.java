package dev.untaint.control.group;

import dev.untaint.model.id.Stamp;
import org.jspecify.annotations.Nullable;

/** Measures how long one owner takes to answer directives, one at a time. */
final class ShardProbe {
    /** A fence would be aborted for a response that takes this long. */
    private static final long SLOW_MILLIS = 200;
    /** One slow response may be a collection. */
    private static final int SLOW_RESPONSE_COUNT = 2;

    private @Nullable Stamp pendingStamp;
    private long pendingMillis;
    private long requestedMillis = Long.MIN_VALUE;
    /** When the last response arrived that has shown whether the owner is slow. */
    private long measuredMillis = Long.MIN_VALUE;

    private int slowCount;

    /** Returns whether such a response has arrived since {@code timeMillis}, and asks for a directive if not. */
    boolean requestMeasurement(long timeMillis) {
        requestedMillis = Math.max(requestedMillis, timeMillis);
        return measuredMillis >= timeMillis;
    }

    boolean needsDirective() {
        return pendingStamp == null && measuredMillis < requestedMillis;
    }

    boolean isSlow() {
        return slowCount >= SLOW_RESPONSE_COUNT;
    }

    void onDirectiveSent(Stamp stamp, long nowMillis) {
        if (pendingStamp == null) {
            pendingStamp = stamp;
            pendingMillis = nowMillis;
        }
    }

    /** The owner has got the directive {@code stamp}. */
    void onResponse(Stamp stamp, long nowMillis) {
        if (pendingStamp != null && !pendingStamp.isAfter(stamp)) {
            pendingStamp = null;
            slowCount = nowMillis - pendingMillis < SLOW_MILLIS ? 0 : Math.min(slowCount + 1, SLOW_RESPONSE_COUNT);
            measuredMillis = slowCount == 0 || isSlow() ? nowMillis : measuredMillis;
        }
    }
}
