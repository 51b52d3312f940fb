package dev.untaint.benchmarks.micro;

import dev.untaint.benchmarks.verification.RetryPolicy;
import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.client.Placement;
import dev.untaint.client.ServiceClient;
import dev.untaint.config.NodeConfig;
import dev.untaint.core.cluster.Topology;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.LocalCluster;
import dev.untaint.launcher.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Measures what commands notice of failovers and rolling restarts. Each command calls a random key of one large shard,
 * and checks the value that it reads. The service's other shards get as many commands, so their processes are warm.
 * Each failover doubles the time for which the next event waits.
 *
 * <pre>
 * FailoverBenchmark NEW_DIRECTORY KEY_COUNT REQUESTS_PER_SECOND EVENT...
 * </pre>
 */
public final class FailoverBenchmark {
    private static final String SHARD_NAME = "s1-0";
    private static final int FIELDS_PER_KEY = 10;
    private static final int KEYS_PER_COMMAND = 10;
    private static final int WRITER_COUNT = 256;
    private static final Duration COOLDOWN = Duration.ofSeconds(10);

    private enum Event {
        NONE,
        KILL_OWNER,
        /** The other shards get no commands, so as the first event it finds a standby that has run no call. */
        KILL_OWNER_WITH_COLD_STANDBY,
        PAUSE_OWNER,
        KILL_OWNER_AND_LEADER,
        KILL_OWNER_AND_STANDBY,
        ROLLING_RESTART
    }

    private record Sample(long startNanos, long endNanos, boolean successful) {
        long getLatencyNanos() {
            return endNanos - startNanos;
        }
    }

    private final LocalCluster cluster;
    private final ServiceClient services;
    private final AdminClient admin;
    private final List<String> keys;

