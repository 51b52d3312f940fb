package dev.untaint.analysis.report.worklist;

import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.EffectStatus;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state of a row after its events.
 *
 * @param number identifies the events, and is {@link #INITIAL_NUMBER} for a row as its repair has listed it
 * @param events in their order
 */
public record RowVersion(long number, State state, List<RowEvent> events) {
    public static final long INITIAL_NUMBER = 0;

    static final RowVersion INITIAL = new RowVersion(INITIAL_NUMBER, State.ACTIVE, List.of());

    /** A version's number has the ordinal in its low bits. */
    public enum State {
        /** The row needs a person. */
        ACTIVE,
        /** A later worklist has the effect. */
        SUPERSEDED,
        /** The effect needs nobody, unless a person has acted on an earlier version. */
        SETTLED
    }

    private static final int STATE_BITS = 2;

    static RowVersion create(List<RowEvent> events) {
        RowEvent last = events.getLast();
        // No later worklist has the pair that a new run has changed.
        boolean isChangedLate =
                last.isLate() && last.status().equals(ReportRow.Effect.formatStatus(EffectStatus.CHANGED));
        // Nor has one the dropped child that the original of a restored cluster may have run.
        boolean mayHaveRun = last.kind() == RowEvent.Kind.RESOLVED
                && last.status().equals(ReportRow.Effect.formatStatus(EffectStatus.UNKNOWN));
        State state = isChangedLate || mayHaveRun || last.kind() == RowEvent.Kind.ADDED || hasAmbiguousEvent(events)
                ? State.ACTIVE
                : last.kind() == RowEvent.Kind.LISTED ? State.SUPERSEDED : State.SETTLED;
        long hash = 0;
        for (RowEvent event : events) {
            hash = ByteSlice.computeHash(
                    hash,
                    event.epoch() + " " + event.isLate() + " " + event.kind().ordinal() + " " + event.status());
        }
        return new RowVersion((hash | 1) << STATE_BITS | state.ordinal(), state, events);
    }

    static boolean isSettled(long number) {
        return (number & ((1 << STATE_BITS) - 1)) == State.SETTLED.ordinal();
    }

    /** Returns the last event that says what the effect has become. */
    public @Nullable RowEvent findLastEvent() {
        return events.reversed().stream()
                .filter(event -> event.kind() != RowEvent.Kind.AMBIGUOUS && event.kind() != RowEvent.Kind.ADDED)
                .findFirst()
                .orElse(null);
    }

    /** Returns whether a surviving request relies on the effect. */
    public boolean isRepeated() {
        RowEvent last = findLastEvent();
        return last != null && last.kind() == RowEvent.Kind.PAIRED;
    }

    /** Returns whether a surviving request has the withheld emit again, which neither has nor shares an effect. */
    boolean isRepeatedWithoutEffect() {
        return isRepeated()
                && Objects.requireNonNull(findLastEvent()).isLate()
                && events.stream().noneMatch(event -> event.kind() == RowEvent.Kind.RESOLVED);
    }

    boolean isAmbiguous() {
        return hasAmbiguousEvent(events);
    }

    private static boolean hasAmbiguousEvent(List<RowEvent> events) {
        return events.stream().anyMatch(event -> event.kind() == RowEvent.Kind.AMBIGUOUS);
    }
}
