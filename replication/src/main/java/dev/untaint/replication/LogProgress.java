package dev.untaint.replication;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.ratis.server.raftlog.RaftLog;

/** The indexes that a replica's threads have last seen. Unlike those of Ratis, they are read without a lock. */
final class LogProgress {
    private final AtomicLongArray matchIndexes = new AtomicLongArray(ReplicaOptions.REPLICA_COUNT);
    private volatile long lastIndex = RaftLog.INVALID_LOG_INDEX;

    /** The commands in the files are older than the session. */
    private volatile long commandNanos = System.nanoTime();

    /** Call it before a command of any leader enters the log. */
    synchronized void recordCommand() {
        commandNanos = System.nanoTime();
    }

    long getCommandAgeMillis() {
        long lastNanos = commandNanos;
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastNanos);
    }

    long getLastIndex() {
        return lastIndex;
    }

    void setLastIndex(long index) {
        lastIndex = index;
    }

    long getMatchIndex(int replica) {
        return matchIndexes.get(replica);
    }

    void setMatchIndex(int replica, long index) {
        matchIndexes.set(replica, index);
    }
}