    private FailoverBenchmark(LocalCluster cluster, ServiceClient services, AdminClient admin, int keyCount) {
        this.cluster = cluster;
        this.services = services;
        this.admin = admin;
        Topology topology = cluster.getClusterFile().toTopology();
        keys = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "key-" + index)
                .filter(key -> Objects.requireNonNull(topology.findOwner("s1", key))
                        .getName()
                        .equals(SHARD_NAME))
                .limit(keyCount)
                .toList();
    }

    public static void main(String[] arguments) throws Exception {
        if (arguments.length < 4) {
            throw new IllegalArgumentException(
                    "expected NEW_DIRECTORY KEY_COUNT REQUESTS_PER_SECOND EVENT..., with events of "
                            + List.of(Event.values()));
        }
        List<Event> events = List.of(arguments).subList(3, arguments.length).stream()
                .map(Event::valueOf)
                .toList();
        ClusterSpec.Builder spec =
                ClusterSpec.builder("script").service("s0", 2).service("s1", 3);
        LocalCluster cluster = LocalCluster.create(
                Path.of(arguments[0]),
                spec.basePort(Ports.findFreeRange(spec.build())).build());
        try (ServiceClient services = new ServiceClient(cluster.getClusterFile());
                AdminClient admin = new AdminClient(cluster.getClusterFile())) {
            cluster.up();
            var benchmark = new FailoverBenchmark(cluster, services, admin, Integer.parseInt(arguments[1]));
            benchmark.writeKeys();
            for (Event event : events) {
                benchmark.measureEvent(event, Integer.parseInt(arguments[2]));
            }
        } finally {
            cluster.down();
        }
    }

    private void writeKeys() throws Exception {
        List<Callable<Object>> commands = keys.stream()
                .gather(Gatherers.windowFixed(KEYS_PER_COMMAND))
                .<Callable<Object>>map(batch -> () -> writeBatch(batch))
                .toList();
        try (ExecutorService writers = Executors.newFixedThreadPool(WRITER_COUNT)) {
            for (Future<Object> command : writers.invokeAll(commands)) {
                command.get();
            }
        }
    }

    private Object writeBatch(List<String> batch) throws InterruptedException {
        List<?> calls = batch.stream()
                .map(key -> Map.of(
                        "op",
                        "call",
                        "service",
                        "s1",
                        "key",
                        key,
                        "ops",
                        IntStream.range(0, FIELDS_PER_KEY)
                                .mapToObj(field -> ScriptOps.createSet("f" + field, key.hashCode()))
                                .toList()))
                .toList();
        return RetryPolicy.createDefault(System.out::println)
                .run(
                        "writing " + batch.getFirst(),
                        _ -> services.call("user", "s0", batch.getFirst(), "command", Map.of("ops", calls))
                                .requireSuccess());
    }

    private void measureEvent(Event event, int requestsPerSecond) throws Exception {
        Placement.Shard shard = waitForBalance();
        String ownerName = Objects.requireNonNull(shard.owner());
        String standbyName = Objects.requireNonNull(shard.standby());
        String leaderName = admin.getClusterStatus().at("/log_leaders/0").stringValue();
        List<Future<Sample>> samples = new ArrayList<>();
        Future<Long> faultNanos;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            faultNanos = threads.submit(() -> runEvent(event, ownerName, standbyName, leaderName));
            for (long dueNanos = System.nanoTime();
                    !faultNanos.isDone();
                    dueNanos += 1_000_000_000L / requestsPerSecond) {
                long startNanos = dueNanos;
                LockSupport.parkNanos(startNanos - System.nanoTime());
                samples.add(threads.submit(() -> sendCommand(startNanos)));
                if (event != Event.KILL_OWNER_WITH_COLD_STANDBY) {
                    var _ = threads.submit(this::callAnyShard);
                }
            }
        }
        printResult(event, samples.stream().map(Future::resultNow).toList(), faultNanos.get());
        cluster.resume(ownerName);
        cluster.up();
    }

    /** Waits until each shard has a process of its own and a current standby, and returns the large shard. */
    private Placement.Shard waitForBalance() throws InterruptedException {
        return RetryPolicy.createDefault(_ -> {}).run("waiting for the standbys", _ -> {
            List<Placement.Shard> shards = admin.getPlacement().shards();
            if (shards.stream()
                            .filter(shard -> shard.standbyCurrent() && shard.movingTo() == null)
                            .map(Placement.Shard::owner)
                            .distinct()
                            .count()
                    < shards.size()) {
                throw new IOException("the placement is " + shards);
            }
            return shards.stream()
                    .filter(shard -> shard.name().equals(SHARD_NAME))
                    .findFirst()
                    .orElseThrow();
        });
    }

    /** Returns the time at which the event started. */
    private long runEvent(Event event, String ownerName, String standbyName, String leaderName)
            throws InterruptedException {
        Thread.sleep(Duration.ofSeconds(1));
        long startNanos = System.nanoTime();
        switch (event) {
            case NONE -> {}
            case KILL_OWNER, KILL_OWNER_WITH_COLD_STANDBY -> killNodes(List.of(ownerName));
            case PAUSE_OWNER -> cluster.pause(ownerName);
            case KILL_OWNER_AND_LEADER -> killNodes(List.of(ownerName, leaderName));
            case KILL_OWNER_AND_STANDBY -> killNodes(List.of(ownerName, standbyName));
            case ROLLING_RESTART -> {
                for (NodeConfig node : cluster.getClusterFile().nodes()) {
                    cluster.stop(node.name());
                    cluster.up(node::equals);
                }
            }
        }
        Thread.sleep(COOLDOWN);
        return startNanos;
    }

    private void killNodes(List<String> names) {
        names.forEach(name -> cluster.findProcess(name).orElseThrow().destroyForcibly());
    }

    private Sample sendCommand(long startNanos) throws InterruptedException {
        String key = keys.get(ThreadLocalRandom.current().nextInt(keys.size()));
        Map<String, ?> call = Map.of(
                "op",
                "call",
                "service",
                "s1",
                "key",
                key,
                "ops",
                List.of(ScriptOps.createGet("f0"), ScriptOps.createIncrement("f1")));
        try {
            var body = services.call("user", "s0", key, "command", Map.of("ops", List.of(call)))
                    .requireSuccess()
                    .body();
            Checks.requireEqual(
                    "field f0 of " + key,
                    key.hashCode(),
                    body.at("/results/0/0").asInt());
            return new Sample(startNanos, System.nanoTime(), true);
        } catch (ApiException _) {
            return new Sample(startNanos, System.nanoTime(), false);
        }
    }

    private Object callAnyShard() throws InterruptedException {
        String key = "other-" + ThreadLocalRandom.current().nextInt(keys.size());
        return services.call(
                "user",
                "s0",
                key,
                "command",
                Map.of("ops", List.of(ScriptOps.createCall("s1", key, ScriptOps.createIncrement("f1")))));
    }

    private static void printResult(Event event, List<Sample> samples, long eventNanos) {
        long[] endNanos = samples.stream()
                .filter(Sample::successful)
                .mapToLong(Sample::endNanos)
                .sorted()
                .toArray();
        long gapNanos = IntStream.range(1, endNanos.length)
                .mapToLong(index -> endNanos[index] - endNanos[index - 1])
                .max()
                .orElseThrow();
        Sample slowest = samples.stream()
                .filter(Sample::successful)
                .max(Comparator.comparingLong(Sample::getLatencyNanos))
                .orElseThrow();
        long[] laterNanos = samples.stream()
                .filter(sample -> sample.startNanos - eventNanos > COOLDOWN.toNanos() / 2)
                .mapToLong(Sample::getLatencyNanos)
                .sorted()
                .toArray();
        System.out.printf(
                Locale.ROOT,
                "%s: %d of %d commands failed; none was acknowledged for %.0f ms; "
                        + "the slowest took %.0f ms, from %s; p50 %.1f ms and p99 %.1f ms after the first 5 s%n",
                event,
                samples.size() - endNanos.length,
                samples.size(),
                gapNanos / 1e6,
                slowest.getLatencyNanos() / 1e6,
                LocalTime.now(ZoneId.systemDefault()).minusNanos(System.nanoTime() - slowest.startNanos),
                laterNanos[laterNanos.length / 2] / 1e6,
                laterNanos[laterNanos.length * 99 / 100] / 1e6);
    }
}
