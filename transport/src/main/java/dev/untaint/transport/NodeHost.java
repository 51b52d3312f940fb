package dev.untaint.transport;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.ClusterFileWatcher;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.tls.CertificateMonitor;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.ReplacementTable;
import dev.untaint.protocol.environment.Environment;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.SplittableRandom;

/**
 * The production {@link Environment} of one node: its event loop, clock, transport and background threads.
 *
 * <p>Create it, build the state machines on {@link #getEnvironment}, then call {@link #start}. Messages sent before
 * that are dropped. No method may block the loop, so call {@link #start} and {@link #close} from another thread.
 */
public final class NodeHost implements AutoCloseable {
    /** Bounds the delay per hop while the machine is short of CPU; 0 disables pacing. See journal/turn-pacing.md. */
    private static final long MAX_TURN_INTERVAL_MICROS = Long.getLong("untaint.maxTurnIntervalMicros", 3_000);

    private final CertificateMonitor certificates;
    private final ClusterFileWatcher watcher;
    private final NodeEventLoop loop;
    private final BackgroundPool background;
    private final Transport transport;
    private final Environment environment;

    /** Creates the host of {@code node}, which follows changes of addresses in {@code clusterFile}. */
    public NodeHost(Path clusterFile, NodeConfig node, int backgroundParallelism) {
        boolean isLogNode = NodeIds.isLogNode(node.getNodeId());
        certificates = new CertificateMonitor(ClusterFile.read(clusterFile), node.name());
        watcher = ClusterFileWatcher.start(clusterFile, changed -> {});
        // A log node is not paced: each link of a taint chain that crosses groups would pay the delay.
        loop = new NodeEventLoop(node.name(), isLogNode ? 0 : MAX_TURN_INTERVAL_MICROS);
        background = new BackgroundPool(loop, backgroundParallelism);
        transport = new Transport(loop, watcher::getCurrent, node.getNodeId(), TransportOptions.DEFAULT);
        environment = new Environment(new SystemClock(loop), transport, background, new SplittableRandom(createSeed()));
    }

    /** Returns the current file, with each spare in place of the log node that it has replaced. */
    public ClusterFile getClusterFile() {
        return transport.getDirectory().getClusterFile();
    }

    /** Is for a log node that {@code table} does not replace. */
    public void applyReplacements(ReplacementTable table) {
        getDirectory().addReplacements(table);
    }

    /** Passes {@code table} on to the services' processes, which never forget a replacement. */
    public void announceReplacements(ReplacementTable table) {
        transport.announceReplacements(table);
    }

    /** Returns the current file without any replacements. */
    public ClusterFile getWrittenClusterFile() {
        return watcher.getCurrent();
    }

    public CertificateMonitor getCertificates() {
        return certificates;
    }

    public NodeDirectory getDirectory() {
        return transport.getDirectory();
    }

    public NodeEventLoop getLoop() {
        return loop;
    }

    /** Returns the environment, whose network and random generator are confined to the loop. */
    public Environment getEnvironment() {
        return environment;
    }

    /** See {@link Transport#start}. */
    public void start(TransportListener listener) {
        transport.start(listener);
    }

    @Override
    public void close() {
        watcher.close();
        transport.close();
        background.close();
        loop.close();
    }

    /** Process ids are drawn from the generator, so two processes must not share a seed. */
    private static long createSeed() {
        return new SecureRandom().nextLong();
    }
}
