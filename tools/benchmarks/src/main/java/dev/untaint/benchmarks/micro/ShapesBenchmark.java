package dev.untaint.benchmarks.micro;

import static dev.untaint.benchmarks.micro.Checks.requireEqual;
import static dev.untaint.benchmarks.micro.ScriptOps.createCall;
import static dev.untaint.benchmarks.micro.ScriptOps.createGet;
import static dev.untaint.benchmarks.micro.ScriptOps.createGetAll;
import static dev.untaint.benchmarks.micro.ScriptOps.createIncrement;
import static dev.untaint.benchmarks.micro.ScriptOps.createSend;
import static dev.untaint.benchmarks.micro.ScriptOps.createSet;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.client.ServiceClient;
import dev.untaint.launcher.LocalCluster;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Times requests unlike Tamberlo's, with their repairs and reports, on a new cluster of the {@code script} application.
 * Each shape has a principal of its own. The benchmark checks the values before and after each repair, and the sizes of
 * its reports, and prints one {@code name=figure} per line.
 *
 * <pre>
 * ShapesBenchmark DIRECTORY
 * </pre>
 */
public final class ShapesBenchmark {
    private static final int READING_CALL_COUNT = 9_999;
    private static final int WRITING_CALL_COUNT = 2_000;
    private static final int CHILD_COUNT = 10_000;
    private static final int WIDE_FIELD_COUNT = 100_000;
    private static final int LARGE_VALUE_COUNT = 2_000;
    private static final int LARGE_VALUE_BYTES = 64 << 10;
    private static final int LARGE_VALUE_CLIENTS = 16;
    private static final int MIX_REQUEST_COUNT = 50_000;
    private static final int MIX_KEY_COUNT = 1_000;
    private static final int MIX_CLIENTS = 32;
    private static final String FIELD = "f";

    private interface Action {
        void run() throws Exception;
    }

    private interface IndexedAction {
        void run(int index) throws Exception;
    }

    private final ServiceClient services;
    private final AdminClient admin;

    private ShapesBenchmark(ServiceClient services, AdminClient admin) {
        this.services = services;
        this.admin = admin;
    }

    public static void main(String[] arguments) throws Exception {
        if (arguments.length != 1) {
            throw new IllegalArgumentException("expected DIRECTORY");
        }
        LocalCluster cluster = ScriptOps.createCluster(Path.of(arguments[0]), 1);
        try (ServiceClient services = new ServiceClient(cluster.getClusterFile());
                AdminClient admin = new AdminClient(cluster.getClusterFile())) {
            cluster.up();
            ShapesBenchmark benchmark = new ShapesBenchmark(services, admin);
            benchmark.runCommandMix("mix"); // First, because it also warms up the JVMs.
            benchmark.runSequentialCalls("calls");
            benchmark.runChildRequests("children");
            benchmark.runWideKey("wide");
            benchmark.runLargeValues("large");
        } finally {
            cluster.down();
        }
    }

    /** Nine of ten requests are commands with two writing steps. Every key gets the same number of them. */
    private void runCommandMix(String shape) throws Exception {
        int commandCount = MIX_REQUEST_COUNT / 10 * 9;
        AtomicInteger commandIndex = new AtomicInteger();
        printRate(shape + ".requests", MIX_REQUEST_COUNT, MIX_CLIENTS, index -> {
            if (index % 10 == 0) {
                readField("s0", shape + index / 10 % MIX_KEY_COUNT);
            } else {
                String key = shape + commandIndex.getAndIncrement() % MIX_KEY_COUNT;
                runCommand(shape, key, List.of(createIncrement(FIELD), createCall("s1", key, createIncrement(FIELD))));
            }
        });
        for (String service : List.of("s0", "s1")) {
            checkCounters(service, shape, MIX_KEY_COUNT, commandCount / MIX_KEY_COUNT);
        }
        timeRepair(shape, commandCount, 2 * MIX_KEY_COUNT);
        for (String service : List.of("s0", "s1")) {
            checkCounters(service, shape, MIX_KEY_COUNT, 0);
        }
    }

    private void runSequentialCalls(String shape) throws Exception {
        List<?> writes =
                createOps(WRITING_CALL_COUNT, index -> createCall("s1", shape + index, createIncrement(FIELD)));
        List<?> reads = createOps(READING_CALL_COUNT, index -> createCall("s1", shape + index, createGet(FIELD)));
        printSeconds(shape + ".writing_command", () -> runCommand(shape, shape, writes));
        for (String handler : List.of("query", "command")) {
            printSeconds(shape + ".reading_" + handler, () -> {
                JsonNode results = runScript(shape, "s0", shape, handler, reads);
                requireEqual(
                        "sum of the reads",
                        WRITING_CALL_COUNT,
                        results.valueStream()
                                .mapToInt(result -> result.path(0).asInt(0))
                                .sum());
            });
        }
        timeRepair(shape, 2, WRITING_CALL_COUNT);
        checkCounters("s1", shape, WRITING_CALL_COUNT, 0);
    }

    private void runChildRequests(String shape) throws Exception {
        List<?> sends = createOps(CHILD_COUNT, index -> createSend("s1", shape + index, createIncrement(FIELD)));
        printSeconds(shape + ".all_run", () -> {
            runCommand(shape, shape, sends);
            admin.pollUntil("/v1/status", status -> status.path("pending_sends").asLong() == 0);
        });
        checkCounters("s1", shape, CHILD_COUNT, 1);
        timeRepair(shape, CHILD_COUNT + 1, CHILD_COUNT);
        checkCounters("s1", shape, CHILD_COUNT, 0);
    }

