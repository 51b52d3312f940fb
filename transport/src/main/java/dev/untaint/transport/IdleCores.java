package dev.untaint.transport;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures how many of the cores on which this process may run are idle. Not thread-safe. */
final class IdleCores {
    private static final Pattern ALLOWED_CORES = Pattern.compile("Cpus_allowed:\\s*([0-9a-f,]+)");

    /** A core's number, and its ticks of idle time and of waiting for I/O. */
    private static final Pattern CORE_TIMES = Pattern.compile("cpu(\\d+) \\d+ \\d+ \\d+ (\\d+) (\\d+)");

    private static final long TICK_NANOS = 10_000_000;
    private static final long MIN_INTERVAL_NANOS = 5 * TICK_NANOS;
    private static final long MAX_INTERVAL_NANOS = 100 * TICK_NANOS;

    private long sampleNanos = System.nanoTime() - MAX_INTERVAL_NANOS;
    private long idleTicks;
    private double count;

    /** Returns the mean over the last interval. It is 0 without a recent sample, or without Linux's statistics. */
    double measureCount() {
        long intervalNanos = System.nanoTime() - sampleNanos;
        if (intervalNanos >= MIN_INTERVAL_NANOS) {
            long ticks = readIdleTicks();
            count = intervalNanos >= MAX_INTERVAL_NANOS ? 0 : (double) (ticks - idleTicks) * TICK_NANOS / intervalNanos;
            idleTicks = ticks;
            sampleNanos += intervalNanos;
        }
        return count;
    }

    static long parseIdleTicks(String processStatus, String statistics) {
        Matcher allowed = ALLOWED_CORES.matcher(processStatus);
        BigInteger mask = allowed.find() ? new BigInteger(allowed.group(1).replace(",", ""), 16) : BigInteger.ZERO;
        long ticks = 0;
        for (Matcher core = CORE_TIMES.matcher(statistics); core.find(); ) {
            if (mask.testBit(Integer.parseInt(core.group(1)))) {
                ticks += Long.parseLong(core.group(2)) + Long.parseLong(core.group(3));
            }
        }
        return ticks;
    }

    private static long readIdleTicks() {
        try {
            return parseIdleTicks(
                    Files.readString(Path.of("/proc/self/status")), Files.readString(Path.of("/proc/stat")));
        } catch (IOException _) {
            return 0;
        }
    }
}
