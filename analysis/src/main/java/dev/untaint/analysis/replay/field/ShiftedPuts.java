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

    /** Once a guess was wrong, each further one needs this many confirmed shifts. */
    private static final int HITS_PER_GUESS = 3;

    private static final int MAX_GUESS_COUNT = 4_096;

    /** Concurrent requests can have this many steps between a get and its put. */
    private static final int MAX_READER_DISTANCE = 16;

    private final FieldState field;
    private final Set<FieldNode> guessed = new LinkedHashSet<>();
    private int maxGuessCount;
    private long hitCount;
    private boolean hasMissed;

    /** The last put that {@link #maxGuessCount} has excluded. */
    private @Nullable FieldNode excluded;

    ShiftedPuts(FieldState field) {
        this.field = field;
    }

    /**
     * Returns the put of {@code node}, shifted by as much as the preceding get of its request. Returns null unless the
     * put is unchecked, follows such a get, and all values are integers.
     */
    static @Nullable Long computeShift(FieldNode node) {
        boolean isRecorded = Objects.equals(node.access, node.recorded);
        if (node.checked
                || node.recordedAfter == null
                || !(isRecorded || Objects.equals(node.access, node.base))
                || !(node.access instanceof Access.Put(Value.Int(long written)))) {
            return null;
        }
        FieldNode reader = findPreviousStep(node);
        if (reader == null
                || !((node.base == null ? reader.recorded : reader.base) instanceof Access.Get(Value result))) {
            return null;
        }
        Value recorded = reader.exit == null ? reader.recordedBefore : reader.exit.recorded();
        Value corrected = reader.exit == null ? recorded : reader.exit.corrected();
        return corrected instanceof Value.Int(long present)
                        && (result == null ? recorded : result) instanceof Value.Int(long observed)
                ? written + present - observed
                : null;
    }

    static boolean isPutAfterGet(FieldNode node) {
        FieldNode reader = node.access instanceof Access.Put ? findPreviousStep(node) : null;
        return reader != null && reader.access instanceof Access.Get;
    }

    private static @Nullable FieldNode findPreviousStep(FieldNode node) {
        FieldNode other = node.previous;
        for (int count = 0; other != null && count < MAX_READER_DISTANCE; count++, other = other.previous) {
            if (other.requestId == node.requestId) {
                return other;
            }
        }
        return null;
    }

    /** Returns the state after {@code node} in the fold, which is {@code exit} unless its put is guessed. */
    @Nullable DirtyValue guessExit(FieldNode node, @Nullable DirtyValue exit) {
        Long shifted = computeShift(node);
        if (shifted == null || new Access.Put(new Value.Int(shifted)).equals(node.access)) {
            return exit;
        } else if (!guessed.contains(node) && guessed.size() >= maxGuessCount) {
            excluded = node;
            return exit;
        }
        guessed.add(node);
        field.scope.guessingFields.add(this);
        Value recorded = Objects.requireNonNull(node.recordedAfter);
        Value guess = new Value.Int(shifted);
        return guess.equals(recorded)
                ? null
                : new DirtyValue(recorded, guess, node.requestId, false, false, false, null);
    }

    /** Ends the guess for {@code node}, if it has one. {@code isHit} if its new put is the shifted one. */
    void onChecked(FieldNode node, boolean isHit) {
        if (isHit) {
            hitCount++;
            maxGuessCount =
                    (int) Math.min(MAX_GUESS_COUNT, hasMissed ? hitCount / HITS_PER_GUESS : hitCount * GUESSES_PER_HIT);
            if (excluded != null) {
                field.markPending(excluded);
                excluded = null;
            }
        }
        if (!guessed.contains(node)) {
            return;
        } else if (!isHit) {
            discardGuesses();
            return;
        }
        guessed.remove(node);
        foldAgain(node);
        if (guessed.isEmpty()) {
            field.scope.guessingFields.remove(this);
        }
    }

    /** Takes back all guesses. A put is guessed at most once. */
    void discardGuesses() {
        maxGuessCount = 0;
        hitCount = 0;
        hasMissed = true;
        guessed.forEach(this::foldAgain);
        guessed.clear();
        field.scope.guessingFields.remove(this);
    }

    /** No step has changed, but a get_all may have seen the guess. */
    private void foldAgain(FieldNode node) {
        node.checked = true;
        field.markPending(node);
        field.key.onValuesChanged(node);
    }
}
