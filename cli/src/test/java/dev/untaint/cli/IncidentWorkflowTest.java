package dev.untaint.cli;

import static dev.untaint.cli.MarketplaceCluster.ADJUST;
import static dev.untaint.cli.MarketplaceCluster.COUNT_SALE;
import static dev.untaint.cli.MarketplaceCluster.GET_BALANCE;
import static dev.untaint.cli.MarketplaceCluster.GET_RATE;
import static dev.untaint.cli.MarketplaceCluster.SETTLE;
import static dev.untaint.cli.MarketplaceCluster.SET_ADDRESS;
import static dev.untaint.cli.MarketplaceCluster.SET_RATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The incident workflow through the command line, from the search to the audit log. */
class IncidentWorkflowTest extends MarketplaceTestBase {
    @Test
    void goesFromTheSearchToTheSignOff() throws Exception {
        cluster.call("seller", SET_RATE, "shop", 2L);
        cluster.call("buyer", SETTLE, "shop", 10L);
        String honestId = cluster.call("op-7", SET_ADDRESS, "shop", "Main Street");
        String forgedId = cluster.call("op-7", SET_RATE, "shop", 90L);
        String saleId = cluster.call("=buyer()", SETTLE, "shop", 10L);
        cluster.call("buyer", SETTLE, "shop", 1L);
        cluster.nodes.awaitQuiescence();
        cluster.call("importer", COUNT_SALE, "shop", 30L);
        cluster.query("viewer-1", GET_BALANCE, "shop");
        cluster.query("viewer-2", GET_BALANCE, "other-shop");
        Path alice = createToken("alice", "operator");

        checkSearch(forgedId, honestId, saleId);
        CommandResult plan = cluster.run(
                "repair plan", "--token-file", alice, "--principal", "op-7", "--exclude-request-id", honestId);
        String id = plan.requireSuccess().lines().findFirst().orElseThrow().replaceAll("\\D", "");
        checkPlan(plan);
        checkExplanation(id, forgedId, saleId);
        List<String> plannedChanges = exportLines(id, "changes");
        assertThat(cluster.query("viewer-3", GET_RATE, "shop")).isEqualTo(90);

        assertThat(cluster.run("repair apply", "--token-file", alice, id).exitStatus())
                .isEqualTo(3);
        assertThat(cluster.query("viewer-4", GET_BALANCE, "shop")).isEqualTo(20);
        assertThat(exportLines(id, "changes")).containsExactlyInAnyOrderElementsOf(plannedChanges);
        assertThat(cluster.runForJson("repair export", id, "exposed"))
                .map(row -> row.path("principal").asString())
                .containsExactlyInAnyOrder("viewer-1", "viewer-3");
        assertThat(cluster.run("find key", "sellers", "shop", "--field", "rate", "--limit", 1)
                        .requireSuccess())
                .contains("restore \"rate\" = 2 (was 90)");
        checkExplanation(id, forgedId, saleId);
        checkUndoneExport(id, saleId);
        checkSignOff(id, alice);

        assertThat(cluster.runForJson("audit", "--repair", id))
                .map(row ->
                        row.path("actor").asString() + " " + row.path("action").asString()
                                + (row.path("outcome").asString().equals("accepted") ? "" : " refused"))
                .containsExactly(
                        "alice worklist.sign_off",
                        "alice worklist.sign_off",
                        "root worklist.sign_off refused",
                        "root export",
                        "root export",
                        "root export",
                        "alice repair.apply",
                        "root export",
                        "alice repair.create");
    }

    @Test
    void selectsByTheServiceAndTheHandlerOfTheRootCall() throws Exception {
        String saleId = cluster.call("op-8", SETTLE, "a", 1L);
        String rateId = cluster.call("op-8", SET_RATE, "b", 5L);
        String addressId = cluster.call("op-8", SET_ADDRESS, "c", "Side Street");
        cluster.nodes.awaitQuiescence();

        assertThat(planMarkedIds("--principal", "op-8", "--service", "ledger")).containsExactly(saleId);
        assertThat(planMarkedIds("--principal", "op-8", "--handler", "set_rate"))
                .containsExactly(rateId);
        // The sale only calls get_rate, and the excluded handlers' child requests are excluded with them.
        assertThat(cluster.run("repair plan", "--principal", "op-8", "--handler", "get_rate")
                        .requireFailure())
                .contains("matched no command");
        assertThat(planMarkedIds(
                        "--principal", "op-8", "--exclude-handler", "ledger/settle", "--exclude-request-id", addressId))
                .containsExactly(rateId);
        assertThat(cluster.run("repair plan", "--principal", "op-8", "--exclude-handler", "ledger/setle")
                        .requireFailure())
                .contains("ledger/setle");
        assertThat(cluster.run("repair plan", "--principal", "op-8", "--service", "ledgr")
                        .requireFailure())
                .contains("ledgr does not exist");
    }

