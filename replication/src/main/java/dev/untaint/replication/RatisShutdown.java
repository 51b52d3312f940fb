package dev.untaint.replication;

import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.LifeCycle;

/** Closes Ratis 3.3.0, which has two ways of never returning from that. */
final class RatisShutdown {
    private static final long APPLY_POLL_NANOS = 1_000_000;

    /** Two intervals are longer than the 3 s for which Ratis waits for its log writer. */
    private static final long SAMPLE_INTERVAL_MILLIS = 2_500;

    private RatisShutdown() {}

    /** The division must get no further append requests. */
    static void closeDivision(RaftServer.Division division, ReplicaOptions options) {
        // The close joins the apply thread, which spins forever if it fails to read a committed entry meanwhile.
        while (division.getInfo().getLifeCycleState() == LifeCycle.State.RUNNING
                && division.getInfo().getLastAppliedIndex()
                        < division.getRaftLog().getLastCommittedIndex()) {
            LockSupport.parkNanos(APPLY_POLL_NANOS);
        }
        // The watchdog may interrupt the closing thread, which must therefore not be the supervisor.
        Threads.joinThread(options.newThreadBuilder("close").start(division::close));
    }

    /**
     * Resolves deadlocks of a closing log until {@code closeSignal} is at zero. The closing thread holds the log's lock
     * while it joins the cache eviction thread, which may wait for that lock. After an interrupt, it skips that join
     * and releases everything else. After a failed write it is a thread of Ratis, and the supervisor may wait for the
     * lock too.
     */
    static void startWatchdog(CountDownLatch closeSignal, ReplicaOptions options) {
        options.newThreadBuilder("watchdog").start(() -> {
            try {
                Set<Thread> joiningThreads = Set.of();
                while (!closeSignal.await(SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
                    joiningThreads = interruptStalledJoins(Thread.getAllStackTraces(), joiningThreads);
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    /**
     * Returns the threads that join an eviction thread, and interrupts those that are also in {@code previousThreads}.
     * One sample is no evidence of a deadlock, since another replica of this JVM may just be closing.
     */
    static Set<Thread> interruptStalledJoins(
            Map<Thread, StackTraceElement[]> stackTraces, Set<Thread> previousThreads) {
        Set<Thread> threads = stackTraces.entrySet().stream()
                .filter(entry -> Arrays.stream(entry.getValue()).anyMatch(RatisShutdown::isEvictionJoin))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        threads.stream().filter(previousThreads::contains).forEach(Thread::interrupt);
        return threads;
    }

    private static boolean isEvictionJoin(StackTraceElement frame) {
        return frame.getClassName().equals(AwaitToRun.class.getName())
                && frame.getMethodName().equals("close");
    }
}
