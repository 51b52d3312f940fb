package dev.untaint.protocol.task;

/**
 * Bounds the integers that a replay extrapolates for one field or reply. Handlers run on them in live processes, and
 * may allocate or loop by them. So a guess is at most twice as far from 0 as a real value of its sign, and is 0 only
 * between or among real values. A running total still takes a logarithmic number of rounds. Not thread-safe.
 */
public final class GuessRange {
    private long minValue = Long.MAX_VALUE;
    private long maxValue = Long.MIN_VALUE;

    /** Takes a value that a handler has written or replied, never a guess. */
    public void addRealValue(long value) {
        minValue = Math.min(minValue, value);
        maxValue = Math.max(maxValue, value);
    }

    public boolean allowsGuess(long guess) {
        // Half of the guess, rounded away from 0.
        long half = guess - guess / 2;
        return (guess < 0 || half <= maxValue) && (guess > 0 || half >= minValue);
    }
}
