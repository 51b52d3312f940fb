package dev.untaint.config;

import static dev.untaint.config.InvalidConfigException.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reloads the cluster file when it changes, which is how the new address of a replaced machine reaches its peers.
 *
 * <p>One thread polls the file's attributes and calls the listener. Polling needs no inotify instance, of
 * which Linux allows 128 per user by default. An invalid file, or one with another {@code cluster_id},
 * {@code tracking_enabled} or initial layout, is logged once and read again at each poll.
 */
public final class ClusterFileWatcher implements AutoCloseable {
    public static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(ClusterFileWatcher.class);

    private final Path file;
    private final Consumer<ClusterFile> listener;
    private final Thread poller =
            Thread.ofPlatform().daemon().name("cluster-file-watcher").unstarted(this::poll);
    private List<@Nullable Object> lastVersion;
    private boolean hasFailed;
    private boolean isListenerPending;
    private volatile ClusterFile current;

    private ClusterFileWatcher(Path file, Consumer<ClusterFile> listener) {
        this.file = file;
        this.listener = listener;
        this.lastVersion = readVersion(file);
        this.current = ClusterFile.read(file);
    }

    /** Reads {@code file}, or throws {@link InvalidConfigException}. The listener gets only later changes. */
    public static ClusterFileWatcher start(Path file, Consumer<ClusterFile> listener) {
        ClusterFileWatcher watcher = new ClusterFileWatcher(file, listener);
        watcher.poller.start();
        return watcher;
    }

    public ClusterFile getCurrent() {
        return current;
    }

    @Override
    public void close() {
        poller.interrupt();
    }

    private void poll() {
        try {
            while (true) {
                Thread.sleep(POLL_INTERVAL);
                List<@Nullable Object> version = readVersion(file);
                boolean hasChanged = !version.equals(lastVersion);
                lastVersion = version;
                if (hasChanged || hasFailed) {
                    reloadFile(hasChanged);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void reloadFile(boolean logsFailure) {
        try {
            ClusterFile next = ClusterFile.read(file);
            require(next.clusterId().equals(current.clusterId()), "cluster_id changed to %s", next.clusterId());
            require(
                    next.settings().trackingEnabled() == current.settings().trackingEnabled(),
                    "tracking_enabled changed to %s",
                    next.settings().trackingEnabled());
            require(
                    next.toTopology().getInitialDigest() == current.toTopology().getInitialDigest(),
                    "the initial layout changed; a node that came later must be listed in added_nodes");
            // After a failure of the listener, current already has the change.
            if (!next.equals(current) || isListenerPending) {
                current = next;
                isListenerPending = true;
                listener.accept(next);
                isListenerPending = false;
                LOG.info("Reloaded {}", file);
            }
            hasFailed = false;
        } catch (RuntimeException e) {
            hasFailed = true;
            if (logsFailure) {
                LOG.warn("Cannot apply the change to {}", file, e);
            }
        }
    }

    /** Returns attributes that differ between two versions of the file; empty if it is missing. */
    public static List<@Nullable Object> readVersion(Path file) {
        try {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            return Arrays.asList(attributes.fileKey(), attributes.lastModifiedTime(), attributes.size());
        } catch (IOException e) {
            return List.of();
        }
    }
}
