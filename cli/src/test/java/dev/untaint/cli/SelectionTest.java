package dev.untaint.cli;

import static dev.untaint.cli.MarketplaceCluster.ADJUST;
import static dev.untaint.cli.MarketplaceCluster.GET_BALANCE;
import static dev.untaint.cli.MarketplaceCluster.SET_RATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.config.ClusterFile;
import dev.untaint.model.id.Ids;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SelectionTest extends MarketplaceTestBase {
    @Test
    void addsTheIdsOfAnExportToAPrincipalWhateverItsRange() throws Exception {
        String earlierId = cluster.call("accomplice", ADJUST, "union", 100L);
        Thread.sleep(50);
        String firstId = cluster.call("mallory", ADJUST, "union", 10L);
        cluster.call("mallory", ADJUST, "union", 20L);
        String honestId = cluster.call("user", ADJUST, "union", 1L);
        Path export = directory.resolve("export");
        cluster.run("find requests --principal accomplice", "--output", export).requireSuccess();
        long fromMillis = Ids.getTimeMillis(Ids.parseRequestId(firstId));

        String id = cluster.plan("--principal", "mallory", "--from", fromMillis, "--ids-file", export);

        assertThat(cluster.run("repair apply", id).requireSuccess()).containsPattern("Marked requests +3\n");
        assertThat(cluster.query("auditor", GET_BALANCE, "union")).isEqualTo(1);
        assertThat(cluster.run("find request", earlierId).requireSuccess()).contains("undone by repair " + id);
        assertThat(cluster.run("find request", honestId).requireSuccess()).doesNotContain("undone");
        assertThat(cluster.runForJson("find key ledger union --writes", "--to", fromMillis - 1))
                .filteredOn(row -> row.has("request_id"))
                .map(row -> row.path("request_id").asString())
                .containsExactly(earlierId);
    }

    @Test
    void namesEachPartOfASelectionThatHasNoEffect() throws Exception {
        String ownId = cluster.call("op-1", SET_RATE, "a", 2L);
        String otherId = cluster.call("op-2", SET_RATE, "b", 2L);

        assertThat(cluster.run("repair plan --no-preview --principal op-1", "--request-id", ownId + "," + otherId)
                        .err())
                .contains("fail the other terms (1): " + otherId, "Selected commands: 1,");
        assertThat(cluster.run("repair plan --no-preview --principal op-l", "--include-request-id", otherId)
                        .err())
                .contains("only the added ids match");
        assertThat(cluster.run(
                                "repair plan --no-preview --principal op-1 --exclude-handler sellers/set_rate",
                                "--include-request-id",
                                otherId)
                        .err())
                .contains("among the added ids (1): " + otherId, "Selected commands: 1, after 1 were excluded");
        assertThat(cluster.run("repair plan --principal op-1 --handler set_rat").requireFailure())
                .contains("handlers (1): sellers/set_rate");
    }

    @Test
    void takesAHandlerAsListsPrintIt() throws Exception {
        String requestId = cluster.call("op-3", SET_RATE, "c", 2L);
        cluster.call("op-3", ADJUST, "c", 2L);

        String id = cluster.plan("--principal", "op-3", "--handler", "sellers/set_rate");

        for (String path : List.of("/v1/requests?principal=op-3&", "/v1/repairs/" + id + "/requests?")) {
            assertThat(cluster.nodes.getAdminClient().getList(path + "handler=sellers/set_rate"))
                    .map(row -> row.path("request_id").asString())
                    .containsExactly(requestId);
        }
    }

    @Test
    void includesTheLastDayAndRefusesAnEmptyRange() throws Exception {
        String id = cluster.call("op-4", SET_RATE, "d", 2L);

        assertThat(cluster.run("find requests --principal op-4", "--to", "today UTC")
                        .requireSuccess())
                .contains(id);
        assertThat(cluster.run("find requests --principal op-4", "--from", "1h ago", "--to", "2h ago")
                        .requireFailure())
                .contains("is after to");
        assertThat(cluster.run("repair plan --principal op-4", "--from", "2999-01-01 UTC")
                        .requireFailure())
                .contains("is in the future");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void readsATokenFileWithAByteOrderMark(Charset charset) throws Exception {
        String token = cluster.nodes.getClusterFile().readAdminToken();
        Path file = Files.writeString(directory.resolve("token"), "\ufeff" + token + "\r\n", charset);

        assertThat(cluster.run("repair list", "--token-file", file).exitStatus())
                .isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /v1/requests?principal=100%legit | | not percent-encoded
            /v1/requests?principal=100% | | not percent-encoded
            /v1/requests?principal=caf%E9 | | not percent-encoded UTF-8
            /v1/requests?principal=a&principal=b | | principal is given 2 times
            /v1/requests?principle=a | | unknown parameter principle
            /v1/requests?from=2027-01-02T00:00:00Z&to=2027-01-01T00:00:00Z | | is after to
            /v1/requests?format=csv&limit=5 | | omit limit
            /v1/key-history?service=ledger&key=a&writes=yes | | writes must be one of
            /v1/repairs?state=done | | unknown parameter state
            /v1/repairs/1/changes?field=a | | unknown parameter field
            /v1/repairs/1/changes?service=ledgr | | ledgr does not exist
            /v1/repairs/1/changes?group=0&key=a | | without filters
            /v1/repairs/1/effects?status=irreversable | | status must be one of
            /v1/repairs/1/requests?marked=1 | | marked must be one of
            /v1/repairs/1/explain?request_id=r1&field=a | | either request_id
            /v1/repairs/1/apply?max_tainted_requests=1 | {} | unknown parameter
            /v1/repairs/1/apply | {"max_tainted": 1} | unknown member max_tainted
            /v1/repairs/1/apply | {"max_tainted_requests": ""} | max_tainted_requests has a value
            /v1/repairs/1/apply | {} {"max_tainted_requests": 1} | malformed JSON
            /v1/containments/lift | {"principal": "a", "maxHeld": 1} | unknown member maxHeld
            /v1/containments/lift | {"principal": "a", "max_held": ""} | max_held has a value
            /v1/containments/lift | {"principal": "a", "max_held": " "} | max_held has a value
            /v1/containments/lift | {"principal": "a", "max_held": "null"} | max_held has a value
            /v1/selections | {"selector": {"principal": "a", "principal": "b"}} | Duplicate
            /v1/selections | {"selector": {"principal": "a", "include": {"ids": []}}} | unknown member ids
            /v1/layout/moves | {"node": "a", "group": 0, "group": 1} | Duplicate
            """)
    void refusesWhatItWouldOtherwiseIgnore(String target, @Nullable String body, String expectedMessage)
            throws Exception {
        ClusterFile file = cluster.nodes.getClusterFile();
        URI url = file.getAdminUrls().getLast();
        String content = Objects.requireNonNullElse(body, "");
        // The JDK's client cannot send a malformed target.
        try (Socket socket = new Socket(url.getHost(), url.getPort())) {
            String request = "%s %s HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                    .formatted(body == null ? "GET" : "POST", target, file.readAdminToken(), content.length(), content);
            socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));

            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .contains(" 400 ", expectedMessage);
        }
    }
}
