package dev.untaint.benchmarks;

import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.client.AdminClient;
import dev.untaint.client.Placement;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.examples.tamberlo.Config;
import dev.untaint.examples.tamberlo.Ledger;
import dev.untaint.launcher.LocalCluster;
import dev.untaint.model.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Kills the nodes that a profile names in mid-repair, and starts them again, except those of a lost zone. */
public final class FaultInjector {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final Profile.Faults faults;
    private final Set<String> victims;
    private final Consumer<String> progress;

    /** Chooses the victims by their present roles. */
    private FaultInjector(
            Profile.Faults faults, long seed, ClusterFile file, AdminClient admin, Consumer<String> progress)
            throws InterruptedException {
        requireSurvivableZone(faults, file);
        JsonNode status = admin.getClusterStatus();
        this.faults = faults;
        this.progress = progress;
        victims = chooseShards(faults, seed, file);
        file.nodes().stream()
                .filter(node -> isInLostZone(faults, file, node))
                .forEach(node -> victims.add(node.name()));
        if (faults.killHotKeyHosts()) {
            victims.addAll(chooseHotKeyProcesses(file, admin.getPlacement().shards()));
        }
        if (faults.killCoordinator()) {
            victims.add(status.required("coordinator").stringValue());
        }
        // With a single group, the coordinator and a different leader would be two of its three replicas.
        if (faults.killLogLeader() && (!faults.killCoordinator() || file.getLogGroupCount() > 1)) {
            victims.add(status.required("log_leaders")
                    .required(file.getLogGroupCount() - 1)
                    .stringValue());
        }
    }

    /** Waits for the cluster's first repair, and runs the schedule for the victims on {@code host}. */
    public static void runOnHost(Profile profile, LocalCluster cluster, String host, Consumer<String> progress)
            throws InterruptedException {
        ClusterFile file = cluster.getClusterFile();
        Set<String> shardVictims = chooseShards(profile.faults(), profile.seed(), file);
        Predicate<NodeConfig> isOnHost = node -> node.host().equals(host);
        if (!profile.faults().killHotKeyHosts()
                && file.nodes().stream()
                        .filter(isOnHost)
                        .noneMatch(node -> node instanceof LogNodeConfig
                                || shardVictims.contains(node.name())
                                || isInLostZone(profile.faults(), file, node))) {
            return;
        }
        try (var admin = new AdminClient(file)) {
            while (admin.listRepairs().isEmpty()) {
                Thread.sleep(POLL_INTERVAL);
            }
            var injector = new FaultInjector(profile.faults(), profile.seed(), file, admin, progress);
            injector.victims.removeIf(name -> !isOnHost.test(file.getNode(name)));
            if (!injector.victims.isEmpty()) {
                injector.runSchedule(new ManagedCluster(cluster, isOnHost));
            }
        }
    }

    /**
     * Returns the owners of the configuration key and of the fee counter, and the other service processes of their
     * hosts, unless those are all that the cluster has.
     */
    static Set<String> chooseHotKeyProcesses(ClusterFile file, List<Placement.Shard> shards) {
        Topology topology = file.toTopology();
        List<String> shardNames = List.of(
                Objects.requireNonNull(topology.findOwner(Config.NAME, Config.KEY))
                        .getName(),
                Objects.requireNonNull(topology.findOwner(Ledger.NAME, Ledger.PLATFORM_KEY))
                        .getName());
        Set<String> ownerNames = shards.stream()
                .filter(shard -> shardNames.contains(shard.name()))
                .map(shard -> Objects.requireNonNull(shard.owner(), shard.name() + " has no owner"))
                .collect(Collectors.toSet());
        Set<String> hosts =
                ownerNames.stream().map(name -> file.getNode(name).host()).collect(Collectors.toSet());
        Set<String> processNames = file.getServiceNodes().stream()
                .filter(node -> hosts.contains(node.host()))
                .map(NodeConfig::name)
                .collect(Collectors.toSet());
        return processNames.size() < file.getServiceNodes().size() ? processNames : ownerNames;
    }

    /** Throws if {@code faults} lose a zone that {@code file} lacks, or that has all processes of a service. */
    static void requireSurvivableZone(Profile.Faults faults, ClusterFile file) {
        if (faults.killsZone() && !file.hostZones().containsValue(faults.killZone())) {
            throw new BenchmarkException("faults.kill_zone is " + faults.killZone() + ", but no host is in that zone");
        }
        Set<String> lostServices = file.getServiceNodes().stream()
                .map(ServiceNodeConfig::service)
                .collect(Collectors.toCollection(TreeSet::new));
        file.getServiceNodes().stream()
                .filter(node -> !isInLostZone(faults, file, node))
                .forEach(node -> lostServices.remove(node.service()));
        if (!lostServices.isEmpty()) {
            throw new BenchmarkException(
                    "faults.kill_zone would stop the services " + lostServices + "; give each at least 2 shards");
        }
    }

    private static boolean isInLostZone(Profile.Faults faults, ClusterFile file, NodeConfig node) {
        return faults.killsZone() && file.getZone(node).equals(faults.killZone());
    }

    private static Set<String> chooseShards(Profile.Faults faults, long seed, ClusterFile file) {
        var shards = new ArrayList<>(file.getServiceNodes());
        Collections.shuffle(shards, new SplittableRandom(seed));
        return shards.stream()
                .limit((long) Math.ceil(faults.killShardShare() * shards.size()))
                .map(NodeConfig::name)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Starts the schedule on a thread of its own. The result completes when the nodes serve again. */
    public static CompletableFuture<?> start(
            Profile.Faults faults,
            long seed,
            @Nullable ManagedCluster cluster,
            AdminClient admin,
            Consumer<String> progress)
            throws InterruptedException {
        if (cluster == null || !faults.killsAnyNode()) {
            return CompletableFuture.completedFuture(null);
        }
        var injector = new FaultInjector(faults, seed, cluster.getClusterFile(), admin, progress);
        return CompletableFuture.runAsync(() -> injector.runSchedule(cluster), Thread::startVirtualThread);
    }

    private void runSchedule(ManagedCluster cluster) {
        try {
            Thread.sleep(faults.delayMillis());
            progress.accept(
                    faults.killsZone()
                            ? "Killing the %d nodes of %s".formatted(victims.size(), faults.killZone())
                            : "Killing " + String.join(", ", victims));
            cluster.killNodes(victims);
            Thread.sleep(faults.downMillis());
            if (!faults.killsZone()) {
                cluster.startStoppedNodes();
                progress.accept("The killed nodes serve again");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new BenchmarkException("interrupted while injecting faults", e);
        }
    }
}
