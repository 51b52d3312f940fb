package dev.untaint.replication;

import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * Lets the preferred replica win a group's first election. Another one requests no vote just after its start, unless it
 * has heard from a leader. A long first timeout in Ratis would also delay the detection of that leader's failure.
 * Thread-safe.
 */
final class FirstElectionDelay {
    /** Longer than the skew between the starts of three JVMs, or a machine may get two leaders and another none. */
    static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

    private volatile boolean isCancelled;
    private volatile long startNanos;

    FirstElectionDelay(boolean isPreferredLeader) {
        isCancelled = isPreferredLeader;
    }

    void recordStart(long nowNanos) {
        startNanos = nowNanos;
    }

    void recordLeaderRequest() {
        isCancelled = true;
    }

    void checkElapsed(long nowNanos) throws IOException {
        if (!isCancelled && nowNanos - startNanos < DELAY_NANOS) {
            throw new IOException("this replica leaves the first election to the preferred leader");
        }
    }
}
