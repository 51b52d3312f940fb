package dev.untaint.benchmarks.breakdown;

import dev.untaint.client.AdminClient;
import dev.untaint.client.Placement;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.control.group.RepairTimeline;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Measures one repair for its {@link Breakdown}. A node or machine that fails or does not respond costs a timeout,
 * and is listed among the failures. Owned by one thread.
 */
public final class BreakdownRecorder {
    private static final String TIMELINES_PATH = "/v1/internal/repair-timelines";
    private static final String CLOCK_PATH = "/v1/internal/monotonic-millis";
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int CONNECTION_COUNT = 9;
    private static final int MAX_ROUND_TRIP_HOSTS = 12;
    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

    private interface Call<T> {
        T run(String target) throws IOException, InterruptedException;
    }

    private final ClusterFile cluster;
    private final @Nullable Machines machines;
    private final Consumer<Breakdown> consumer;
    private final Map<String, NodeConfig> nodesByHost = new TreeMap<>();
    private final Map<String, String> hosts = new TreeMap<>();
    private final List<String> logNodes;
    private final List<String> failures = new ArrayList<>();
    private final Map<String, Long> roundTripMicros = new TreeMap<>();
    private Map<String, DiskSpeed> disks = Map.of();
    private Collection<String> sampledHosts = List.of();

    /** Without {@code machines}, the breakdown has only the leaders' timelines. */
    public BreakdownRecorder(ClusterFile cluster, @Nullable Machines machines, Consumer<Breakdown> consumer) {
        this.consumer = consumer;
        this.cluster = cluster;
        this.machines = machines;
        cluster.nodes().forEach(node -> nodesByHost.putIfAbsent(node.host(), node));
        cluster.getLogNodes().forEach(node -> hosts.put(node.name(), node.host()));
        logNodes = List.copyOf(hosts.keySet());
    }

    /** Measures the round trips and the log nodes' disks, which takes about a second. The cluster should be idle. */
    public void measureHardware() throws InterruptedException {
        // One host at a time, since hundreds of handshakes would wait for each other on this machine.
        List<String> allHosts = List.copyOf(nodesByHost.keySet());
        for (int index = 0; index < allHosts.size(); index += Math.ceilDiv(allHosts.size(), MAX_ROUND_TRIP_HOSTS)) {
            roundTripMicros.putAll(callAll("round trip", List.of(allHosts.get(index)), this::measureRoundTripMicros));
        }
        if (machines != null) {
            List<String> logHosts = cluster.getLogNodes().stream()
                    .map(NodeConfig::host)
                    .distinct()
                    .toList();
            disks = callAll("disk speed", logHosts, machines::measureDisk);
        }
    }

    /** Call it under live traffic, at least two seconds before the repair. */
    public void startSampling(AdminClient admin) throws InterruptedException {
        for (Placement placement : callAll("placement", List.of("the coordinator"), _ -> admin.getPlacement())
                .values()) {
            for (Placement.Shard shard : placement.shards()) {
                cluster.nodes().stream()
                        .filter(node -> node.name().equals(shard.owner()))
                        .forEach(node -> hosts.put(shard.name(), node.host()));
            }
        }
        if (machines != null) {
            sampledHosts = callAll("samples", nodesByHost.keySet(), host -> {
                        machines.startSampling(host);
                        return host;
                    })
                    .keySet();
        }
    }

