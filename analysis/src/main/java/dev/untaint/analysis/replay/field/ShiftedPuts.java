package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.replay.access.Access;
import dev.untaint.model.record.Value;
import dev.untaint.protocol.task.GuessRange;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Guesses the puts of an integer that each request gets in one step and sets in a later one. Such a link needs several
 * round trips, and the next one sees a difference only after them. So once reruns have shifted their puts by as much
 * as their gets, the fold treats each such pair as an add of its last difference, and the requests run in parallel.
 *
 * <p>A guess ends when its step is checked on the present get. No pass ends while one is left. Not thread-safe.
 */
final class ShiftedPuts {
    /** Each confirmed shift pays for this many guesses, which bounds the folds and reruns that wrong ones cause. */
    private static final int GUESSES_PER_HIT = 8;

    /** After a guess for a put that does not follow its get, this many hits pay for a third of a guess each. */
    private static final int PENALIZED_HITS = 256;

    private static final int PENALIZED_HITS_PER_GUESS = 3;
    private static final int MAX_CREDIT = 1 << 15;

    /** Concurrent requests can have this many steps between a get and its put. */
    private static final int MAX_READER_DISTANCE = 16;

    /** How a put has last been seen to depend on its get. */
    static final class Basis {
        /** An estimate, with the entries of its node in the sets. */
        static final int BYTES = 96;

        /** The get's result in the last valid execution, whose inputs the callees have. */
        private long observed;

        /** The get's result from which the put derives. It lags while a callee has yet to reply to a new input. */
        private long source;

        /** The put less {@link #source}. */
        private long delta;

        /** {@link #delta} is from a rerun. */
        private boolean measured;

        /** A pass has ended with a wrong guess for this put. */
        private boolean refuted;
    }

    private final FieldState field;
    private final Set<FieldNode> guessed = new LinkedHashSet<>();

    /** Of the puts that the fold has passed. */
    private final GuessRange range = new GuessRange();

    /** The puts whose guess awaits {@link #credit}, or a wider {@link #range}. */
    private final TreeSet<FieldNode> excluded = new TreeSet<>(FieldNode::compare);

    /** This many further hits earn little credit. */
    private int penalizedHitCount;

    private int credit;

    ShiftedPuts(FieldState field) {
        this.field = field;
    }

    static boolean isPutAfterGet(FieldNode node) {
        return findReader(node) != null;
    }

    /** Returns the previous step of the request of {@code node}, if that is a get and {@code node} is a put. */
    private static @Nullable FieldNode findReader(FieldNode node) {
        FieldNode other = node.access instanceof Access.Put ? node.previous : null;
        for (int count = 0; other != null && count < MAX_READER_DISTANCE; count++, other = other.previous) {
            if (other.requestId == node.requestId) {
                return other.access instanceof Access.Get ? other : null;
            }
        }
        return null;
    }

    private static @Nullable Value findRecordedValue(FieldNode reader) {
        return reader.exit == null ? reader.recordedBefore : reader.exit.recorded();
    }

    /** Returns the result of {@code access} at {@code reader}, or null unless that is a get of an integer. */
    private static @Nullable Long findResult(FieldNode reader, @Nullable Access access) {
        return access instanceof Access.Get(Value result)
                        && (result == null ? findRecordedValue(reader) : result) instanceof Value.Int(long number)
                ? number
                : null;
    }

    /** Returns the result that {@code reader} had before this repair, or null. */
    private static @Nullable Long findBaseResult(FieldNode reader) {
        return findResult(reader, reader.base == null ? reader.recorded : reader.base);
    }

    /** Returns the put of {@code node} for the present value at its get. Returns null if that needs no guess. */
    private static Value.@Nullable Int computeGuess(FieldNode node) {
        FieldNode reader = node.recordedAfter == null ? null : findReader(node);
        if (reader == null
                || !(node.access instanceof Access.Put(Value.Int(long written)))
                || !((reader.exit == null ? reader.recordedBefore : reader.exit.corrected())
                        instanceof Value.Int(long present))) {
            return null;
        }
        Long source = findBaseResult(reader);
        if (node.basis == null ? source == null : node.basis.refuted) {
            return null;
        }
        long guess = present + (node.basis == null ? written - Objects.requireNonNull(source) : node.basis.delta);
        return guess == written ? null : new Value.Int(guess);
    }

