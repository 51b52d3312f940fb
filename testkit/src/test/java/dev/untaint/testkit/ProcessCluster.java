package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.AdminClient;
import dev.untaint.client.CallResponse;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.client.ServiceClient;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.LocalCluster;
import dev.untaint.launcher.Ports;
import dev.untaint.oracle.JsonValues;
import dev.untaint.oracle.Oracle;
import dev.untaint.oracle.Repair;
import dev.untaint.oracle.RequestIds;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.Verification;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A cluster of real processes with the {@code script} services {@code s0} and {@code s1}, verified by the oracle. */
final class ProcessCluster implements AutoCloseable {
    static final int PORT_COUNT = 50;

    final AdminClient admin;
    final ServiceClient services;

    private final Path directory;
    private final List<Repair> repairs = new ArrayList<>();
    private final List<String> repairIds = new ArrayList<>();

    /** Writes the cluster's files, and starts no node. */
    ProcessCluster(Path directory, ClusterSpec.Builder spec) {
        this(LocalCluster.create(
                        directory,
                        spec.basePort(Ports.findFreeRange(PORT_COUNT)).build())
                .getDirectory()
                .path());
    }

    /** Opens an existing cluster, and starts no node. */
    ProcessCluster(Path directory) {
        this.directory = directory;
        admin = new AdminClient(getNodes().getClusterFile());
        services = new ServiceClient(getNodes().getClusterFile());
    }

    static ClusterSpec.Builder createSpec() {
        return ClusterSpec.builder(SlowStepApplication.NAME).service("s0", 1).service("s1", 1);
    }

    /** Without the optimizing compiler, which takes much of the CPU of nodes that keep restarting. */
    static ClusterSpec.Builder createRestartSpec() {
        List<String> options = List.of("-XX:TieredStopAtLevel=1");
        return createSpec().logJvmOptions(options).serviceJvmOptions(options);
    }

    static void waitUntil(String description, Callable<Boolean> condition) {
        await(description)
                .atMost(Duration.ofMinutes(2))
                .pollInSameThread()
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(10))
                .until(condition);
    }

    /** Returns the nodes that the cluster file has now. */
    LocalCluster getNodes() {
        return LocalCluster.open(directory);
    }

    Path getDataDirectory(String nodeName) {
        return getNodes().getClusterFile().getNode(nodeName).dataDirectory();
    }

    void killAllNodes() throws InterruptedException {
        LocalCluster nodes = getNodes();
        for (String name : nodes.findProcesses().keySet()) {
            nodes.kill(name);
        }
    }

    void killAndWipeNode(String name) throws InterruptedException, IOException {
        getNodes().kill(name);
        Files.move(
                Files.createDirectories(getDataDirectory(name)),
                Files.createTempDirectory(directory, "lost-disk").resolve(name));
    }

    CallResponse runCommand(String principal, String key, Op... ops) throws InterruptedException {
        return services.call(principal, "s0", key, "command", Map.of("ops", Op.toJson(ops)))
                .requireSuccess();
    }

    Map<String, Value> readFields(String service, String key) throws InterruptedException {
        Map<String, Value> fields = new TreeMap<>();
        services.call("auditor", service, key, "query", Map.of("ops", Op.toJson(Op.getAll())))
                .requireSuccess()
                .body()
                .at("/results/0")
                .forEachEntry((field, value) -> fields.put(field, JsonValues.parse(value)));
        return fields;
    }

    void applyRepair(String principal) throws InterruptedException {
        awaitRepair(admin.createRepair(Selector.ofPrincipal(principal), true), principal);
    }

    /** Waits until the repair of {@code principal} is done, and adds it to those that the oracle verifies. */
    RepairStatus awaitRepair(String id, String principal) throws InterruptedException {
        RepairStatus status = admin.awaitRepair(id, RepairStatus::isDone);
        assertThat(status.isDone()).as("%s", status).isTrue();
        List<JsonNode> members = admin.getList(AdminClient.getRepairPath(id) + "/requests");
        repairs.add(new Repair(
                dev.untaint.oracle.Selector.ofPrincipal(principal, 0, Long.MAX_VALUE),
                parseIds(members.stream()),
                parseIds(members.stream().filter(line -> line.path("marked").asBoolean()))));
        repairIds.add(id);
        return status;
    }

    void awaitQuiescence() {
        waitUntil("no pending send or effect", () -> {
            JsonNode status = admin.getClusterStatus();
            return status.path("pending_sends").asLong() == 0
                    && status.path("pending_effects").asLong() == 0;
        });
    }

    /** Checks the export, the reports of all repairs so far, and the final values of {@link CounterLoad}'s keys. */
    void verifyHistory() throws InterruptedException {
        awaitQuiescence();
        Oracle oracle = new Oracle(repairs, (_, operation, _, _) -> {
            throw new AssertionError("unexpected operation " + operation);
        });
        oracle.readHistory(admin.openList("/v1/history"));
        Verification verification = oracle.replay();
        for (int epoch = 1; epoch <= repairIds.size(); epoch++) {
            for (JsonNode change : admin.getList(AdminClient.getRepairPath(repairIds.get(epoch - 1)) + "/changes")) {
                verification.checkChange(
                        epoch,
                        change.path("service").asString(),
                        change.path("key").asString(),
                        change.path("field").asString(),
                        JsonValues.parse(change.path("before")),
                        JsonValues.parse(change.path("after")));
            }
        }
        for (String service : List.of("s0", "s1")) {
            for (int index = 0; index < CounterLoad.KEY_COUNT; index++) {
                verification.checkFinalValues(
                        service, CounterLoad.getKey(index), readFields(service, CounterLoad.getKey(index)));
            }
        }
        assertThat(verification.finish().examples()).isEmpty();
    }

    /** Checks that the counters have each acknowledged command of the closed {@code load}, and no command twice. */
    void verifyCounters(CounterLoad load) throws InterruptedException {
        for (int index = 0; index < CounterLoad.KEY_COUNT; index++) {
            Map<String, Value> fields = readFields("s0", CounterLoad.getKey(index));
            fields.putAll(readFields("s1", CounterLoad.getKey(index)));
            for (String field : List.of("count", "called", "sent")) {
                Value.Int counter = (Value.Int) fields.getOrDefault(field, Value.of(0));
                assertThat(counter.number())
                        .as("%s of %s", field, CounterLoad.getKey(index))
                        .isBetween(load.getAcknowledgedCount(index), load.getSentCount(index));
            }
        }
    }

    @Override
    public void close() throws InterruptedException {
        killAllNodes();
        services.close();
        admin.close();
    }

    private static long[] parseIds(Stream<JsonNode> lines) {
        return lines.mapToLong(line -> RequestIds.parse(line.path("request_id").asString()))
                .toArray();
    }
}
