package dev.untaint.replication;

import dev.untaint.model.lineage.LossAcceptance;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Identifies the history of a replica's log. Raft matches entries by term and index, which two histories of the same
 * group can share. So each leader draws an id for its term, and a replica stores it before any entry of that term.
 *
 * @param terms the oldest and the newest terms that had a leader, in order, whether or not this log has their entries
 * @param prunedTerm the newest term that was dropped from {@code terms}, or 0
 * @param lastUseMillis see {@link CheckpointedStateMachine#getLastUseMillis}
 */
record LogLineage(List<Term> terms, long prunedTerm, long lastUseMillis, Progress progress) {
    /** The number of newest terms that are kept. */
    static final int MAX_TERMS = 256;

    /**
     * The oldest terms are never dropped, so that two replicas of one history share an id however far apart they are.
     */
    static final int OLDEST_TERM_COUNT = 16;

    static final LogLineage EMPTY =
            new LogLineage(List.of(), 0, 0, Progress.of(LossAcceptance.NONE, TermIndex.INITIAL_VALUE, _ -> -1));

    /** The entries of term {@code number} follow the entry at {@code previousTerm} and {@code previousIndex}. */
    record Term(long number, long id, long previousTerm, long previousIndex) {}

    /**
     * Lower bounds of what the replicas must hold. An acceptance voids the bounds from before it.
     *
     * @param commitIndexes for each replica, a committed index that it had fsynced
     */
    record Progress(LossAcceptance acceptance, long committedTerm, long committedIndex, List<Long> commitIndexes) {
        Progress {
            if (commitIndexes.size() != ReplicaOptions.REPLICA_COUNT) {
                throw new IllegalArgumentException("commitIndexes must have 3 elements, got " + commitIndexes);
            }
        }

        static Progress of(LossAcceptance acceptance, TermIndex committed, IntToLongFunction commitIndexes) {
            return new Progress(
                    acceptance,
                    committed.getTerm(),
                    committed.getIndex(),
                    IntStream.range(0, ReplicaOptions.REPLICA_COUNT)
                            .mapToLong(commitIndexes)
                            .boxed()
                            .toList());
        }

        TermIndex getCommitted() {
            return TermIndex.valueOf(committedTerm, committedIndex);
        }

        Progress merge(Progress other) {
            if (acceptance.timeMillis() != other.acceptance.timeMillis()) {
                return acceptance.isAfter(other.acceptance) ? this : other;
            }
            return of(
                    acceptance,
                    Collections.max(List.of(getCommitted(), other.getCommitted())),
                    replica -> Math.max(commitIndexes.get(replica), other.commitIndexes.get(replica)));
        }
    }

    /** Adds what {@code other} knows. The two must not have diverged. */
    LogLineage merge(LogLineage other) {
        return new LogLineage(
                        terms,
                        Math.max(prunedTerm, other.prunedTerm),
                        Math.max(lastUseMillis, other.lastUseMillis),
                        progress.merge(other.progress))
                .withTerms(other.terms);
    }

    /** Adds those of {@code added} whose number is new. */
    LogLineage withTerms(List<Term> added) {
        NavigableMap<Long, Term> merged = indexTerms();
        added.forEach(term -> merged.putIfAbsent(term.number, term));
        long pruned = prunedTerm;
        List<Term> kept = new ArrayList<>(merged.values());
        while (kept.size() > OLDEST_TERM_COUNT + MAX_TERMS) {
            pruned = Math.max(pruned, kept.remove(OLDEST_TERM_COUNT).number);
        }
        return new LogLineage(List.copyOf(kept), pruned, lastUseMillis, progress);
    }

    LogLineage withProgress(Progress next, long useMillis) {
        return new LogLineage(terms, prunedTerm, Math.max(lastUseMillis, useMillis), progress.merge(next));
    }

    /**
     * Returns whether a log with this lineage that ends at {@code lastEntry} contradicts {@code other}, or cannot prove
     * that it does not. Within one history that never happens, whatever uncommitted entries the log has.
     */
    boolean contradicts(TermIndex lastEntry, LogLineage other) {
        NavigableMap<Long, Term> ownTerms = indexTerms();
        if (other.terms.stream()
                .anyMatch(term -> !ownTerms.getOrDefault(term.number, term).equals(term))) {
            return true;
        }
        if (lastEntry.getIndex() >= 0 && lastEntry.getTerm() <= other.prunedTerm) {
            return true;
        }
        // Entries without an id are from a release that drew none, so they precede every term that has one.
        if (prunedTerm == 0
                && !other.terms.isEmpty()
                && findLastEntryUpTo(0, lastEntry, ownTerms).getTerm() >= other.terms.getFirst().number) {
            return true;
        }
        // Raft's leader completeness: a log that has passed a committed entry contains it.
        TermIndex committed = other.progress.getCommitted();
        TermIndex head = Collections.max(List.of(lastEntry, progress.getCommitted()));
        TermIndex found = findLastEntryUpTo(committed.getTerm(), head, ownTerms);
        return head.compareTo(committed) >= 0
                && (found.getTerm() < committed.getTerm() || found.getIndex() < committed.getIndex());
    }

    /** Follows the log back from {@code entry} until a term is at most {@code maxTerm}, or has no id. */
    private static TermIndex findLastEntryUpTo(long maxTerm, TermIndex entry, NavigableMap<Long, Term> terms) {
        TermIndex found = entry;
        for (Term term : terms.reversed().values()) {
            if (term.number > maxTerm && term.number == found.getTerm()) {
                found = TermIndex.valueOf(term.previousTerm, term.previousIndex);
            }
        }
        return found;
    }

    private NavigableMap<Long, Term> indexTerms() {
        NavigableMap<Long, Term> termsByNumber = new TreeMap<>();
        terms.forEach(term -> termsByNumber.put(term.number, term));
        return termsByNumber;
    }
}
