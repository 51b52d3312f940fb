package dev.untaint.backup;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;

/** Takes a backup at a fixed interval, and outlasts any outage of the store or of the cluster. */
public final class ContinuousBackup {
    /** A cluster is usually back after an election, and each attempt with a store that is down costs it a cut. */
    private static final Duration CLUSTER_RETRY_INTERVAL = Duration.ofMillis(200);

    private ContinuousBackup() {}

    /** Runs until the thread is interrupted. {@code log} gets each new error, and each recovery. */
    public static void runBackups(BackupWriter writer, Duration interval, Consumer<String> log)
            throws InterruptedException {
        String lastError = "no backup yet";
        while (true) {
            long nextNanos = System.nanoTime() + interval.toNanos();
            try {
                Instant time = writer.attemptBackup();
                if (!lastError.isEmpty()) {
                    log.accept("The backup of " + time + " is complete, and further ones follow.");
                }
                lastError = "";
            } catch (IOException error) {
                if (!lastError.equals(error.getMessage())) {
                    log.accept("The backup has failed, and is repeated: " + error.getMessage());
                }
                lastError = String.valueOf(error.getMessage());
                if (error instanceof ClusterExport.UnavailableException) {
                    nextNanos = System.nanoTime() + CLUSTER_RETRY_INTERVAL.toNanos();
                }
            }
            Thread.sleep(Duration.ofNanos(Math.max(0, nextNanos - System.nanoTime())));
        }
    }
}
