package dev.untaint.benchmarks.verification;

import dev.untaint.client.AdminClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Downloads from the replicas of one log group, any of which relays to the leader. A download that fails, breaks off
 * or stalls starts again on the next replica, so the caller sees only whole responses. Thread-safe.
 */
final class GroupClient implements AutoCloseable {
    private final int group;
    private final List<AdminClient> replicas;
    private final RetryPolicy retries;
    private final AtomicInteger replicaIndex = new AtomicInteger();

    /** Takes over {@code replicas}, which must not retry by themselves. The first one is tried first. */
    GroupClient(int group, List<AdminClient> replicas, RetryPolicy retries) {
        this.group = group;
        this.replicas = replicas;
        this.retries = retries;
    }

    int getGroup() {
        return group;
    }

    /** Returns the body of a GET of {@code path} on this group. */
    byte[] download(String path) throws InterruptedException {
        String target = path + (path.contains("?") ? "&" : "?") + "group=" + group;
        var stallCount = new AtomicInteger();
        return retries.run("GET " + target, _ -> {
            int index = replicaIndex.get();
            try {
                return downloadOnce(replicas.get(index), target, stallCount);
            } catch (IOException | RuntimeException e) {
                replicaIndex.compareAndSet(index, (index + 1) % replicas.size());
                throw e;
            }
        });
    }

    /** The HTTP client has no timeout for a body, so another thread reads it, and an interrupt ends that. */
    private byte[] downloadOnce(AdminClient replica, String target, AtomicInteger stallCount)
            throws IOException, InterruptedException {
        // A list is silent while its scan skips records, so a fixed timeout could fail every attempt.
        Duration timeout = retries.stallTimeout().multipliedBy(1L << stallCount.get());
        var body = new ByteArrayOutputStream();
        var transfer = new FutureTask<>(() -> {
            try (InputStream in = replica.openList(target)) {
                return in.transferTo(body);
            }
        });
        Thread.startVirtualThread(transfer);
        try {
            for (int byteCount = -1; byteCount < body.size(); ) {
                byteCount = body.size();
                if (waitUntilDone(transfer, timeout)) {
                    return body.toByteArray();
                }
            }
            stallCount.incrementAndGet();
            throw new IOException("no byte arrived for " + timeout.toMillis() + " ms");
        } finally {
            transfer.cancel(true);
        }
    }

    private static boolean waitUntilDone(FutureTask<Long> transfer, Duration timeout)
            throws IOException, InterruptedException {
        try {
            transfer.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
            return true;
        } catch (TimeoutException _) {
            return false;
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException cause) {
                throw cause;
            }
            throw new IOException("the response is incomplete: " + e.getCause(), e);
        }
    }

    @Override
    public void close() {
        replicas.forEach(AdminClient::close);
    }
}
