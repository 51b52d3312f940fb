package dev.untaint.benchmarks.micro;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.LocalCluster;
import dev.untaint.launcher.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Times plans of a {@link SyntheticHistory} on log nodes of one machine. The replicas of each group are pinned to cores
 * of their own, counted from core 0, and a tracer has 2 threads. An existing directory keeps its history.
 *
 * <pre>
 * ScalingBenchmark DIRECTORY GROUP_COUNT CORES_PER_GROUP COMMAND_COUNT PLAN_COUNT
 * </pre>
 */
public final class ScalingBenchmark {
    private static final int ARGUMENT_COUNT = 5;
    private static final int FORGED_COUNT = SyntheticHistory.SELLER_COUNT / 2;
    /** The groups drop a cancelled plan's tracers within this time. */
    private static final Duration PLAN_INTERVAL = Duration.ofMillis(500);

    private ScalingBenchmark() {}

    public static void main(String[] arguments) throws InterruptedException, IOException, ExecutionException {
        if (arguments.length != ARGUMENT_COUNT) {
            throw new IllegalArgumentException(
                    "expected DIRECTORY GROUP_COUNT CORES_PER_GROUP COMMAND_COUNT PLAN_COUNT");
        }
        Path directory = Path.of(arguments[0]);
        int groupCount = Integer.parseInt(arguments[1]);
        int coresPerGroup = Integer.parseInt(arguments[2]);
        boolean exists = Files.exists(directory);
        LocalCluster cluster =
                exists ? LocalCluster.open(directory) : createCluster(directory, groupCount, coresPerGroup);
        try (AdminClient admin = new AdminClient(cluster.getClusterFile())) {
            cluster.up(LogNodeConfig.class::isInstance);
            pinGroups(cluster, coresPerGroup);
            if (!exists) {
                appendHistory(cluster, groupCount, Long.parseLong(arguments[3]));
            }
            for (int plan = Integer.parseInt(arguments[4]); plan > 0; plan--) {
                Thread.sleep(PLAN_INTERVAL);
                measurePlan(cluster, admin, groupCount);
            }
        } finally {
            cluster.down();
        }
    }

    private static LocalCluster createCluster(Path directory, int groupCount, int coresPerGroup) {
        ClusterSpec.Builder spec = ClusterSpec.builder("script")
                .logGroupCount(groupCount)
                .logJvmOptions(List.of(
                        "-Xms3g", "-Xmx3g", "-XX:ActiveProcessorCount=" + coresPerGroup, "-Duntaint.tracer.threads=2"));
        for (int service = 0; service < SyntheticHistory.SERVICE_COUNT; service++) {
            spec.service("s" + service, SyntheticHistory.SHARDS_PER_SERVICE);
        }
        return LocalCluster.create(
                directory, spec.basePort(Ports.findFreeRange(spec.build())).build());
    }

    private static void pinGroups(LocalCluster cluster, int coresPerGroup) throws IOException, InterruptedException {
        for (LogNodeConfig node : cluster.getClusterFile().getLogNodes()) {
            String cores = node.group() * coresPerGroup + "-" + ((node.group() + 1) * coresPerGroup - 1);
            long pid = cluster.findProcess(node.name()).orElseThrow().pid();
            Process taskset = new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", cores, "" + pid)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
            if (taskset.waitFor() != 0) {
                throw new IOException("cannot pin " + node.name() + " to cores " + cores);
            }
        }
    }

    private static void appendHistory(LocalCluster cluster, int groupCount, long commandCount)
            throws InterruptedException, ExecutionException {
        try (ExecutorService executor = Executors.newFixedThreadPool(groupCount)) {
            List<Future<Integer>> results = new ArrayList<>();
            for (int index = 0; index < groupCount; index++) {
                int group = index;
                results.add(executor.submit(() -> {
                    AppendBenchmark.appendHistory(
                            cluster.getDirectory().getClusterFilePath(), group, commandCount, FORGED_COUNT);
                    return group;
                }));
            }
            for (Future<Integer> result : results) {
                result.get();
            }
        }
    }

    private static void measurePlan(LocalCluster cluster, AdminClient admin, int groupCount)
            throws InterruptedException {
        long[] startCpuMillis = readCpuMillis(cluster, groupCount);
        long startNanos = System.nanoTime();
        String id = admin.createRepair(Selector.ofPrincipal(SyntheticHistory.ATTACKER), false);
        RepairStatus status = admin.awaitRepair(id, RepairStatus::isPlanned);
        if (!status.isPlanned()) {
            throw new IllegalStateException("the plan was refused: " + status.getReason());
        }
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        long[] cpuMillis = readCpuMillis(cluster, groupCount);
        Arrays.setAll(cpuMillis, group -> cpuMillis[group] - startCpuMillis[group]);
        System.out.printf(
                Locale.ROOT,
                "groups=%d plan_seconds=%.2f members=%d cpu_millis_by_group=%s%n",
                groupCount,
                seconds,
                status.getTaintedRequests(),
                Arrays.toString(cpuMillis));
        admin.cancelRepair(id);
    }

    private static long[] readCpuMillis(LocalCluster cluster, int groupCount) {
        long[] cpuMillis = new long[groupCount];
        for (LogNodeConfig node : cluster.getClusterFile().getLogNodes()) {
            cpuMillis[node.group()] += cluster.findProcess(node.name())
                    .flatMap(process -> process.info().totalCpuDuration())
                    .orElseThrow()
                    .toMillis();
        }
        return cpuMillis;
    }
}
