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

    private static final Path STATUS_FILE = Path.of("/proc/self/status");
    private static final long TICK_NANOS = 10_000_000;
    private static final long MIN_INTERVAL_NANOS = 5 * TICK_NANOS;
    private static final long MAX_INTERVAL_NANOS = 100 * TICK_NANOS;

    private final long maxIntervalNanos;
    private long sampleNanos = System.nanoTime();
    private long idleTicks = readIdleTicks();
    private double count;

    IdleCores() {
        this(MAX_INTERVAL_NANOS);
    }

    /** A sample that is {@code maxIntervalNanos} old is not recent. */
    IdleCores(long maxIntervalNanos) {
        this.maxIntervalNanos = maxIntervalNanos;
    }

    /** Returns 0 without Linux's statistics. */
    static int countAllowedCores() {
        return parseAllowedCores(readFile(STATUS_FILE)).bitCount();
    }

    /** Returns the mean over the last interval. It is 0 without a recent sample, or without Linux's statistics. */
    double measureCount() {
        long intervalNanos = System.nanoTime() - sampleNanos;
        if (intervalNanos >= MIN_INTERVAL_NANOS) {
            long ticks = readIdleTicks();
            count = intervalNanos >= maxIntervalNanos ? 0 : (double) (ticks - idleTicks) * TICK_NANOS / intervalNanos;
            idleTicks = ticks;
            sampleNanos += intervalNanos;
        }
        return count;
    }

    static long parseIdleTicks(String processStatus, String statistics) {
        BigInteger mask = parseAllowedCores(processStatus);
        long ticks = 0;
        for (Matcher core = CORE_TIMES.matcher(statistics); core.find(); ) {
            if (mask.testBit(Integer.parseInt(core.group(1)))) {
                ticks += Long.parseLong(core.group(2)) + Long.parseLong(core.group(3));
            }
        }
        return ticks;
    }

    private static BigInteger parseAllowedCores(String processStatus) {
        Matcher allowed = ALLOWED_CORES.matcher(processStatus);
        return allowed.find() ? new BigInteger(allowed.group(1).replace(",", ""), 16) : BigInteger.ZERO;
    }

    private static long readIdleTicks() {
        return parseIdleTicks(readFile(STATUS_FILE), readFile(Path.of("/proc/stat")));
    }

    private static String readFile(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException _) {
            return "";
        }
    }
}
