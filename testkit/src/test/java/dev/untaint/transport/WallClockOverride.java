package dev.untaint.transport;

import java.time.Instant;

/** Moves the wall clock of all nodes in this JVM, until it is closed. */
public final class WallClockOverride implements AutoCloseable {
    public WallClockOverride(Instant time) {
        SystemClock.wallOffsetMillis = time.toEpochMilli() - System.currentTimeMillis();
    }

    @Override
    public void close() {
        SystemClock.wallOffsetMillis = 0;
    }
}
