package dev.untaint.control.group;

import java.util.function.LongConsumer;

/**
 * The sender's side of a go-back-N transfer of numbered items. The receiver acknowledges a count. The timeout follows
 * the receiver's speed, since each retransmission makes a slow one slower.
 */
final class SendWindow {
    static final long MIN_TIMEOUT_MILLIS = 300;

    /** A transfer resumes at most this long after its link has healed. */
    static final long MAX_TIMEOUT_MILLIS = 2_400;

    private final int size;
    private long acknowledgedCount;
    private long sentCount;
    private long progressMillis;
    private long timeoutMillis = MIN_TIMEOUT_MILLIS;

    /** The acknowledgement of a repeated item may be for either copy, so it measures nothing. */
    private boolean hasTimedOut;

    SendWindow(int size) {
        this.size = size;
    }

    long getAcknowledgedCount() {
        return acknowledgedCount;
    }

    void acknowledge(long count, long nowMillis) {
        if (count > acknowledgedCount) {
            acknowledgedCount = count;
            sentCount = Math.max(sentCount, count);
            if (!hasTimedOut) {
                setTimeout(Math.max(timeoutMillis - timeoutMillis / 4, 3 * (nowMillis - progressMillis)));
            }
            hasTimedOut = false;
            progressMillis = nowMillis;
        }
    }

    /** Makes the next {@link #sendItems} start again at the first unacknowledged item, as for a new receiver. */
    void rewind() {
        sentCount = acknowledgedCount;
        timeoutMillis = MIN_TIMEOUT_MILLIS;
    }

    void sendItems(long itemCount, long nowMillis, LongConsumer sendItem) {
        if (sentCount > acknowledgedCount && nowMillis - progressMillis >= timeoutMillis) {
            sentCount = acknowledgedCount;
            hasTimedOut = true;
            setTimeout(2 * timeoutMillis);
        }
        if (sentCount == acknowledgedCount) {
            progressMillis = nowMillis;
        }
        while (sentCount < Math.min(itemCount, acknowledgedCount + size)) {
            sendItem.accept(sentCount++);
        }
    }

    private void setTimeout(long millis) {
        timeoutMillis = Math.clamp(millis, MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
    }
}
