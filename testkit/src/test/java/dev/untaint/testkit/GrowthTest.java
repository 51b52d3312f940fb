package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.client.AdminClient;
import dev.untaint.client.Layout;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.client.ServiceClient;
import dev.untaint.launcher.ClusterGrowth;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.LocalCluster;
import dev.untaint.launcher.Ports;
import dev.untaint.oracle.JsonValues;
import dev.untaint.oracle.Oracle;
import dev.untaint.oracle.Repair;
import dev.untaint.oracle.RequestIds;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.Verification;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Grows a cluster of real processes under load, and has the oracle verify repairs that reach back across it. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class GrowthTest {
    private static final Logger LOG = LoggerFactory.getLogger(GrowthTest.class);

    /** The bytes of history per key, beyond the counters. A larger value measures the copy rate. */
    private static final int BULK_BYTES = Integer.getInteger("untaint.growth.bulkBytes", 100_000);

    private static final int BULK_VALUE_BYTES = 50_000;

    private final List<Repair> repairs = new ArrayList<>();
    private final List<String> repairIds = new ArrayList<>();

    @TempDir
    Path directory;

    private AdminClient admin;
    private ServiceClient services;
    private ClusterGrowth growth;

    private void startCluster(Duration retention) throws InterruptedException {
        LocalCluster cluster = LocalCluster.create(
                directory,
                ClusterSpec.builder("script")
                        .service("s0", 1)
                        .service("s1", 1)
                        .settings(Map.of("retention_seconds", retention.toSeconds()))
                        .basePort(Ports.findFreeRange(40))
                        .build());
        admin = new AdminClient(cluster.getClusterFile());
        services = new ServiceClient(cluster.getClusterFile());
        growth = new ClusterGrowth(cluster.getDirectory(), null, _ -> {});
        cluster.up();
    }

    @AfterEach
    void stopCluster() throws InterruptedException {
        LocalCluster.open(directory).down();
        growth.close();
        services.close();
        admin.close();
    }

    @Test
    void growsWithoutAFailedRequestAndRepairsAcrossEveryChange() throws Exception {
        startCluster(Duration.ofDays(1));
        forgeOnEveryKey("first-attacker");
        forgeOnEveryKey("second-attacker");
        writeBulkHistory();
        CounterLoad load = new CounterLoad(LocalCluster.open(directory).getClusterFile());
        try (load) {
            applyRepair("second-attacker");
            measureChange("add-group", load, growth::addGroup);
            measureChange("move s0-0", load, () -> growth.moveStream("s0-0", 1));
            measureChange("split s0-0", load, () -> growth.addShard("s0", 0, null));
            forgeOnEveryKey("first-attacker");
            measureChange("split s1-0", load, () -> growth.addShard("s1", 0, null));
            measureChange("move s0-0 back", load, () -> growth.moveStream("s0-0", 0));
            measureChange("move s1-1", load, () -> growth.moveStream("s1-1", 1));
            applyRepair("first-attacker");
        }

        assertThat(load.getFailures()).isEmpty();
        assertThat(admin.getLayout().shards())
                .extracting(shard -> shard.node() + " in " + shard.logGroup())
                .containsExactly("s0-0 in 0", "s1-0 in 0", "s0-1 in 0", "s1-1 in 1");
        verifyHistory();
        for (int index = 0; index < CounterLoad.KEY_COUNT; index++) {
            Value expected = Value.of(load.getAcknowledgedCount(index));
            assertThat(readFields("s0", CounterLoad.getKey(index))).containsEntry("count", expected);
            assertThat(readFields("s1", CounterLoad.getKey(index)))
                    .isEqualTo(Map.of("called", expected, "sent", expected));
        }
        assertThatThrownBy(() -> admin.moveStream("s0-0", 2)).hasMessageContaining("log group 2 has not been added");
        assertThatThrownBy(() -> admin.addGroup(2)).hasMessageContaining("has no log group 2");
        assertThatThrownBy(() -> admin.addShard("s0-9", null)).hasMessageContaining("no service node s0-9");
    }

    @Test
    void resumesASplitAfterEveryProcessIsKilled() throws Exception {
        startCluster(Duration.ofDays(1));
        forgeOnEveryKey("attacker");
        writeBulkHistory();
        growth.addGroup();
        growth.writeShard(
                "s0",
                1,
                LocalCluster.open(directory).getClusterFile().nodes().getFirst().host());
        LocalCluster cluster = LocalCluster.open(directory);
        cluster.up();
        cluster.pause("s0-1");
        admin.addShard("s0-1", "s0-0");
        awaitLayout(layout ->
                layout.change() != null && layout.change().waitingFor().equals("the new shard"));
        admin.post("/v1/checkpoints", Map.of());

        for (String name : cluster.findProcesses().keySet()) {
            cluster.kill(name);
        }
        cluster.up();
        awaitLayout(layout -> layout.findShard("s0-1").isPresent());
        applyRepair("attacker");

        verifyHistory();
        assertThat(readFields("s0", CounterLoad.getKey(0)))
                .containsEntry("count", Value.of(0))
                .hasSize(2);
    }

    @Test
    void copiesTheBaseStateOfExpiredHistory() throws Exception {
        startCluster(Duration.ofSeconds(1));
        forgeOnEveryKey("user");
        writeBulkHistory();
        admin.post("/v1/checkpoints", Map.of());
        Map<String, Map<String, Value>> expected = readAllKeys();
        Path dataDirectory =
                LocalCluster.open(directory).getClusterFile().getNode("log-0-0").dataDirectory();
        while (!Files.exists(dataDirectory.resolve("log-0/work/history-base"))) {
            Thread.sleep(100);
        }

        growth.addGroup();
        growth.moveStream("s0-0", 1);
        growth.addShard("s0", 0, null);
        assertThat(readAllKeys()).isEqualTo(expected);

        LocalCluster cluster = LocalCluster.open(directory);
        cluster.stop("s0-0");
        Files.move(cluster.getClusterFile().getNode("s0-0").dataDirectory(), directory.resolve("lost-disk"));
        cluster.up();
        assertThat(readAllKeys()).isEqualTo(expected);
    }

    private Map<String, Map<String, Value>> readAllKeys() throws InterruptedException {
        Map<String, Map<String, Value>> keys = new TreeMap<>();
        for (int index = 0; index < CounterLoad.KEY_COUNT; index++) {
            keys.put(CounterLoad.getKey(index), readFields("s0", CounterLoad.getKey(index)));
        }
        return keys;
    }

    private void awaitLayout(Predicate<Layout> condition) throws InterruptedException {
        while (!condition.test(admin.getLayout())) {
            Thread.sleep(20);
        }
    }

    private static void measureChange(String name, CounterLoad load, Callable<Layout> change) throws Exception {
        load.takeMaxLatency();
        Thread.sleep(500);
        Duration latencyBefore = load.takeMaxLatency();
        Instant start = Instant.now();
        change.call();
        Duration duration = Duration.between(start, Instant.now());
        Thread.sleep(500);
        LOG.info(
                "{} took {} ms; longest latency {} ms, and {} ms before",
                name,
                duration.toMillis(),
                load.takeMaxLatency().toMillis(),
                latencyBefore.toMillis());
    }

    private void forgeOnEveryKey(String principal) throws InterruptedException {
        for (int index = 0; index < CounterLoad.KEY_COUNT; index++) {
            String key = CounterLoad.getKey(index);
            runCommand("user", key, Op.add("count", 0));
            runCommand(principal, key, Op.add("count", 1_000_000), Op.call(key, Op.add("called", 1_000_000)));
        }
    }

    private void writeBulkHistory() throws InterruptedException {
        for (int index = 0; index < CounterLoad.KEY_COUNT * (BULK_BYTES / BULK_VALUE_BYTES); index++) {
            // A record has the input, and the values before and after.
            String value = Integer.toString(index % 7).repeat(BULK_VALUE_BYTES / 3);
            runCommand("user", CounterLoad.getKey(index % CounterLoad.KEY_COUNT), Op.set("bulk", value));
        }
    }

    private void runCommand(String principal, String key, Op... ops) throws InterruptedException {
        services.call(principal, "s0", key, "command", Map.of("ops", Op.toJson(ops)))
                .requireSuccess();
    }

    private void applyRepair(String principal) throws InterruptedException {
        String id = admin.createRepair(Selector.ofPrincipal(principal), true);
        assertThat(admin.awaitRepair(id, RepairStatus::isDone).isDone()).isTrue();
        long[] members = admin.getList(AdminClient.getRepairPath(id) + "/requests").stream()
                .mapToLong(line -> RequestIds.parse(line.path("request_id").asString()))
                .toArray();
        repairs.add(new Repair(
                new dev.untaint.oracle.Selector(principal, 0, Long.MAX_VALUE, null, null), members, members));
        repairIds.add(id);
    }

    /** Checks the export, the reports of all repairs so far, and the final values. */
    private void verifyHistory() throws InterruptedException {
        while (admin.getClusterStatus().path("pending_sends").asLong() > 0) {
            Thread.sleep(20);
        }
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

    private Map<String, Value> readFields(String service, String key) throws InterruptedException {
        Map<String, Value> fields = new TreeMap<>();
        services.call("auditor", service, key, "query", Map.of("ops", Op.toJson(Op.getAll())))
                .requireSuccess()
                .body()
                .at("/results/0")
                .forEachEntry((field, value) -> fields.put(field, JsonValues.parse(value)));
        return fields;
    }
}
