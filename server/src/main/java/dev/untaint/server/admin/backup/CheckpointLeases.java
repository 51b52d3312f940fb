package dev.untaint.server.admin.backup;

import dev.untaint.replication.LogExport.LeasedCheckpoint;
import dev.untaint.server.admin.format.ApiException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The checkpoints that backups are reading. A lease ends when it is not used for a while. Thread-safe. */
final class CheckpointLeases {
    /** Each lease can keep a whole history's files from being deleted. */
    private static final int MAX_LEASES = 8;

    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    private static final class Lease {
        final LeasedCheckpoint checkpoint;
        long useNanos = System.nanoTime();

        Lease(LeasedCheckpoint checkpoint) {
            this.checkpoint = checkpoint;
        }
    }

    private final LinkedHashMap<String, Lease> leases = new LinkedHashMap<>();

    /** Returns the id of the new lease. At the limit, it replaces the one that was used least recently. */
    synchronized String addLease(LeasedCheckpoint checkpoint) {
        if (leases.size() == MAX_LEASES) {
            endLease(leases.firstEntry().getKey());
        }
        String id = UUID.randomUUID().toString();
        leases.put(id, new Lease(checkpoint));
        endLeaseIfIdle(id);
        return id;
    }

    /** Renews the lease, or throws 410 if it has ended. */
    synchronized LeasedCheckpoint getCheckpoint(String id) {
        Lease lease = leases.get(id);
        if (lease == null) {
            throw ApiException.createExpired("the lease " + id + " of a checkpoint has ended");
        }
        lease.useNanos = System.nanoTime();
        leases.putLast(id, lease);
        return lease.checkpoint;
    }

    synchronized void endLease(String id) {
        Lease lease = leases.remove(id);
        if (lease != null) {
            lease.checkpoint.release().run();
        }
    }

    private synchronized void endLeaseIfIdle(String id) {
        Lease lease = leases.get(id);
        long remainingNanos = lease == null ? 0 : lease.useNanos + IDLE_TIMEOUT.toNanos() - System.nanoTime();
        if (remainingNanos <= 0) {
            endLease(id);
        } else {
            CompletableFuture.delayedExecutor(remainingNanos, TimeUnit.NANOSECONDS)
                    .execute(() -> endLeaseIfIdle(id));
        }
    }
}
