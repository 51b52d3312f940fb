package dev.untaint.transport;

import java.time.Instant;

/** Moves the wall clock of all nodes in this JVM, until it is closed. */
public final class WallClockOverride implements AutoCloseable {
    private WallClockOverride() {}

    public static WallClockOverride setTime(Instant time) {
        SystemClock.wallOffsetMillis = time.toEpochMilli() - System.currentTimeMillis();
        return new WallClockOverride();
    }

    @Override
    public void close() {
        SystemClock.wallOffsetMillis = 0;
    }
}
