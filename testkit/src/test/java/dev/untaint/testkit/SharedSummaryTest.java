package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.AdminClient;
import dev.untaint.client.Selector;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterSpec;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A summary whose scans the leaders share with their followers. */
class SharedSummaryTest {
    private static final String MIN_MEMBERS_PROPERTY = "untaint.report.minSharedMembers";

    /** The members fill two ranges of ids, so that each follower gets one. */
    private static final int CHILD_COUNT = 2_200;

    private static final int QUERY_COUNT = 60;

    @Test
    void countsAreExactWithAllFollowersAndWithoutOne(@TempDir Path directory) throws Exception {
        ClusterSpec.Builder spec = ClusterSpec.builder(ScriptApplication.NAME)
                .service("s0", 1)
                .service("s1", 1)
                .logGroupCount(2);
        System.setProperty(MIN_MEMBERS_PROPERTY, "1");
        try (var scripts = new ScriptCluster(TestCluster.start(directory, new ScriptApplication(), spec))) {
            TestCluster cluster = scripts.cluster();
            scripts.runCommand("attacker", "shop", Op.set("rate", 99), Op.call("shop", Op.set("rate", 99)));
            runQueries(cluster);
            scripts.runCommand(
                    "attacker",
                    "shop",
                    IntStream.range(0, CHILD_COUNT)
                            .mapToObj(index -> Op.send("key" + index, Op.add("count", 1)))
                            .toArray(Op[]::new));
            cluster.awaitQuiescence();
            runQueries(cluster);
            String id = cluster.plan(Selector.ofPrincipal("attacker")).getId();

            assertSummary(cluster.getAdminClient(), id);

            String leader = cluster.getAdminClient()
                    .getClusterStatus()
                    .at("/log_leaders/1")
                    .asString();
            cluster.getNodes().stopNode(leader.equals("log-1-0") ? "log-1-1" : "log-1-0");
            assertSummary(cluster.getAdminClient(), id);

            cluster.apply(id);
            assertSummary(cluster.getAdminClient(), id);
        } finally {
            System.clearProperty(MIN_MEMBERS_PROPERTY);
        }
    }

    /** Runs half of the queries that read the rate in both groups, and as many that read another field. */
    private static void runQueries(TestCluster cluster) throws InterruptedException {
        for (int index = 0; index < QUERY_COUNT; index++) {
            Op read = Op.get(index % 2 == 0 ? "rate" : "name");
            cluster.getServiceClient()
                    .call("buyer", "s0", "shop", "query", Map.of("ops", Op.toJson(read, Op.call("shop", read))))
                    .requireSuccess();
        }
    }

    private static void assertSummary(AdminClient admin, String id) throws InterruptedException {
        String path = AdminClient.getRepairPath(id) + "/summary";
        admin.get(path + "?refresh=true");
        ProcessCluster.waitUntil(
                "the summary", () -> admin.get(path).path("ready").asBoolean());
        JsonNode summary = admin.get(path);
        assertThat(summary.at("/requests/total").asLong()).isEqualTo(CHILD_COUNT + 2);
        assertThat(summary.at("/requests/handlers")
                        .valueStream()
                        .mapToLong(row -> row.path("writes").asLong())
                        .sum())
                .isEqualTo(CHILD_COUNT + 2);
        assertThat(summary.at("/changes/total").asLong()).isEqualTo(CHILD_COUNT + 2);
        assertThat(summary.at("/exposed/total").asLong()).isEqualTo(QUERY_COUNT);
        assertThat(summary.at("/exposed/incomplete").asBoolean()).isFalse();
    }
}
