package dev.untaint.launcher;

import dev.untaint.api.Application;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceProcessConfig;
import dev.untaint.config.SpareNodeConfig;
import dev.untaint.runtime.ShardServer;
import dev.untaint.server.LogNode;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entry point of a node's process. SIGTERM closes the node gracefully. */
public final class NodeMain {
    private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);
    private static final int ERROR_BUFFER_BYTES = 1 << 20;
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

    private NodeMain() {}

    /** Takes the path of the cluster file and the name of the node. */
    public static void main(String[] arguments) {
        try {
            run(Path.of(arguments[0]), arguments[1]);
        } catch (Throwable e) {
            // The message comes last, because the launcher shows the end of the log.
            LOG.error("Start-up failed", e);
            LOG.error("Node {} cannot start: {}", arguments[1], e.toString());
            System.exit(1);
        }
    }

    /** Starts a node and blocks until the JVM exits. */
    public static void run(Path clusterFile, String nodeName) throws IOException, InterruptedException {
        ClusterFile cluster = clusterFile.endsWith(ClusterFile.FILE_NAME) && Files.exists(clusterFile)
                ? ClusterDirectory.open(clusterFile.toAbsolutePath().resolveSibling(""))
                        .readClusterFile()
                : ClusterFile.read(clusterFile);
        NodeConfig config = cluster.getNode(nodeName);
        CompletableFuture<Runnable> stopAction = new CompletableFuture<>();
        // A log node's start spends the proof that its disk is current, and only a graceful stop gives it another.
        Runnable shutdownHook = config instanceof ServiceProcessConfig
                ? () -> stopAction.getNow(() -> {}).run()
                : () -> stopAction.join().run();
        Runtime.getRuntime().addShutdownHook(new Thread(shutdownHook, "shutdown"));
        NonBlockingOutputStream errorStream;
        try {
            AutoCloseable node = startNode(clusterFile, config, () -> Applications.load(cluster.application()));
            // Only now, so that a failed start has written its error before the JVM exits.
            errorStream = NonBlockingOutputStream.start(System.err, ERROR_BUFFER_BYTES);
            stopAction.complete(() -> shutDown(node, errorStream));
        } finally {
            stopAction.complete(() -> {});
        }
        System.setErr(new PrintStream(errorStream, true, System.err.charset()));
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> handleUncaughtError(thread, error, errorStream));
        HostNameRefresher.start(clusterFile);
        // Only now, so that a second process for a running node, which fails to bind, leaves the file alone.
        NodeProcess.writePidFile(config, ProcessHandle.current().pid());
        LOG.info("Node {} started", nodeName);
        SerialHeapLimiter.run();
    }

    /** Starts a node in this JVM. {@code application} is called only for a service node. */
    static AutoCloseable startNode(Path clusterFile, NodeConfig node, Supplier<Application> application) {
        return switch (node) {
            case LogNodeConfig _, SpareNodeConfig _ -> LogNode.start(clusterFile, node.name());
            case ServiceProcessConfig _ -> ShardServer.start(clusterFile, node.name(), application.get());
        };
    }

    private static void shutDown(AutoCloseable node, NonBlockingOutputStream errorStream) {
        closeNode(node);
        drainErrors(errorStream);
    }

    /**
     * A node that has lost a thread would keep its ports and answer nothing. {@code -XX:+ExitOnOutOfMemoryError} covers
     * only the heap, and not the limit of threads. A graceful stop would need the lost thread.
     */
    private static void handleUncaughtError(Thread thread, Throwable error, NonBlockingOutputStream errorStream) {
        boolean isFatal = error instanceof OutOfMemoryError || error instanceof InternalError;
        try {
            LOG.error("Thread {} has failed{}", thread.getName(), isFatal ? ", so the node exits" : "", error);
            if (isFatal) {
                drainErrors(errorStream);
            }
        } finally {
            if (isFatal) {
                Runtime.getRuntime().halt(1);
            }
        }
    }

    private static void drainErrors(NonBlockingOutputStream errorStream) {
        try {
            var _ = errorStream.awaitDrained(DRAIN_TIMEOUT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    static void closeNode(AutoCloseable node) {
        try {
            node.close();
        } catch (Exception e) {
            LOG.error("Shutdown failed", e);
        }
    }
}
