package dev.untaint.analysis.trace.closure;

import java.util.Arrays;
import java.util.Locale;
import java.util.StringJoiner;

/** For each {@link TracePhase}, its elapsed time and the sum of its threads' times. Not thread-safe. */
public final class PhaseTimes {
    private static final TracePhase[] PHASES = TracePhase.values();

    private final long[] elapsedMillis = new long[PHASES.length];
    private final long[] threadMillis = new long[PHASES.length];

    void add(TracePhase phase, long addedElapsedMillis, long addedThreadMillis) {
        elapsedMillis[phase.ordinal()] += addedElapsedMillis;
        threadMillis[phase.ordinal()] += addedThreadMillis;
    }

    public void addAll(PhaseTimes other) {
        for (TracePhase phase : PHASES) {
            add(phase, other.elapsedMillis[phase.ordinal()], other.threadMillis[phase.ordinal()]);
        }
    }

    public long getElapsedMillis() {
        return Arrays.stream(elapsedMillis).sum();
    }

    /** Returns {@code phase=elapsed/threads}, in milliseconds, for each phase that took any time. */
    @Override
    public String toString() {
        StringJoiner text = new StringJoiner(" ");
        for (TracePhase phase : PHASES) {
            if (elapsedMillis[phase.ordinal()] > 0) {
                text.add(phase.name().toLowerCase(Locale.ROOT) + "=" + elapsedMillis[phase.ordinal()] + "/"
                        + threadMillis[phase.ordinal()]);
            }
        }
        return text.toString();
    }
}
