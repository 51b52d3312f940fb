package dev.untaint.benchmarks.verification;

import dev.untaint.client.AdminClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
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

    /** Returns the body of a GET of {@code path} on this group. */
    byte[] download(String path) throws InterruptedException {
        String target = path + (path.contains("?") ? "&" : "?") + "group=" + group;
        return retries.run("GET " + target, _ -> {
            int index = replicaIndex.get();
            try {
                return downloadOnce(replicas.get(index), target);
            } catch (IOException | RuntimeException e) {
                replicaIndex.compareAndSet(index, (index + 1) % replicas.size());
                throw e;
            }
        });
    }

    /** The HTTP client has no timeout for a body, so another thread reads it, and an interrupt ends that. */
    private byte[] downloadOnce(AdminClient replica, String target) throws IOException, InterruptedException {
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
                if (waitUntilDone(transfer)) {
                    return body.toByteArray();
                }
            }
            throw new IOException(
                    "no byte arrived for " + retries.stallTimeout().toMillis() + " ms");
        } finally {
            transfer.cancel(true);
        }
    }

    private boolean waitUntilDone(FutureTask<Long> transfer) throws IOException, InterruptedException {
        try {
            transfer.get(retries.stallTimeout().toNanos(), TimeUnit.NANOSECONDS);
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