    private void runWideKey(String shape) throws Exception {
        List<?> sets = createOps(WIDE_FIELD_COUNT, index -> createSet(Integer.toString(index), 1));
        printSeconds(shape + ".set", () -> runCommand(shape, shape, sets));
        printSeconds(shape + ".get_all", () -> checkFieldCount(shape, WIDE_FIELD_COUNT));
        timeRepair(shape, 1, WIDE_FIELD_COUNT);
        checkFieldCount(shape, 0);
    }

    /** The values are random Base64, so that compression gains little. */
    private void runLargeValues(String shape) throws Exception {
        List<String> values = IntStream.range(0, LARGE_VALUE_COUNT)
                .mapToObj(index -> {
                    byte[] bytes = new byte[LARGE_VALUE_BYTES / 4 * 3];
                    new SplittableRandom(index).nextBytes(bytes);
                    return Base64.getEncoder().encodeToString(bytes);
                })
                .toList();
        printRate(
                shape + ".writes",
                LARGE_VALUE_COUNT,
                LARGE_VALUE_CLIENTS,
                index -> runCommand(shape, shape + index, List.of(createSet(FIELD, values.get(index)))));
        printRate(
                shape + ".reads",
                LARGE_VALUE_COUNT,
                LARGE_VALUE_CLIENTS,
                index -> requireEqual(
                        shape + index,
                        values.get(index),
                        readField("s0", shape + index).asString()));
        timeRepair(shape, LARGE_VALUE_COUNT, LARGE_VALUE_COUNT);
        runClients(
                LARGE_VALUE_COUNT,
                MIX_CLIENTS,
                index -> requireEqual(
                        shape + index + " is absent",
                        true,
                        readField("s0", shape + index).isNull()));
    }

    /** Times a plan's summary, and then a repair from its submission, with its summary and its list of changes. */
    private void timeRepair(String shape, int memberCount, int fieldCount) throws Exception {
        String planId = admin.createRepair(Selector.ofPrincipal(shape), false);
        admin.awaitRepair(planId, RepairStatus::isPlanned);
        printSeconds(shape + ".plan_summary", () -> checkSummary(planId, memberCount, fieldCount));
        admin.cancelRepair(planId);
        long startNanos = System.nanoTime();
        String id = admin.createRepair(Selector.ofPrincipal(shape), true);
        requireEqual(
                "state", "done", admin.awaitRepair(id, RepairStatus::isDone).getState());
        printSecondsSince(shape + ".repair", startNanos);
        printSeconds(shape + ".summary", () -> checkSummary(id, memberCount, fieldCount));
        printSeconds(
                shape + ".changes",
                () -> requireEqual(
                        "rows of changes",
                        fieldCount,
                        admin.getList(AdminClient.getRepairPath(id) + "/changes")
                                .size()));
    }

    private void checkSummary(String id, int memberCount, int fieldCount) throws InterruptedException {
        admin.awaitSummarySection(id, "exposed");
        JsonNode summary = admin.get(AdminClient.getRepairPath(id) + "/summary");
        requireEqual("members", memberCount, summary.at("/requests/total").asInt());
        requireEqual("changed fields", fieldCount, summary.at("/changes/total").asInt());
    }

    private void checkCounters(String service, String keyPrefix, int keyCount, int expected) throws Exception {
        runClients(
                keyCount,
                MIX_CLIENTS,
                index -> requireEqual(
                        keyPrefix + index,
                        expected,
                        readField(service, keyPrefix + index).asInt(0)));
    }

    private void checkFieldCount(String key, int expected) throws InterruptedException {
        requireEqual(
                "fields of " + key,
                expected,
                runScript("reader", "s0", key, "query", List.of(createGetAll()))
                        .path(0)
                        .size());
    }

    private JsonNode readField(String service, String key) throws InterruptedException {
        return runScript("reader", service, key, "query", List.of(createGet(FIELD)))
                .path(0);
    }

    private void runCommand(String principal, String key, List<?> ops) throws InterruptedException {
        requireEqual(
                "results",
                ops.size(),
                runScript(principal, "s0", key, "command", ops).size());
    }

    private JsonNode runScript(String principal, String service, String key, String handler, List<?> ops)
            throws InterruptedException {
        return services.call(principal, service, key, handler, Map.of("ops", ops))
                .requireSuccess()
                .body()
                .path("results");
    }

    private static List<?> createOps(int count, IntFunction<?> factory) {
        return IntStream.range(0, count).mapToObj(factory).toList();
    }

    /** Runs {@code action} for each index below {@code count}, from closed-loop clients. */
    private static void runClients(int count, int clientCount, IndexedAction action) throws Exception {
        AtomicInteger nextIndex = new AtomicInteger();
        Callable<Integer> client = () -> {
            for (int index = nextIndex.getAndIncrement(); index < count; index = nextIndex.getAndIncrement()) {
                action.run(index);
            }
            return count;
        };
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Integer> result : executor.invokeAll(Collections.nCopies(clientCount, client))) {
                result.get();
            }
        }
    }

    private static void printRate(String name, int count, int clientCount, IndexedAction action) throws Exception {
        long startNanos = System.nanoTime();
        runClients(count, clientCount, action);
        System.out.printf(Locale.ROOT, "%s_per_second=%.0f%n", name, count * 1e9 / (System.nanoTime() - startNanos));
    }

    private static void printSeconds(String name, Action action) throws Exception {
        long startNanos = System.nanoTime();
        action.run();
        printSecondsSince(name, startNanos);
    }

    private static void printSecondsSince(String name, long startNanos) {
        System.out.printf(Locale.ROOT, "%s_seconds=%.3f%n", name, (System.nanoTime() - startNanos) / 1e9);
    }
}
