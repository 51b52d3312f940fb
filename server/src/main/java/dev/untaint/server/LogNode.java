package dev.untaint.server;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.Spares;
import dev.untaint.control.membership.NodeReport;
import dev.untaint.model.placement.ReplacementTable;
import dev.untaint.server.admin.AdminServer;
import dev.untaint.server.admin.IdleServer;
import dev.untaint.server.replica.NodeReplicas;
import dev.untaint.server.replica.ReplacementMonitor;
import dev.untaint.transport.NodeHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running log node or spare. It may be killed at any time: all that it has acknowledged is in the replicated logs.
 *
 * <p>The replacements decide its {@link Role}, which starts again if one of them turns out to be of another cluster.
 */
public final class LogNode implements AutoCloseable {
    /** Begins the reason for which a replaced node is not ready. */
    public static final String REPLACED_MESSAGE = "this node has been replaced by ";

    private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);
    private static final String UNCONFIRMED_MESSAGE = "no other replica of its group confirms that this spare has"
            + " replaced a log node; its data_directory may be from an earlier cluster";
    private static final long ROUND_INTERVAL_MILLIS = 1_000;

    private enum Role {
        SPARE,
        /** A spare with a replacement that no peer has reported. */
        UNCONFIRMED,
        REPLICA,
        REPLACED
    }

    private final Path clusterFile;
    private final NodeConfig config;
    private final ReplacementMonitor monitor;
    private final ScheduledExecutorService rounds = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("replacement-monitor").factory());

    /** The parts of the role that have started, the last one first. */
    private final Deque<Runnable> closeActions = new ArrayDeque<>();

    private @Nullable Role role;
    private volatile @Nullable NodeReplicas replicas;
    private volatile ReplacementTable appliedTable = ReplacementTable.EMPTY;

    private LogNode(Path clusterFile, NodeConfig config) throws IOException {
        this.clusterFile = clusterFile;
        this.config = config;
        monitor = new ReplacementMonitor(clusterFile, config);
    }

    /** Binds the node's ports and returns. The replicas join their groups in the background. */
    public static LogNode start(Path clusterFile, String nodeName) {
        NodeConfig config = ClusterFile.read(clusterFile).getLogNodeOrSpare(nodeName);
        config.createDataDirectory();
        try {
            LogNode node = new LogNode(clusterFile, config);
            node.startFirstRole();
            return node;
        } catch (IOException error) {
            // The message of a FileSystemException may be only a path, with the reason in its class.
            throw new UncheckedIOException(
                    error instanceof FileSystemException
                            ? "cannot use data_directory " + config.dataDirectory() + ": " + error
                            : error.getMessage(),
                    error);
        }
    }

    /** A round comes first, so that a node which was replaced while it was down does not disturb its successor. */
    private void startFirstRole() throws IOException {
        try {
            monitor.runRound(null);
            followTable();
        } catch (IOException | RuntimeException error) {
            close();
            throw error;
        }
        var _ = rounds.scheduleWithFixedDelay(
                this::runRound, ROUND_INTERVAL_MILLIS, ROUND_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void runRound() {
        try {
            monitor.runRound(replicas);
            followTable();
        } catch (IOException | RuntimeException | Error error) {
            LOG.error("Cannot follow the replacements of log nodes; retrying", error);
        }
    }

    private void followTable() throws IOException {
        ReplacementTable table = monitor.getTable();
        ClusterFile cluster = monitor.getClusterFile(table);
        if (!table.replacements().containsAll(appliedTable.replacements())) {
            LOG.warn("The replacements {} include some of another cluster; continuing with {}", appliedTable, table);
            stopRole();
        }
        String successor = Spares.findSuccessor(config, table);
        if (successor != null) {
            if (role != Role.REPLACED) {
                LOG.warn("{}{}; its files stay in {}", REPLACED_MESSAGE, successor, config.dataDirectory());
                startIdleRole(Role.REPLACED, cluster, REPLACED_MESSAGE + successor);
            }
        } else if (cluster.getNode(config.name()) instanceof LogNodeConfig replica) {
            if (replicas == null) {
                if (config instanceof LogNodeConfig || monitor.isOwnReplacementConfirmed()) {
                    startReplicaRole(replica, table);
                } else if (role != Role.UNCONFIRMED) {
                    LOG.info("Waiting for a peer to confirm that {} has replaced a log node", config.name());
                    startIdleRole(Role.UNCONFIRMED, cluster, UNCONFIRMED_MESSAGE);
                }
            } else if (!table.equals(appliedTable)) {
                replicas.applyReplacements(table);
            }
        } else if (role != Role.SPARE) {
            startIdleRole(Role.SPARE, cluster, "");
        }
        appliedTable = table;
        NodeReplicas running = replicas;
        ReplacementTable provenTable = monitor.findProvenTable();
        if (running != null && provenTable != null) {
            running.announceReplacements(provenTable);
        }
    }

    private void startIdleRole(Role next, ClusterFile cluster, String unreadyReason) {
        stopRole();
        Supplier<String> error = () -> next == Role.SPARE ? monitor.getDiskError() : unreadyReason;
        IdleServer server = new IdleServer(
                cluster, config, error, () -> monitor.createReport(error.get().isEmpty(), appliedTable));
        closeActions.push(server::close);
        server.start();
        role = next;
    }

    private void startReplicaRole(LogNodeConfig replica, ReplacementTable table) throws IOException {
        stopRole();
        NodeHost host = new NodeHost(clusterFile, replica, getTracerThreadCount());
        closeActions.push(host::close);
        host.applyReplacements(table);
        NodeReplicas started = new NodeReplicas(
                host, replica, monitor.getClusterFile(ReplacementTable.EMPTY).getPreferredLeader(replica.group()));
        closeActions.push(started::close);
        started.start();
        AdminServer admin = new AdminServer(started, host::getClusterFile, () -> createReport(started));
        closeActions.push(admin::close);
        admin.start(new InetSocketAddress(
                host.getClusterFile().settings().getBindHost(replica),
                replica.adminUrl().getPort()));
        replicas = started;
        role = Role.REPLICA;
    }

    private NodeReport createReport(NodeReplicas started) {
        return monitor.createReport(started.getError().isEmpty(), appliedTable);
    }

    private void stopRole() {
        role = null;
        replicas = null;
        while (!closeActions.isEmpty()) {
            closeActions.pop().run();
        }
    }

    /** The pool uses fewer threads while live traffic needs the cores. */
    private static int getTracerThreadCount() {
        return Integer.getInteger(
                "untaint.tracer.threads", Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8));
    }

    @Override
    public void close() {
        rounds.close();
        stopRole();
        monitor.close();
    }
}
