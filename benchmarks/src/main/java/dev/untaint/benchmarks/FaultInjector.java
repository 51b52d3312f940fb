package dev.untaint.benchmarks;

import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.config.ClusterFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Kills the nodes that a profile names in mid-repair, and starts them again. */
final class FaultInjector {
    private final Profile.Faults faults;
    private final ManagedCluster cluster;
    private final Set<String> victims = new TreeSet<>();
    private final Consumer<String> progress;

    /** Chooses the victims by the roles in {@code status}, a response to {@code GET /v1/status}. */
    FaultInjector(Profile profile, ManagedCluster cluster, JsonNode status, Consumer<String> progress) {
        this.faults = profile.faults();
        this.cluster = cluster;
        this.progress = progress;
        ClusterFile file = cluster.getClusterFile();
        if (faults.killCoordinator()) {
            victims.add(status.required("coordinator").stringValue());
        }
        // With a single group, the coordinator and a different leader would be two of its three replicas.
        if (faults.killLogLeader() && (!faults.killCoordinator() || file.getLogGroupCount() > 1)) {
            victims.add(status.required("log_leaders")
                    .required(file.getLogGroupCount() - 1)
                    .stringValue());
        }
        var shards = new ArrayList<>(file.getServiceNodes());
        Collections.shuffle(shards, new SplittableRandom(profile.seed()));
        shards.stream()
                .limit((long) Math.ceil(faults.killShardShare() * shards.size()))
                .forEach(shard -> victims.add(shard.name()));
    }

    /** Starts the schedule on a thread of its own. The result completes when all nodes serve again. */
    CompletableFuture<Set<String>> start() {
        return CompletableFuture.supplyAsync(this::runSchedule, Thread::startVirtualThread);
    }

    private Set<String> runSchedule() {
        try {
            Thread.sleep(faults.delayMillis());
            progress.accept("Killing " + String.join(", ", victims));
            cluster.killNodes(victims);
            Thread.sleep(faults.downMillis());
            cluster.startStoppedNodes();
            progress.accept("The killed nodes serve again");
            return victims;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new BenchmarkException("interrupted while injecting faults", e);
        }
    }
}
