package dev.untaint.launcher;

import dev.untaint.api.Application;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs all nodes of a cluster inside this JVM, on real sockets and disks. Not thread-safe. */
public final class InProcessCluster implements AutoCloseable {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final Map<String, AutoCloseable> runningNodes = new HashMap<>();
    private final ClusterDirectory directory;
    private final ClusterFile clusterFile;
    private final Application application;

    private InProcessCluster(ClusterDirectory directory, Application application) {
        this.directory = directory;
        this.clusterFile = directory.readClusterFile();
        this.application = application;
    }

    /** Starts every node and returns when all serve. On failure it stops those that it started. */
    public static InProcessCluster start(ClusterDirectory directory, Application application)
            throws InterruptedException {
        InProcessCluster cluster = new InProcessCluster(directory, application);
        try {
            cluster.up();
            return cluster;
        } catch (RuntimeException | InterruptedException e) {
            cluster.close();
            throw e;
        }
    }

    public ClusterFile getClusterFile() {
        return clusterFile;
    }

    /** Starts every stopped node and returns when all serve. */
    public void up() throws InterruptedException {
        clusterFile.nodes().forEach(node -> startNode(node.name()));
        Readiness readiness = new Readiness(clusterFile);
        Instant deadline = Instant.now().plus(READY_TIMEOUT);
        for (NodeConfig node : clusterFile.nodes()) {
            while (!readiness.isReady(node)) {
                if (Instant.now().isAfter(deadline)) {
                    throw new LaunchException("node %s did not become ready within %d s"
                            .formatted(node.name(), READY_TIMEOUT.toSeconds()));
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Starts the node if it is stopped, without waiting for it to serve. */
    public void startNode(String name) {
        runningNodes.computeIfAbsent(
                name,
                _ -> NodeMain.startNode(directory.getClusterFilePath(), clusterFile.getNode(name), () -> application));
    }

    /** Stops the node gracefully if it is running. */
    public void stopNode(String name) {
        AutoCloseable node = runningNodes.remove(name);
        if (node != null) {
            NodeMain.closeNode(node);
        }
    }

    /** Stops the shards, and then the log nodes. The data stays, and {@link #up} resumes the cluster. */
    @Override
    public void close() {
        // Shards that stop together serve each other's running child requests.
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            clusterFile.getServiceNodes().stream()
                    .map(node -> runningNodes.remove(node.name()))
                    .filter(Objects::nonNull)
                    .forEach(node -> threads.execute(() -> NodeMain.closeNode(node)));
        }
        clusterFile.nodes().forEach(node -> stopNode(node.name()));
    }
}
