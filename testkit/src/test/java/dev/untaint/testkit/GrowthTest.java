package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.client.AdminClient;
import dev.untaint.client.Layout;
import dev.untaint.launcher.ClusterGrowth;
import dev.untaint.oracle.Value;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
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
import tools.jackson.databind.node.ObjectNode;

/** Grows a cluster of real processes under load, and has the oracle verify repairs that reach back across it. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class GrowthTest {
    private static final Logger LOG = LoggerFactory.getLogger(GrowthTest.class);

    /** The bytes of history per key, beyond the counters. A larger value measures the copy rate. */
    private static final int BULK_BYTES = Integer.getInteger("untaint.growth.bulkBytes", 100_000);

    private static final int BULK_VALUE_BYTES = 50_000;

    @TempDir
    Path directory;

    private ProcessCluster cluster;
    private AdminClient admin;
    private ClusterGrowth growth;

    private void startCluster(Duration retention) throws InterruptedException {
        cluster = new ProcessCluster(
                directory, ProcessCluster.createSpec().settings(Map.of("retention_seconds", retention.toSeconds())));
        admin = cluster.admin;
        growth = new ClusterGrowth(cluster.getNodes().getDirectory(), null, _ -> {});
        cluster.getNodes().up();
    }

    @AfterEach
    void stopCluster() throws InterruptedException {
        cluster.close();
        growth.close();
    }

    @Test
    void growsWithoutAFailedRequestAndRepairsAcrossEveryChange() throws Exception {
        startCluster(Duration.ofDays(1));
        forgeOnEveryKey("first-attacker");
        forgeOnEveryKey("second-attacker");
        writeBulkHistory();
        Map<String, ObjectNode> followed = new TreeMap<>();
        String cursor = followChanges("start", followed);
        CounterLoad load = new CounterLoad(cluster.getNodes().getClusterFile());
        try (load) {
            cluster.applyRepair("second-attacker");
            measureChange("add-group", load, growth::addGroup);
            measureChange("move s0-0", load, () -> growth.moveStream("s0-0", 1));
            measureChange("split s0-0", load, () -> growth.addShard("s0", 0, null));
            forgeOnEveryKey("first-attacker");
            cursor = followChanges(cursor, followed);
            measureChange("split s1-0", load, () -> growth.addShard("s1", 0, null));
            measureChange("move s0-0 back", load, () -> growth.moveStream("s0-0", 0));
            measureChange("move s1-1", load, () -> growth.moveStream("s1-1", 1));
            cluster.applyRepair("first-attacker");
        }

        assertThat(load.getFailures()).isEmpty();
        followChanges(cursor, followed);
        assertThat(admin.getList(AdminClient.getServicePath("s0") + "/state"))
                .hasSize(followed.size())
                .allSatisfy(row -> assertThat(row.path("fields"))
                        .isEqualTo(followed.get(row.path("key").asString())));
        assertThat(admin.getLayout().shards())
                .extracting(shard -> shard.node() + " in " + shard.logGroup())
                .containsExactly("s0-0 in 0", "s1-0 in 0", "s0-1 in 0", "s1-1 in 1");
        cluster.verifyHistory();
        for (int index = 0; index < CounterLoad.KEY_COUNT; index++) {
            Value expected = Value.of(load.getAcknowledgedCount(index));
            assertThat(cluster.readFields("s0", CounterLoad.getKey(index))).containsEntry("count", expected);
            assertThat(cluster.readFields("s1", CounterLoad.getKey(index)))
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
                "s0", 1, cluster.getNodes().getClusterFile().nodes().getFirst().host());
        cluster.getNodes().up();
        cluster.getNodes().pause("s0-1");
        admin.addShard("s0-1", "s0-0");
        awaitLayout(layout ->
                layout.change() != null && layout.change().waitingFor().equals("the new shard"));
        admin.post("/v1/checkpoints", Map.of());

        cluster.killAllNodes();
        cluster.getNodes().up();
        awaitLayout(layout -> layout.findShard("s0-1").isPresent());
        cluster.applyRepair("attacker");

        cluster.verifyHistory();
        assertThat(cluster.readFields("s0", CounterLoad.getKey(0)))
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
        Path dataDirectory = cluster.getDataDirectory("log-0-0");
        while (!Files.exists(dataDirectory.resolve("log-0/work/history-base"))) {
            Thread.sleep(100);
        }

        growth.addGroup();
        growth.moveStream("s0-0", 1);
        growth.addShard("s0", 0, null);
        assertThat(readAllKeys()).isEqualTo(expected);
        assertThat(admin.getList(AdminClient.getServicePath("s0") + "/state")).hasSize(expected.size());
        assertThatThrownBy(() -> admin.readChanges("s0", "start")).hasMessageContaining("have expired");

        cluster.killAndWipeNode("s0-0");
        cluster.getNodes().up();
        assertThat(readAllKeys()).isEqualTo(expected);
    }

    private Map<String, Map<String, Value>> readAllKeys() throws InterruptedException {
        Map<String, Map<String, Value>> keys = new TreeMap<>();
        for (int index = 0; index < CounterLoad.KEY_COUNT; index++) {
            keys.put(CounterLoad.getKey(index), cluster.readFields("s0", CounterLoad.getKey(index)));
        }
        return keys;
    }

    /** Applies the changes of s0 after {@code cursor} to {@code fieldsByKey}, and returns the next cursor. */
    private String followChanges(String cursor, Map<String, ObjectNode> fieldsByKey) throws InterruptedException {
        JsonNode page = admin.readChanges("s0", cursor);
        page.path("items")
                .forEach(item -> fieldsByKey.merge(
                        item.path("key").asString(),
                        (ObjectNode) item.path("fields"),
                        (fields, changed) -> fields.setAll(changed).removeNulls()));
        String next = page.path("next_cursor").asString();
        return page.path("has_more").asBoolean() ? followChanges(next, fieldsByKey) : next;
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
            cluster.runCommand("user", key, Op.add("count", 0));
            cluster.runCommand(principal, key, Op.add("count", 1_000_000), Op.call(key, Op.add("called", 1_000_000)));
        }
    }

    private void writeBulkHistory() throws InterruptedException {
        for (int index = 0; index < CounterLoad.KEY_COUNT * (BULK_BYTES / BULK_VALUE_BYTES); index++) {
            // A record has the input, and the values before and after.
            String value = Integer.toString(index % 7).repeat(BULK_VALUE_BYTES / 3);
            cluster.runCommand("user", CounterLoad.getKey(index % CounterLoad.KEY_COUNT), Op.set("bulk", value));
        }
    }
}
