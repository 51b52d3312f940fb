package dev.untaint.testkit;

import dev.untaint.client.CallResponse;
import dev.untaint.client.ServiceClient;
import dev.untaint.config.ClusterFile;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;

/**
 * Closed-loop commands on the {@code script} application. Each increments a counter on {@code s0}, and on {@code s1}
 * one by a call and one by a child request.
 */
final class CounterLoad implements AutoCloseable {
    static final int KEY_COUNT = 32;
    private static final int THREAD_COUNT = 4;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final ServiceClient client;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicLongArray acknowledgedCounts = new AtomicLongArray(KEY_COUNT);
    private final AtomicLongArray sentCounts = new AtomicLongArray(KEY_COUNT);
    private final Collection<String> failures = new ConcurrentLinkedQueue<>();
    private final AtomicLong requestCount = new AtomicLong();
    private final AtomicLong maxLatencyNanos = new AtomicLong();
    private volatile boolean stopped;

    CounterLoad(ClusterFile cluster) {
        client = new ServiceClient(cluster);
        for (int thread = 0; thread < THREAD_COUNT; thread++) {
            executor.execute(this::runCommands);
        }
    }

    static String getKey(int index) {
        return "key-" + index;
    }

    private void runCommands() {
        while (!stopped) {
            int index = (int) (requestCount.getAndIncrement() % KEY_COUNT);
            String key = getKey(index);
            var ops = Op.toJson(Op.add("count", 1), Op.call(key, Op.add("called", 1)), Op.send(key, Op.add("sent", 1)));
            sentCounts.incrementAndGet(index);
            long startNanos = System.nanoTime();
            try {
                CallResponse response = client.call("user", "s0", key, "command", Map.of("ops", ops));
                response.requireSuccess();
                acknowledgedCounts.incrementAndGet(index);
            } catch (RuntimeException | InterruptedException e) {
                failures.add(e.toString());
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
            maxLatencyNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
        }
    }

    /** Returns the longest latency since the last call. */
    Duration takeMaxLatency() {
        return Duration.ofNanos(maxLatencyNanos.getAndSet(0));
    }

    long getAcknowledgedCount(int keyIndex) {
        return acknowledgedCounts.get(keyIndex);
    }

    long getSentCount(int keyIndex) {
        return sentCounts.get(keyIndex);
    }

    Collection<String> getFailures() {
        return failures;
    }

    @Override
    public void close() {
        stopped = true;
        executor.close();
        client.close();
    }
}
