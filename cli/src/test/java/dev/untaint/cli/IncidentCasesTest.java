package dev.untaint.cli;

import static dev.untaint.cli.MarketplaceCluster.ADJUST;
import static dev.untaint.cli.MarketplaceCluster.GET_BALANCE;
import static dev.untaint.cli.MarketplaceCluster.GET_RATE;
import static dev.untaint.cli.MarketplaceCluster.SETTLE;
import static dev.untaint.cli.MarketplaceCluster.SET_RATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Failures that users of other undo tools have reported, through the command line. */
class IncidentCasesTest extends MarketplaceTestBase {
    private static final int CLIENT_COUNT = 20;

    @Test
    void saysThatASelectorMatchesNothing() {
        assertThat(cluster.run("repair plan", "--principal", "nobody").requireFailure())
                .contains("matched no command");
        assertThat(cluster.run("find requests", "--principal", "nobody").requireFailure())
                .contains("no command matches");
    }

    @Test
    void saysThatASelectorReachesPastTheRetention() throws Exception {
        try (var shortRetention = new MarketplaceCluster(directory.resolve("short"), Map.of("retention_seconds", 1))) {
            String id = shortRetention.call("attacker", SET_RATE, "old", 9L);
            Thread.sleep(Duration.ofSeconds(2));

            for (String selector : List.of(
                    "--principal attacker",
                    "--principal attacker --handler set_rate",
                    "--request-id " + id,
                    "--request-id " + id + " --service sellers")) {
                assertThat(shortRetention.run("repair plan " + selector).requireFailure())
                        .contains("past retention", "the oldest time that the history covers");
            }
        }
    }

    @Test
    void refusesToTraceWithoutTracking() throws Exception {
        try (var untracked =
                new MarketplaceCluster(directory.resolve("untracked"), Map.of("tracking_enabled", false))) {
            untracked.call("attacker", SET_RATE, "shop", 9L);

            for (String command : List.of("repair plan", "contain")) {
                assertThat(untracked.run(command, "--principal", "attacker").requireFailure())
                        .contains("tracking_enabled=false");
            }
        }
    }

    @Test
    void restrictsDataDirectoriesToTheirOwner() throws Exception {
        try (Stream<Path> dataDirectories = Files.list(directory.resolve("cluster/data"))) {
            assertThat(dataDirectories)
                    .hasSize(9)
                    .allSatisfy(dataDirectory -> assertThat(Files.getPosixFilePermissions(dataDirectory))
                            .isEqualTo(PosixFilePermissions.fromString("rwx------")));
        }
    }

    @Test
    void namesTheKeyAndTheRuleOfASpentBalance() throws Exception {
        for (String key : List.of("spent", "unspent")) {
            cluster.call("owner", ADJUST, key, 10L);
            cluster.call("forger", ADJUST, key, 100L);
        }
        cluster.call("owner", ADJUST, "spent", -80L);

        assertThat(cluster.run("repair plan", "--principal", "forger").requireSuccess())
                .containsPattern("ledger +spent +balance +30 +-70\n")
                .containsPattern("ledger +spent +balance is not negative\n")
                .doesNotContainPattern("unspent +balance is not");
        String id = cluster.plan("--principal", "forger");
        cluster.run("repair apply", id).requireSuccess();
        assertThat(cluster.runForJson("repair export", id, "violations"))
                .map(row -> row.path("key").asString())
                .containsExactly("spent");
    }

