package dev.untaint.analysis.selection;

import dev.untaint.model.selector.Selector;

/** The {@link GroupHistory} of every log group, since the calls of one request may be in any of them. */
public interface RequestSource {
    /** Passes the results of {@link GroupHistory#forEachMarked} to {@code visitor}, one at a time. */
    void forEachMatch(Selector selector, GroupHistory.MatchVisitor visitor) throws InterruptedException;

    /** Returns the greatest result of {@link GroupHistory#findCoveredFromMillis}. */
    long findCoveredFromMillis(long retainedFromMillis) throws InterruptedException;

    /** Returns once each command up to {@code toMillis} is in the history, where a running first step is not yet. */
    void awaitRecords(long toMillis) throws InterruptedException;

    /** Returns those of {@code sortedIds} for which {@link GroupHistory#hasWritten} holds in any group. */
    long[] selectWriterIds(long[] sortedIds) throws InterruptedException;
}
