package dev.untaint.benchmarks;

import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.client.AdminClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.launcher.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Kills the nodes that a profile names in mid-repair, and starts them again. */
public final class FaultInjector {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final Profile.Faults faults;
    private final Set<String> victims;
    private final Consumer<String> progress;

    /** Chooses the victims by the roles in {@code status}, a response to {@code GET /v1/status}. */
    FaultInjector(Profile profile, ClusterFile file, JsonNode status, Consumer<String> progress) {
        this.faults = profile.faults();
        this.progress = progress;
        victims = chooseShards(profile, file);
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
        Set<String> shardVictims = chooseShards(profile, file);
        Predicate<NodeConfig> isOnHost = node -> node.host().equals(host);
        if (file.nodes().stream()
                .filter(isOnHost)
                .noneMatch(node -> node instanceof LogNodeConfig || shardVictims.contains(node.name()))) {
            return;
        }
        try (var admin = new AdminClient(file)) {
            while (admin.listRepairs().isEmpty()) {
                Thread.sleep(POLL_INTERVAL);
            }
            var injector = new FaultInjector(profile, file, admin.getClusterStatus(), progress);
            injector.victims.removeIf(name -> !isOnHost.test(file.getNode(name)));
            if (!injector.victims.isEmpty()) {
                injector.runSchedule(new ManagedCluster(cluster, isOnHost));
            }
        }
    }

    private static Set<String> chooseShards(Profile profile, ClusterFile file) {
        var shards = new ArrayList<>(file.getServiceNodes());
        Collections.shuffle(shards, new SplittableRandom(profile.seed()));
        return shards.stream()
                .limit((long) Math.ceil(profile.faults().killShardShare() * shards.size()))
                .map(NodeConfig::name)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Starts the schedule on a thread of its own. The result completes when all nodes serve again. */
    CompletableFuture<?> start(ManagedCluster cluster) {
        return CompletableFuture.runAsync(() -> runSchedule(cluster), Thread::startVirtualThread);
    }

    private void runSchedule(ManagedCluster cluster) {
        try {
            Thread.sleep(faults.delayMillis());
            progress.accept("Killing " + String.join(", ", victims));
            cluster.killNodes(victims);
            Thread.sleep(faults.downMillis());
            cluster.startStoppedNodes();
            progress.accept("The killed nodes serve again");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new BenchmarkException("interrupted while injecting faults", e);
        }
    }
}
