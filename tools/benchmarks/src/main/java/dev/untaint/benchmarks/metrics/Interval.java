package dev.untaint.benchmarks.metrics;

/** From {@code startNanos} to just before {@code endNanos}, on the clock of {@link System#nanoTime}. */
public record Interval(long startNanos, long endNanos) {
    public boolean contains(long nanos) {
        return nanos - startNanos >= 0 && nanos - endNanos < 0;
    }

    public long getLengthNanos() {
        return endNanos - startNanos;
    }

    public double getSeconds() {
        return getLengthNanos() / 1e9;
    }
}