    @Test
    void namesUnknownIds() throws Exception {
        String knownId = cluster.call("op-9", SET_RATE, "d", 5L);
        String unknownId = knownId.substring(0, 15) + "ff";
        Path file = Files.writeString(directory.resolve("ids.txt"), knownId + "\n" + unknownId + "\n");

        CommandResult plan = cluster.run("repair plan", "--ids-file", file);

        assertThat(plan.requireSuccess()).containsPattern("Marked requests +1\n");
        assertThat(plan.err()).contains("unknown request ids (1): " + unknownId);
        assertThat(cluster.run("repair plan", "--principal", "op-9", "--exclude-request-id", unknownId)
                        .requireFailure())
                .contains(unknownId);
    }

    @Test
    void pagesVisitEveryRowOnce() throws Exception {
        List<String> ids = new ArrayList<>();
        for (long index = 0; index < 12; index++) {
            ids.add(cluster.call("op-10", index % 3 == 0 ? SET_RATE : ADJUST, "page-" + index % 4, 1L));
        }
        String id = cluster.plan("--principal", "op-10");

        assertThat(readPages("/v1/requests?principal=op-10")).containsExactlyInAnyOrderElementsOf(ids);
        assertThat(readPages("/v1/repairs/" + id + "/requests?marked=true")).containsExactlyInAnyOrderElementsOf(ids);
        assertThat(readPages("/v1/key-history?service=ledger&key=page-1")).containsExactly(ids.get(5), ids.get(1));
        JsonNode timeline = cluster.nodes
                .getAdminClient()
                .awaitSummarySection(id, "requests")
                .at("/timeline/services");
        assertThat(timeline.valueStream()
                        .flatMap(series -> series.path("requests").valueStream())
                        .mapToLong(JsonNode::asLong)
                        .sum())
                .isEqualTo(12);
        assertThat(cluster.nodes.getAdminClient().get("/v1/throughput").path("services"))
                .hasSize(2);
    }

    @Test
    void aViewerOnlyReadsAndARevokedTokenDoesNothing() throws Exception {
        cluster.call("op-11", SET_RATE, "e", 5L);
        String id = cluster.plan("--principal", "op-11");
        Path bob = createToken("bob", "viewer");

        assertThat(cluster.run("repair preview", "--token-file", bob, id).requireSuccess())
                .contains("set_rate");
        for (String command : List.of(
                "repair apply " + id,
                "repair cancel " + id,
                "repair plan --principal x",
                "token list",
                "token create eve --role operator",
                "token revoke bob")) {
            assertThat(cluster.run(command, "--token-file", bob).requireFailure())
                    .contains("HTTP 403");
        }
        assertThat(cluster.run("token list").requireSuccess())
                .containsPattern("bob +viewer")
                .doesNotContain(Files.readString(bob).strip());
        cluster.run("token revoke", "bob").requireSuccess();
        assertThat(cluster.run("repair list", "--token-file", bob).requireFailure())
                .contains("HTTP 401", "unknown or revoked");
        assertThat(cluster.runForJson("repair status", id)
                        .getFirst()
                        .path("state")
                        .asString())
                .isEqualTo("planned");
    }

    private void checkSearch(String forgedId, String honestId, String saleId) {
        assertThat(cluster.run("find requests", "--principal", "op-7", "--from", "1h ago")
                        .requireSuccess())
                .contains(forgedId, honestId)
                .doesNotContain(saleId);
        assertThat(cluster.run("find requests", "--service", "ledger", "--handler", "settle")
                        .requireSuccess())
                .contains(saleId)
                .doesNotContain(forgedId);
        assertThat(cluster.run("find request", saleId).requireSuccess())
                .containsSubsequence(
                        "outcome",
                        "ok",
                        "\nledger/settle on key \"shop\"",
                        "\n  add \"balance\" +900 (was 20)",
                        "\n  sellers/get_rate",
                        "\n    get \"rate\"");
        assertThat(cluster.run("find key", "sellers", "shop", "--field", "rate").requireSuccess())
                .containsSubsequence(saleId, forgedId, "set \"rate\" = 90 (was 2)", "set \"rate\" = 2 (was absent)");
    }