    /** Returns the state after {@code node} in the fold, which is {@code exit} unless its put is guessed. */
    @Nullable DirtyValue guessExit(FieldNode node, @Nullable DirtyValue exit) {
        if (node.access instanceof Access.Put(Value.Int(long written))) {
            range.addRealValue(written);
        }
        Value.Int guess = computeGuess(node);
        if (guess == null) {
            return exit;
        }
        Value recorded = Objects.requireNonNull(node.recordedAfter);
        DirtyValue guessedExit = guess.equals(recorded)
                ? null
                : new DirtyValue(recorded, guess, node.requestId, false, false, false, null);
        if (!Objects.equals(guessedExit, node.exit)) {
            if (credit == 0 || !range.allowsGuess(guess.value())) {
                excluded.add(node);
                return guessed.contains(node) ? node.exit : exit;
            }
            credit--;
        }
        guessed.add(node);
        field.scope.guessingFields.add(this);
        return guessedExit;
    }

    /**
     * Takes a put that its call has checked.
     *
     * @param followsOutdatedReply the step follows a reply to another input than the callee has now
     */
    void onChecked(FieldNode node, boolean followsOutdatedReply) {
        FieldNode reader = findReader(node);
        Long observed = reader == null ? null : findResult(reader, reader.access);
        if (reader == null || observed == null || !(node.access instanceof Access.Put(Value.Int(long written)))) {
            endGuess(node);
            return;
        }
        Basis basis = getBasis(node, reader);
        long previous = observed == basis.observed ? basis.source : basis.observed;
        basis.observed = observed;
        boolean keepsDelta = basis.measured && written - observed == basis.delta;
        updateBasis(node, basis, followsOutdatedReply && !keepsDelta ? previous : observed, written);
    }

    /**
     * Takes the put of a rerun that is invalid because the get's value has changed again. Its delta still holds.
     *
     * @param observed the result of that rerun's get
     */
    void onInvalidRerun(FieldNode node, long observed, long written, boolean followsOutdatedReply) {
        FieldNode reader = findReader(node);
        if (reader != null) {
            Basis basis = getBasis(node, reader);
            if (!basis.measured || !followsOutdatedReply) {
                updateBasis(node, basis, followsOutdatedReply ? basis.observed : observed, written);
            }
        }
    }

    private void updateBasis(FieldNode node, Basis basis, long source, long written) {
        boolean isHit = source != basis.source && written - source == basis.delta;
        boolean hasChanged = source != basis.source || written - source != basis.delta;
        boolean isMiss = source != basis.source && written == basis.source + basis.delta && guessed.contains(node);
        basis.source = source;
        basis.delta = written - source;
        basis.measured |= hasChanged;
        if (hasChanged) {
            field.markPending(node);
            endGuess(node);
        }
        if (isMiss) {
            discardGuesses();
        } else if (isHit) {
            addCredit();
        }
    }

    private void addCredit() {
        int guessCount = GUESSES_PER_HIT;
        if (penalizedHitCount > 0) {
            guessCount = --penalizedHitCount % PENALIZED_HITS_PER_GUESS == 0 ? 1 : 0;
        }
        credit = Math.min(MAX_CREDIT, credit + guessCount);
        for (int count = 0; count < guessCount && !excluded.isEmpty(); count++) {
            field.markPending(excluded.removeFirst());
        }
    }

    private Basis getBasis(FieldNode node, FieldNode reader) {
        if (node.basis == null) {
            Basis basis = new Basis();
            basis.source = Objects.requireNonNullElse(findBaseResult(reader), 0L);
            basis.observed = basis.source;
            if ((node.base == null ? node.recorded : node.base) instanceof Access.Put(Value.Int(long written))) {
                basis.delta = written - basis.source;
            }
            node.basis = basis;
            field.scope.byteCount += Basis.BYTES;
        }
        return node.basis;
    }

    /** Must precede a change of the access of {@code node}, and so its next fold guesses anew. */
    void endGuess(FieldNode node) {
        if (guessed.remove(node)) {
            foldAgain(node);
            if (guessed.isEmpty()) {
                field.scope.guessingFields.remove(this);
            }
        }
    }

    /** Takes back all guesses at the end of a pass. No call has checked them, so their puts are not guessed again. */
    void refuteGuesses() {
        for (FieldNode node : guessed) {
            FieldNode reader = findReader(node);
            if (reader != null && computeGuess(node) != null) {
                getBasis(node, reader).refuted = true;
            }
        }
        discardGuesses();
    }

    private void discardGuesses() {
        credit = 0;
        penalizedHitCount = PENALIZED_HITS;
        guessed.forEach(this::foldAgain);
        guessed.clear();
        field.scope.guessingFields.remove(this);
    }

    /** No step need have changed, but a get_all may have seen the guess. */
    private void foldAgain(FieldNode node) {
        field.markPending(node);
        field.key.onValuesChanged(node);
    }
}
