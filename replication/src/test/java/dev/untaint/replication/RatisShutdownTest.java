package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.IOUtils;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class RatisShutdownTest {
    @TempDir
    private Path directory;

    /** After a failed write, a thread of Ratis closes the log before the supervisor does. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaRestartsIfCacheEvictionWaitsForTheClosingLog(boolean isClosedByRatis) throws Exception {
        try (TestGroup group = new TestGroup(directory, TestGroup.SMALL_THRESHOLD_BYTES)) {
            group.assertConverges();
            TestReplica leader = group.awaitLeader();
            // The leader keeps old segments for a follower that is behind, but evicts them from its cache.
            group.getOthers(leader).getFirst().stop();
            group.commitCommands(24);
            RaftLog log = FieldSupport.EXTRACTION
                    .fieldValue("session.division", RaftServer.Division.class, leader.getLog())
                    .getRaftLog();
            var lock = FieldSupport.EXTRACTION.fieldValue("lock", ReentrantReadWriteLock.class, log);
            Thread eviction = FieldSupport.EXTRACTION
                                    .fieldValue("cacheEviction.daemon", AtomicReference.class, log)
                                    .get()
                            instanceof Thread thread
                    ? thread
                    : Thread.currentThread();
            int callCount = leader.getFactoryCallCount();
            lock.readLock().lock();
            try {
                if (isClosedByRatis) {
                    Thread writer =
                            Thread.ofPlatform().daemon().name("writer-close").start(() -> IOUtils.cleanup(null, log));
                    TestGroup.waitUntil("the writer's close", () -> lock.hasQueuedThread(writer));
                }
                leader.getLog().restartStateMachine(new IllegalStateException("injected failure"));
                if (isClosedByRatis) {
                    // A peer's status request may hold the lineage's monitor while it waits for the lock.
                    Thread supervisor = FieldSupport.EXTRACTION.fieldValue("thread", Thread.class, leader.getLog());
                    TestGroup.waitUntil(
                            "the supervisor to block",
                            () -> lock.hasQueuedThread(supervisor) || supervisor.getState() == Thread.State.BLOCKED);
                } else {
                    TestGroup.waitUntil(
                            "the close",
                            () -> Thread.getAllStackTraces().keySet().stream()
                                    .anyMatch(other ->
                                            other.getName().endsWith("-close") && lock.hasQueuedThread(other)));
                }
                for (long index = log.getStartIndex(); index < log.getNextIndex(); index++) {
                    assertThat(log.get(index)).isNotNull();
                }
                TestGroup.waitUntil("the eviction", () -> lock.hasQueuedThread(eviction));
            } finally {
                lock.readLock().unlock();
            }
            TestGroup.waitUntil("the restart", () -> leader.getFactoryCallCount() > callCount);
            group.startAll();
            group.assertConverges();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, true"})
    void watchdogInterruptsOnlyAJoinThatLastsForTwoSamples(int sampleCount, boolean expectsInterrupt) throws Exception {
        var permit = new Semaphore(0);
        AwaitToRun eviction = new AwaitToRun("eviction", permit::acquireUninterruptibly).start();
        TestGroup.waitUntil("the eviction", () -> {
            eviction.signal();
            return permit.hasQueuedThreads();
        });
        var isInterrupted = new FutureTask<>(() -> {
            eviction.close();
            return Thread.interrupted();
        });
        Thread closer = Thread.ofPlatform().daemon().start(isInterrupted);
        TestGroup.waitUntil("the join", () -> closer.getState() == Thread.State.WAITING);

        Set<Thread> joiningThreads = Set.of();
        for (int sample = 0; sample < sampleCount; sample++) {
            joiningThreads =
                    RatisShutdown.interruptStalledJoins(Map.of(closer, closer.getStackTrace()), joiningThreads);
        }
        permit.release();

        assertThat(isInterrupted.get()).isEqualTo(expectsInterrupt);
    }
}