    /** Passes the breakdown of the latest repair to the consumer. All times are those of {@link System#nanoTime}. */
    public void finish(long submittedNanos, @Nullable Long doneNanos, long endNanos) throws InterruptedException {
        long fromMicros = submittedNanos / 1_000 + 1_000 * Recording.BASELINE.startMillis();
        Map<String, Samples> samples = machines == null
                ? Map.of()
                : callAll(
                        "samples",
                        sampledHosts,
                        host -> machines.stopSampling(host, fromMicros).shiftTimes(-submittedNanos / 1_000));
        Map<String, List<RepairTimeline>> timelines =
                callAll("timeline", logNodes, name -> readTimelines(cluster.getLogNode(name), submittedNanos));
        long repairId = timelines.values().stream()
                .flatMap(List::stream)
                .mapToLong(RepairTimeline::repairId)
                .max()
                .orElse(0);
        Map<String, List<RepairTimeline.Phase>> phases = new TreeMap<>();
        timelines.forEach((name, list) -> list.stream()
                .filter(timeline -> timeline.repairId() == repairId)
                .forEach(timeline -> phases.put(name, timeline.phases())));
        consumer.accept(new Breakdown(new Recording(
                doneNanos == null ? null : (doneNanos - submittedNanos) / 1_000_000,
                (endNanos - submittedNanos) / 1_000_000,
                phases,
                hosts,
                logNodes,
                samples,
                disks,
                roundTripMicros,
                List.copyOf(failures))));
    }

    private List<RepairTimeline> readTimelines(LogNodeConfig node, long submittedNanos)
            throws IOException, InterruptedException {
        try (AdminClient admin = AdminClient.createForNode(cluster, node)) {
            long offsetMicros = ClockOffset.measureMicros(
                    () -> 1_000 * admin.get(CLOCK_PATH).longValue());
            long offsetMillis = (offsetMicros - submittedNanos / 1_000) / 1_000;
            return Arrays.stream(Breakdown.MAPPER.treeToValue(admin.get(TIMELINES_PATH), RepairTimeline[].class))
                    .map(timeline -> new RepairTimeline(
                            timeline.repairId(),
                            timeline.phases().stream()
                                    .map(phase -> shiftTimes(phase, offsetMillis))
                                    .toList()))
                    .toList();
        }
    }

    private static RepairTimeline.Phase shiftTimes(RepairTimeline.Phase phase, long offsetMillis) {
        List<RepairTimeline.Progress> steps = phase.steps().stream()
                .map(progress -> new RepairTimeline.Progress(
                        progress.step(),
                        progress.shard(),
                        progress.endMillis() == null ? null : progress.endMillis() + offsetMillis,
                        progress.pendingMillis(),
                        progress.work()))
                .toList();
        return new RepairTimeline.Phase(
                phase.key(), phase.name(), phase.round(), phase.startMillis() + offsetMillis, phase.times(), steps);
    }

    /** Returns the shortest time of a TCP handshake with a node's HTTP port, which only the kernels take part in. */
    private long measureRoundTripMicros(String host) throws IOException {
        var address = Objects.requireNonNull(nodesByHost.get(host)).getHttpAddress();
        long shortestNanos = Long.MAX_VALUE;
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            try (Socket socket = new Socket()) {
                long startNanos = System.nanoTime();
                socket.connect(address, CONNECT_TIMEOUT_MILLIS);
                shortestNanos = Math.min(shortestNanos, System.nanoTime() - startNanos);
            }
        }
        return shortestNanos / 1_000;
    }

    /** Calls all {@code targets} at once, and returns the results of those that succeed in time. */
    private <T> Map<String, T> callAll(String subject, Collection<String> targets, Call<T> call)
            throws InterruptedException {
        List<String> names = List.copyOf(targets);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            List<Future<T>> futures = threads.invokeAll(
                    names.stream()
                            .<Callable<T>>map(name -> () -> call.run(name))
                            .toList(),
                    TIMEOUT.toMillis(),
                    TimeUnit.MILLISECONDS);
            Map<String, T> results = new TreeMap<>();
            for (int index = 0; index < names.size(); index++) {
                Future<T> future = futures.get(index);
                if (future.state() == Future.State.SUCCESS) {
                    results.put(names.get(index), future.resultNow());
                } else {
                    Object cause = future.isCancelled() ? "timeout" : future.exceptionNow();
                    failures.add(subject + " of " + names.get(index) + ": " + cause);
                }
            }
            return results;
        } finally {
            threads.shutdownNow();
        }
    }
}
