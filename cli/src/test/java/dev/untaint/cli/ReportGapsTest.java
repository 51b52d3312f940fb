package dev.untaint.cli;

import static dev.untaint.cli.MarketplaceCluster.ADJUST;
import static dev.untaint.cli.MarketplaceCluster.GET_BALANCE;
import static dev.untaint.cli.MarketplaceCluster.SETTLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** What a report says while a shard is down, and after it is back. */
class ReportGapsTest extends MarketplaceTestBase {
    private static final int KEY_COUNT = 12;

    /**
     * A file in place of the directory for other shards' stores keeps each process from taking over the other's shard.
     * Such a process serves its own shard, but is no longer ready after 3 s, so this test must not wait for readiness.
     */
    @BeforeAll
    void preventTakeovers() throws IOException {
        List<String> names = List.of("ledger-0", "ledger-1");
        names.forEach(cluster.nodes.getNodes()::stopNode);
        for (String name : names) {
            Path stores =
                    cluster.nodes.getClusterFile().getNode(name).dataDirectory().resolve("shards");
            Files.move(Files.createDirectories(stores), directory.resolve(name + "-stores"));
            Files.createFile(stores);
        }
        names.forEach(cluster.nodes.getNodes()::startNode);
        await().atMost(Duration.ofMinutes(2)).ignoreExceptions().untilAsserted(() -> {
            for (int index = 0; index < KEY_COUNT; index++) {
                assertThat(cluster.query("owner", GET_BALANCE, "shop-" + index)).isZero();
            }
            assertThat(cluster.nodes.getAdminClient().getPlacement().shards())
                    .allMatch(shard -> shard.serving() && shard.name().equals(shard.owner()));
        });
    }

    @Test
    @Timeout(300)
    void namesTheSilentShardAndIsCompleteOnceItIsBack() throws Exception {
        for (int index = 0; index < KEY_COUNT; index++) {
            cluster.call("forger", SETTLE, "shop-" + index, 100L);
            cluster.call("owner", ADJUST, "shop-" + index, -50L);
        }
        cluster.nodes.awaitQuiescence();
        String id = cluster.plan("--principal", "forger");
        AdminClient admin = cluster.nodes.getAdminClient();
        String path = AdminClient.getRepairPath(id);
        cluster.nodes.getNodes().stopNode("ledger-0");

        JsonNode summary = awaitSummary(path);
        assertThat(summary.at("/changes/incomplete_reasons/0").asString()).isEqualTo("shard ledger-0 did not answer");
        assertThat(summary.at("/exposed/incomplete").asBoolean()).isTrue();
        int evaluatedCount = summary.at("/changes/violations").asInt();
        assertThat(countEffects(summary))
                .isEqualTo(Map.of(
                        "irreversible",
                        evaluatedCount,
                        "compensable",
                        evaluatedCount,
                        "not_evaluated",
                        2 * (KEY_COUNT - evaluatedCount)));
        assertThat(admin.get(path + "/violations?limit=1").path("incomplete").asBoolean())
                .isTrue();
        Path file = directory.resolve("exposed.csv");
        CommandResult export = cluster.run("repair export", id, "exposed", "--output", file);
        assertThat(export.exitStatus()).isEqualTo(3);
        assertThat(export.err()).contains("is incomplete: shard ledger-0 did not answer");
        assertThat(Files.readString(file)).contains("list_incomplete");

        // The repair commits, but cannot finish while the shard is down.
        admin.post(path + "/apply", Map.of("max_tainted_requests", 500));
        assertThatThrownBy(() -> admin.post(path + "/apply", Map.of("max_tainted_requests", 1)))
                .hasMessageContainingAll("already", "409");
        assertThatThrownBy(() -> admin.post(path + "/cancel", Map.of("only_if_planned", true)))
                .hasMessageContaining("409");
        admin.awaitRepair(id, status -> status.getEpoch() != null);
        assertThat(admin.get(path + "/summary").path("committed").asBoolean()).isTrue();
        try (AdminClient once = AdminClient.createForNode(
                cluster.nodes.getClusterFile(),
                cluster.nodes.getClusterFile().getLogNodes().getFirst())) {
            assertThatThrownBy(() -> once.getList(path + "/changes"))
                    .hasMessageContaining("incomplete until it is done");
        }

        cluster.nodes.getNodes().startNode("ledger-0");
        admin.awaitRepair(id, RepairStatus::isDone);
        awaitSummary(path);
        cluster.nodes.getNodes().stopNode("ledger-0");
        admin.refreshSummary(id);
        assertThat(cluster.run("repair report", id).out())
                .contains("Warning: broken rules may be missing: shard ledger-0 did not answer");
        cluster.nodes.getNodes().startNode("ledger-0");

        summary = admin.pollUntil(
                path + "/summary",
                polled -> polled.path("ready").asBoolean() && !polled.toString().contains("did not answer"));
        assertThat(summary.findValues("incomplete_reasons")).hasSize(5).allMatch(JsonNode::isEmpty);
        assertThat(summary.at("/changes/violations").asInt()).isEqualTo(KEY_COUNT);
        assertThat(countEffects(summary)).isEqualTo(Map.of("irreversible", KEY_COUNT, "compensated", KEY_COUNT));
    }

    private JsonNode awaitSummary(String path) throws InterruptedException {
        return cluster.nodes
                .getAdminClient()
                .pollUntil(path + "/summary", summary -> summary.path("ready").asBoolean());
    }

    private static Map<String, Integer> countEffects(JsonNode summary) {
        return summary.at("/changes/effects")
                .valueStream()
                .collect(Collectors.toMap(
                        row -> row.path("status").asString(),
                        row -> row.path("count").asInt(),
                        Integer::sum));
    }
}
