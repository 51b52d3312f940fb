package dev.untaint.benchmarks;

import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.examples.tamberlo.Tamberlo;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.LocalCluster;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * A loopback cluster that lives for one run. Its nodes are detached processes, so a shutdown hook also stops them.
 * Thread-safe.
 */
public final class ManagedCluster implements AutoCloseable {
    private static final List<String> ZONED_HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");

    private final LocalCluster cluster;
    private final Predicate<NodeConfig> isLocal;
    private boolean stopped;

    /** {@code isLocal} selects the nodes that this machine runs. */
    ManagedCluster(LocalCluster cluster, Predicate<NodeConfig> isLocal) {
        this.isLocal = isLocal;
        this.cluster = cluster;
    }

    /** Returns a builder for the cluster that {@code profile} describes. */
    public static ClusterSpec.Builder createSpec(Profile profile, boolean tracking) {
        Profile.Cluster shape = profile.cluster();
        ClusterSpec.Builder builder = ClusterSpec.builder(Tamberlo.NAME)
                .applicationSettings(Map.of(
                        "service_count",
                        Integer.toString(shape.services()),
                        "supporting_key_count",
                        Integer.toString(profile.population().supportingKeys()),
                        "reconcile_payouts",
                        Boolean.toString(profile.repair().reconcilePayouts())))
                .settings(Map.of("tracking_enabled", tracking, "unix_sockets_enabled", true))
                .logGroupCount(shape.logGroups())
                .serviceJvmOptions(shape.serviceJvmOptions())
                .logJvmOptions(shape.logJvmOptions());
        shape.resolveShardCounts().forEach(builder::service);
        return shape.zoned() ? builder.hosts(ZONED_HOSTS, ZONED_HOSTS) : builder;
    }

    /** Starts a new cluster in {@code directory}, and returns when all nodes serve. */
    public static ManagedCluster start(Path directory, ClusterSpec spec) throws InterruptedException {
        ManagedCluster managed = create(directory, spec, UnaryOperator.identity());
        managed.startStoppedNodes();
        return managed;
    }

    /** Writes the files of a new cluster in {@code directory}, and starts no node. */
    static ManagedCluster create(Path directory, ClusterSpec spec, UnaryOperator<ClusterFile> adjustLayout) {
        if (ClusterDirectory.exists(directory)) {
            throw new BenchmarkException(directory + " already holds a cluster; the benchmark needs a new one");
        }
        var managed = new ManagedCluster(LocalCluster.create(directory, spec, adjustLayout), _ -> true);
        Runtime.getRuntime().addShutdownHook(new Thread(managed::close, "cluster-shutdown"));
        return managed;
    }

    LocalCluster getLocalCluster() {
        return cluster;
    }

    public ClusterFile getClusterFile() {
        return cluster.getClusterFile();
    }

    /** Sends SIGKILL to all the named nodes at once. */
    synchronized void killNodes(Collection<String> names) throws InterruptedException {
        names.forEach(name -> cluster.findProcess(name).ifPresent(ProcessHandle::destroyForcibly));
        for (String name : names) {
            cluster.kill(name);
        }
    }

    /** Returns when all nodes serve. On failure, none of those that it started is left running. */
    synchronized void startStoppedNodes() throws InterruptedException {
        if (!stopped) {
            cluster.up(isLocal);
        }
    }

    /** Waits for a start-up in progress, then kills the nodes instead of draining them: their data is not reused. */
    @Override
    public synchronized void close() {
        stopped = true;
        Collection<ProcessHandle> processes = cluster.findProcesses().values();
        processes.forEach(ProcessHandle::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }
}
