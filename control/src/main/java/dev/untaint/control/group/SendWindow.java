package dev.untaint.control.group;

import java.util.function.LongConsumer;

/** The sender's side of a go-back-N transfer of numbered items. The receiver acknowledges a count. */
final class SendWindow {
    private static final long RETRANSMIT_MILLIS = 300;

    private final int size;
    private long acknowledgedCount;
    private long sentCount;
    private long progressMillis;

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
            progressMillis = nowMillis;
        }
    }

    /** Makes the next {@link #sendItems} start again at the first unacknowledged item. */
    void rewind() {
        sentCount = acknowledgedCount;
    }

    void sendItems(long itemCount, long nowMillis, LongConsumer sendItem) {
        if (sentCount == acknowledgedCount || nowMillis - progressMillis >= RETRANSMIT_MILLIS) {
            rewind();
            progressMillis = nowMillis;
        }
        while (sentCount < Math.min(itemCount, acknowledgedCount + size)) {
            sendItem.accept(sentCount++);
        }
    }
}
