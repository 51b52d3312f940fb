package dev.untaint.benchmarks.micro;

import dev.untaint.client.ServiceClient;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.LocalCluster;
import dev.untaint.launcher.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Measures how long a wiped shard takes from its start until it is ready, as the history of the same state grows.
 * Arguments: an empty directory, the number of keys, and after how many rounds to measure. A round writes every field.
 */
public final class RebuildBenchmark {
    private static final String SHARD_NAME = "s0-0";
    private static final int FIELDS_PER_KEY = 50;
    private static final int CLIENT_COUNT = 32;
    private static final int REPEAT_COUNT = 3;
    private static final int PORT_COUNT = 20;

    private interface KeyTask {
        void run(String key) throws InterruptedException;
    }

    private final LocalCluster cluster;
    private final ServiceClient services;
    private final int keyCount;

    private RebuildBenchmark(LocalCluster cluster, ServiceClient services, int keyCount) {
        this.cluster = cluster;
        this.services = services;
        this.keyCount = keyCount;
    }

    public static void main(String[] arguments) throws IOException, InterruptedException, ExecutionException {
        ClusterSpec.Builder spec = ClusterSpec.builder(ScriptApplication.NAME).service("s0", 1);
        LocalCluster cluster = LocalCluster.create(
                Path.of(arguments[0]),
                spec.basePort(Ports.findFreeRange(PORT_COUNT)).build());
        try (ServiceClient services = new ServiceClient(cluster.getClusterFile())) {
            cluster.up();
            var benchmark = new RebuildBenchmark(cluster, services, Integer.parseInt(arguments[1]));
            int roundCount = 0;
            for (String argument : List.of(arguments).subList(2, arguments.length)) {
                while (roundCount < Integer.parseInt(argument)) {
                    benchmark.writeFields(++roundCount);
                }
                for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
                    benchmark.measureRebuild(roundCount);
                }
                benchmark.verifyFields(roundCount);
            }
        } finally {
            cluster.down();
        }
    }

    private void writeFields(int value) throws InterruptedException, ExecutionException {
        List<?> ops = IntStream.range(0, FIELDS_PER_KEY)
                .mapToObj(field -> Map.of("op", "set", "field", "field-" + field, "value", value))
                .toList();
        runForAllKeys(key ->
                services.call("user", "s0", key, "command", Map.of("ops", ops)).requireSuccess());
    }

    private void verifyFields(int value) throws InterruptedException, ExecutionException {
        runForAllKeys(key -> {
            var fields = services.call("user", "s0", key, "query", Map.of("ops", List.of(Map.of("op", "get_all"))))
                    .requireSuccess()
                    .body()
                    .at("/results/0");
            if (fields.valueStream().filter(field -> field.asInt() == value).count() != FIELDS_PER_KEY) {
                throw new IllegalStateException(key + " has " + fields + ", expected " + value + " in each field");
            }
        });
    }

    private void measureRebuild(int roundCount) throws IOException, InterruptedException {
        cluster.stop(SHARD_NAME);
        Files.move(
                cluster.getClusterFile().getNode(SHARD_NAME).dataDirectory(),
                Files.createTempDirectory(cluster.getDirectory().path(), "wiped")
                        .resolve(SHARD_NAME));
        long startNanos = System.nanoTime();
        cluster.up();
        System.out.printf(
                Locale.ROOT,
                "%d writes of %d fields: ready after %.2f s, with %d ms of the shard's CPU%n",
                (long) roundCount * keyCount * FIELDS_PER_KEY,
                keyCount * FIELDS_PER_KEY,
                (System.nanoTime() - startNanos) / 1e9,
                cluster.findProcess(SHARD_NAME)
                        .orElseThrow()
                        .info()
                        .totalCpuDuration()
                        .orElseThrow()
                        .toMillis());
    }

    private void runForAllKeys(KeyTask task) throws InterruptedException, ExecutionException {
        List<Callable<Boolean>> calls = IntStream.range(0, keyCount)
                .<Callable<Boolean>>mapToObj(key -> () -> {
                    task.run("key-" + key);
                    return true;
                })
                .toList();
        try (ExecutorService clients = Executors.newFixedThreadPool(CLIENT_COUNT)) {
            for (Future<Boolean> call : clients.invokeAll(calls)) {
                call.get();
            }
        }
    }
}
