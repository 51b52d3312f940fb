package dev.untaint.replication;

import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a follower from requesting or granting pre-votes while a new term is being stored. The leader and then the
 * follower fsync the term's id before the first heartbeat, which exceeds an election timeout on slow disks. To Raft, a
 * refusal is a lost message. Thread-safe.
 */
final class PreVoteDelay {
    /** A vote takes one fsync and the leader's lineage takes two. The factor allows for a disk half as fast. */
    private static final int VOTE_DURATION_FACTOR = 4;

    /** The bound of the delay, unless slow votes have extended the election timeout. */
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private long maxDelayNanos = MAX_DELAY_NANOS;
    private int votedReplica;
    private long voteEndNanos;
    private long delayNanos;
    private int lineageUpdateCount;

    /** Estimates the candidate's time to store its term from the time that this replica took to store its vote. */
    synchronized void recordGrantedVote(int candidate, long startNanos, long endNanos) {
        votedReplica = candidate;
        voteEndNanos = endNanos;
        delayNanos = Math.min(VOTE_DURATION_FACTOR * (endNanos - startNanos), maxDelayNanos);
    }

    /** The timeout covers two votes, so the delay may last for two timeouts. */
    synchronized void setElectionTimeout(long timeoutMillis) {
        maxDelayNanos = Math.max(MAX_DELAY_NANOS, TimeUnit.MILLISECONDS.toNanos(2 * timeoutMillis));
    }

    synchronized void recordLeaderRequest() {
        delayNanos = 0;
    }

    synchronized void beginLineageUpdate() {
        lineageUpdateCount++;
    }

    synchronized void endLineageUpdate() {
        lineageUpdateCount--;
    }

    synchronized void checkElapsed(int candidate, long nowNanos) throws IOException {
        boolean hasRecentVote = delayNanos > 0 && nowNanos - voteEndNanos < delayNanos;
        if (lineageUpdateCount > 0 || (hasRecentVote && candidate != votedReplica)) {
            throw new IOException("replica " + candidate + " gets no pre-vote while a new term is being stored");
        }
    }
}
