package dev.untaint.simulator.environment;

import java.time.Instant;

/** The clocks of one machine. The monotonic clock drifts, and the wall clock has an offset that can jump. */
public final class MachineClock {
    private static final long START_WALL_MILLIS =
            Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
    private static final long MAX_UPTIME_MILLIS = 1_000_000_000;

    private final EventQueue events;
    private final double rate;
    private final long uptimeMillis;
    private long wallOffsetMillis;

    /** The rate of the monotonic clock is off by {@code drift}, such as -0.05. */
    public MachineClock(EventQueue events, double drift) {
        this.events = events;
        this.rate = 1 + drift;
        this.uptimeMillis = events.getRandom().nextLong(MAX_UPTIME_MILLIS);
    }

    public void setWallOffsetMillis(long offsetMillis) {
        wallOffsetMillis = offsetMillis;
    }

    long getMonotonicMillis() {
        return uptimeMillis + (long) (events.getMicros() * rate) / EventQueue.MICROS_PER_MILLI;
    }

    long getWallMillis() {
        return START_WALL_MILLIS + events.getMillis() + wallOffsetMillis;
    }

    /** Returns the simulated time in which this clock advances by at least {@code localMillis}. */
    long toSimulatedMicros(long localMillis) {
        return (long) Math.ceil(localMillis * EventQueue.MICROS_PER_MILLI / rate);
    }
}
