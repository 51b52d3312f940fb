package dev.untaint.replication;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;

/** Closes Ratis 3.3.0, which has two ways of never returning from that. */
final class RatisShutdown {
    private static final long APPLY_POLL_NANOS = 1_000_000;

    /** Longer than the 3 s for which Ratis waits for its log writer. */
    private static final Duration DEADLOCK_TIMEOUT = Duration.ofSeconds(5);

    private RatisShutdown() {}

    /** The division must get no further append requests. */
    static void closeDivision(RaftServer.Division division, ReplicaOptions options) {
        // The close joins the apply thread, which spins forever if it fails to read a committed entry meanwhile.
        while (division.getInfo().getLifeCycleState() == LifeCycle.State.RUNNING
                && division.getInfo().getLastAppliedIndex()
                        < division.getRaftLog().getLastCommittedIndex()) {
            LockSupport.parkNanos(APPLY_POLL_NANOS);
        }
        // It holds the log's lock while it joins the cache eviction thread, which may wait for that lock. After an
        // interrupt, it skips that join and releases everything else.
        Thread closer = options.newThreadBuilder("close").start(division::close);
        try {
            while (!closer.join(DEADLOCK_TIMEOUT)) {
                closer.interrupt();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
