package dev.untaint.control.group;

import dev.untaint.protocol.message.ControlMessage.ThrottleWindow;
import dev.untaint.protocol.message.ControlMessage.Throttling;
import org.jspecify.annotations.Nullable;

/**
 * One group's throttles for a replay. They apply only while the coordinator sends further windows, since no throttle
 * helps a run that waits for a shard or has lost its coordinator. Owner thread only.
 */
final class ThrottleLease {
    private static final long DURATION_MILLIS = 3_000;

    private Throttling throttling = Throttling.NONE;
    private @Nullable ThrottleWindow window;
    private boolean isPlanned;
    private long endMillis = Long.MIN_VALUE;

    void setWindow(@Nullable ThrottleWindow next, long nowMillis) {
        if (next != null && !next.equals(window)) {
            window = next;
            isPlanned = false;
            endMillis = nowMillis + DURATION_MILLIS;
        }
    }

    /** Returns each window once, or null. */
    @Nullable ThrottleWindow pollWindow() {
        ThrottleWindow unplanned = isPlanned ? null : window;
        isPlanned = true;
        return unplanned;
    }

    void setThrottling(Throttling planned) {
        throttling = planned;
    }

    Throttling getThrottling(long nowMillis) {
        return nowMillis < endMillis ? throttling : Throttling.NONE;
    }
}