    private void checkPlan(CommandResult plan) {
        assertThat(plan.err()).contains("Selected commands: 1, after 2 were excluded");
        assertThat(plan.out())
                .containsPattern("Tainted requests +5 ")
                .containsPattern("ledger +shop +balance +1010 +20\n")
                .containsPattern("sellers +shop +largest_sale +900 +30\n")
                .containsPattern("sellers +shop +rate +2\n")
                .containsPattern("ledger +payout +irreversible +2\n")
                .containsPattern("ledger +hold +compensable +2\n")
                .containsPattern("ledger +settle +2 +0 +2\n")
                .contains("Keys that break a rule of their service: none", "corrupted value: 1\n")
                .doesNotContain("address", "Warning: exposed");
    }

    private void checkExplanation(String id, String forgedId, String saleId) {
        assertThat(cluster.run("repair explain", id, "--request", saleId).requireSuccess())
                .containsSubsequence(saleId, "ran get \"rate\"", "set \"rate\" = 90", forgedId, "is marked");
        assertThat(cluster.runForJson("repair explain", id, "--field", "sellers", "shop", "sales"))
                .map(link -> link.path("reason").asString())
                .containsExactly("sent", "read", "marked");
        assertThat(cluster.run("repair explain", id, "--field", "sellers", "shop", "address")
                        .requireFailure())
                .contains("does not undo");
    }

    private void checkUndoneExport(String id, String saleId) throws IOException {
        Path file = directory.resolve("undone.csv");
        cluster.run("repair export", id, "undone", "--output", file).requireSuccess();
        assertThat(Files.readAllLines(file))
                .hasSize(5)
                .anySatisfy(line -> assertThat(line)
                        .startsWith("\"" + saleId)
                        .contains("\"'=buyer()\"", "\"settle\"")
                        .endsWith("\"10\""));
    }

    private void checkSignOff(String id, Path token) {
        CommandResult worklist = cluster.run("repair worklist", id);
        assertThat(worklist.exitStatus()).isEqualTo(3);
        assertThat(worklist.out()).contains("Open effects: 2 of 2").doesNotContain("hold");
        String effectId = Pattern.compile("e\\p{XDigit}{16}")
                .matcher(worklist.out())
                .results()
                .findFirst()
                .orElseThrow()
                .group();

        assertThat(cluster.run("repair sign-off", id, "--type", "hold", "--note", "x")
                        .requireFailure())
                .contains("no effect on the worklist");
        assertThat(cluster.run(
                                "repair sign-off",
                                id,
                                "--token-file",
                                token,
                                "--effect-id",
                                effectId,
                                "--note",
                                "recalled")
                        .requireSuccess())
                .contains("Open effects: 1 of 2");
        assertThat(cluster.run("repair report", id).exitStatus()).isEqualTo(3);
        cluster.run("repair sign-off", id, "--token-file", token, "--type", "payout", "--note", "written off")
                .requireSuccess();
        assertThat(cluster.run("repair worklist", id, "--all").requireSuccess())
                .containsPattern(effectId + ".* alice +recalled")
                .containsPattern("alice +written off");
        cluster.run("repair report", id).requireSuccess();
    }

    private Path createToken(String name, String role) throws IOException {
        return Files.writeString(
                directory.resolve(name + ".token"),
                cluster.run("token create", name, "--role", role).requireSuccess());
    }

    private List<String> exportLines(String id, String list) {
        return cluster.run("repair export", id, list).requireSuccess().lines().toList();
    }

    private List<String> planMarkedIds(Object... selector) {
        return cluster.runForJson("repair export", cluster.plan(selector), "requests").stream()
                .filter(row -> row.path("marked").asBoolean())
                .map(row -> row.path("request_id").asString())
                .toList();
    }

    private List<String> readPages(String path) throws InterruptedException {
        List<String> ids = new ArrayList<>();
        JsonNode page = cluster.nodes.getAdminClient().get(path + "&limit=1");
        while (true) {
            page.path("items").forEach(row -> ids.add(row.path("request_id").asString()));
            if (!page.hasNonNull("next_cursor")) {
                return ids;
            }
            page = cluster.nodes
                    .getAdminClient()
                    .get(path + "&limit=5&cursor=" + page.path("next_cursor").asString());
        }
    }
}
