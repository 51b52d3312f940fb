package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.replay.access.Access;
import dev.untaint.model.record.Value;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Guesses the puts of a counter that each request gets in one step and sets in a later one. Such a link needs several
 * round trips, and the next one sees a difference only after them. So once reruns have shifted their puts by as much
 * as their gets, the fold assumes that of the following puts too, and their requests run in parallel.
 *
 * <p>A guess ends when its step is checked or replaced. No pass ends while one is left. Not thread-safe.
 */
final class ShiftedPuts {
    /** Each confirmed shift allows this many guesses, which bounds the reruns that a wrong guess causes. */
    private static final int GUESSES_PER_HIT = 8;

    private static final int MAX_GUESS_COUNT = 4_096;

    /** Concurrent requests can have this many steps between a get and its put. */
    private static final int MAX_READER_DISTANCE = 16;

    private final FieldState field;
    private final Set<FieldNode> guessed = new LinkedHashSet<>();
    private int maxGuessCount;

    /** The last put that {@link #maxGuessCount} has excluded. */
    private @Nullable FieldNode excluded;

    ShiftedPuts(FieldState field) {
        this.field = field;
    }

    /** Returns the recorded put of {@code node}, shifted like {@code entry}, or null unless both are integers. */
    @SuppressWarnings("ReferenceEquality")
    static @Nullable Value computeShift(FieldNode node, @Nullable DirtyValue entry) {
        if (entry == null
                || entry.uncertain()
                || node.checked
                || node.access != node.recorded
                || !(node.access instanceof Access.Put(Value.Int(long written)))
                || !(entry.recorded() instanceof Value.Int(long recorded))
                || !(entry.corrected() instanceof Value.Int(long corrected))) {
            return null;
        }
        return new Value.Int(written + corrected - recorded);
    }

    /** Returns whether the last step of the request of {@code node} on this field has only read it. */
    @SuppressWarnings("ReferenceEquality")
    static boolean followsGet(FieldNode node) {
        FieldNode reader = node.previous;
        for (int count = 0; reader != null && count < MAX_READER_DISTANCE; count++, reader = reader.previous) {
            if (reader.requestId == node.requestId) {
                return reader.base == reader.recorded && reader.recorded instanceof Access.Get;
            }
        }
        return false;
    }

    /** Returns the state after {@code node} in the fold, which is {@code exit} unless its put is guessed. */
    @Nullable DirtyValue guessExit(FieldNode node, @Nullable DirtyValue entry, @Nullable DirtyValue exit) {
        Value shifted = computeShift(node, entry);
        if (shifted == null) {
            removeGuess(node);
            return exit;
        } else if (!guessed.contains(node) && !followsGet(node)) {
            return exit;
        } else if (!guessed.contains(node) && guessed.size() >= maxGuessCount) {
            excluded = node;
            return exit;
        }
        guessed.add(node);
        field.scope.guessingFields.add(this);
        return new DirtyValue(
                Objects.requireNonNull(node.recordedAfter), shifted, node.requestId, false, false, false, null);
    }

    /** A rerun has given a put the value that {@link #computeShift} predicts. */
    void onHit(FieldNode node) {
        removeGuess(node);
        maxGuessCount = Math.min(MAX_GUESS_COUNT, maxGuessCount + GUESSES_PER_HIT);
        if (excluded != null) {
            field.markPending(excluded);
            excluded = null;
        }
    }

    boolean isGuessed(FieldNode node) {
        return guessed.contains(node);
    }

    /** Takes back all guesses. A put is guessed at most once. */
    void discardGuesses() {
        maxGuessCount = 0;
        for (FieldNode node : guessed) {
            node.checked = true;
            field.markPending(node);
            field.key.onValuesChanged(node);
        }
        guessed.clear();
        field.scope.guessingFields.remove(this);
    }

    private void removeGuess(FieldNode node) {
        if (guessed.remove(node) && guessed.isEmpty()) {
            field.scope.guessingFields.remove(this);
        }
    }
}
