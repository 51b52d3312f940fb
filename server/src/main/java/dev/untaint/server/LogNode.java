package dev.untaint.server;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.server.admin.AdminServer;
import dev.untaint.server.replica.NodeReplicas;
import dev.untaint.transport.NodeHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;

/** A running log node. It may be killed at any time: all that it has acknowledged is in the replicated logs. */
public final class LogNode implements AutoCloseable {
    /** The parts that have started, the last one first. */
    private final Deque<Runnable> closeActions = new ArrayDeque<>();

    private LogNode() {}

    /** Binds the node's ports and returns. The replicas join their groups in the background. */
    public static LogNode start(Path clusterFile, String nodeName) {
        LogNodeConfig config = ClusterFile.read(clusterFile).getLogNode(nodeName);
        config.createDataDirectory();
        LogNode node = new LogNode();
        try {
            node.startParts(clusterFile, config);
            return node;
        } catch (IOException error) {
            node.close();
            // The message of a FileSystemException may be only a path, with the reason in its class.
            throw new UncheckedIOException(
                    error instanceof FileSystemException
                            ? "cannot use data_directory " + config.dataDirectory() + ": " + error
                            : error.getMessage(),
                    error);
        } catch (RuntimeException error) {
            node.close();
            throw error;
        }
    }

    private void startParts(Path clusterFile, LogNodeConfig config) throws IOException {
        NodeHost host = new NodeHost(clusterFile, config, getTracerThreadCount());
        closeActions.push(host::close);
        NodeReplicas replicas = new NodeReplicas(host, config);
        closeActions.push(replicas::close);
        replicas.start();
        AdminServer admin = new AdminServer(replicas, host::getClusterFile);
        closeActions.push(admin::close);
        admin.start(config.getHttpAddress());
    }

    /** Leaves cores for the event loop and for replication, so that live traffic comes first. */
    private static int getTracerThreadCount() {
        return Integer.getInteger(
                "untaint.tracer.threads", Math.clamp(Runtime.getRuntime().availableProcessors() - 2, 2, 8));
    }

    @Override
    public void close() {
        while (!closeActions.isEmpty()) {
            closeActions.pop().run();
        }
    }
}