    @Test
    void finishesASpreadsheetOfIdsWithoutTheTerminalOrTheCoordinator() throws Exception {
        cluster.call("owner", ADJUST, "bulk-0", 7L);
        Collection<String> export =
                new ConcurrentLinkedQueue<>(List.of("\ufeffSuspicious requests\r\n\r\nAmount;Request ID\r\n"));
        List<Callable<String>> clients = IntStream.range(0, CLIENT_COUNT)
                .<Callable<String>>mapToObj(client -> () -> {
                    for (int count = 0; count < 6_000 / CLIENT_COUNT; count++) {
                        export.add("1,00;" + cluster.call("bulk", ADJUST, "bulk-" + client, 1L) + "\r\n");
                    }
                    return "";
                })
                .toList();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(executor.invokeAll(clients)).allMatch(future -> future.state() == Future.State.SUCCESS);
        }
        String id =
                cluster.plan("--ids-file", Files.writeString(directory.resolve("export.csv"), String.join("", export)));
        Path token = Files.writeString(
                directory.resolve("token"),
                cluster.run("token create", "carol", "--role", "operator").requireSuccess());
        String coordinator = cluster.nodes
                .getAdminClient()
                .getClusterStatus()
                .path("coordinator")
                .asString();

        // The shard that is down keeps the repair from finishing before the coordinator stops.
        cluster.nodes.getNodes().stopNode("ledger-0");
        cluster.run("repair apply", "--no-wait", "--token-file", token, id).requireSuccess();
        cluster.nodes.getNodes().stopNode(coordinator);
        cluster.nodes.getNodes().startNode("ledger-0");

        assertThat(cluster.run("repair status", "--wait", "--token-file", token, id)
                        .requireSuccess())
                .containsPattern("State +done")
                .containsPattern("Marked requests +6,000");
        assertThat(cluster.run("audit", "--actor", "carol").requireSuccess()).contains("repair.apply");
        cluster.nodes.getNodes().up();
        assertThat(cluster.query("owner", GET_BALANCE, "bulk-0")).isEqualTo(7);
    }

    @Test
    void refusesTheWrongKindOfIdByName() throws Exception {
        String queryId = cluster.nodes
                .getServiceClient()
                .call("viewer", "sellers", "a", "get_rate", null)
                .getRequestId();
        Map<String, String> errorsById = Map.of(
                "4bf92f3577b34da6a3ce929d0e0e4736", "a trace id", "seller-17", "not a request id", queryId, "a query");

        for (Map.Entry<String, String> entry : errorsById.entrySet()) {
            Path file = Files.writeString(directory.resolve("wrong.csv"), "request_id\n" + entry.getKey() + "\n");
            assertThat(cluster.run("repair plan", "--ids-file", file).requireFailure())
                    .contains(entry.getKey(), entry.getValue());
        }
    }

    @Test
    void doesNotCommitAPlanThatHasOutgrownItsReview() throws Exception {
        cluster.call("spreader", SET_RATE, "hot", 50L);
        String id = cluster.plan("--principal", "spreader");
        for (int count = 0; count < 60; count++) {
            cluster.call("buyer", SETTLE, "hot", 1L);
        }
        cluster.nodes.awaitQuiescence();

        assertThat(cluster.run("repair apply", id).requireFailure())
                .contains("has 121 requests, and at most 101 were approved");
        assertThat(cluster.query("buyer", GET_RATE, "hot")).isEqualTo(50);
        assertThat(cluster.run("repair preview", id).err()).contains("--reviewed 121 " + id);
        assertThat(cluster.run("repair apply", id, "--reviewed", 100, "--margin", 5)
                        .requireFailure())
                .contains("at most 105");
        assertThat(cluster.run("repair apply", id, "--reviewed", 121, "--margin", 0)
                        .exitStatus())
                .isEqualTo(3);
        assertThat(cluster.query("buyer", GET_RATE, "hot")).isEqualTo(1);
    }

    @Test
    void saysWhatAShardThatIsDownLeavesOutOfAPlan() throws Exception {
        cluster.call("saboteur", SET_RATE, "offline", 3L);
        cluster.nodes.getNodes().stopNode("sellers-0");
        try {
            assertThat(cluster.run("repair plan", "--principal", "saboteur").requireSuccess())
                    .containsPattern("sellers +offline +rate +3 +absent")
                    .contains("shard sellers-0 did not answer", "exposed queries may be missing");
        } finally {
            cluster.nodes.getNodes().up();
        }
    }
}
