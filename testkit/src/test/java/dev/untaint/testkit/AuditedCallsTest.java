package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.client.AdminClient;
import dev.untaint.client.Selector;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The audit entries of calls with named tokens, at every log node. */
class AuditedCallsTest {
    @TempDir
    Path directory;

    @Test
    void eachRefusedActionHasOneEntry() throws Exception {
        try (ScriptCluster scripts = ScriptCluster.start(directory, 2)) {
            AdminClient admin = scripts.cluster().getAdminClient();
            ClusterFile file = scripts.cluster().getClusterFile();
            scripts.runCommand("attacker", "shop", Op.set("rate", 9));
            scripts.cluster().repair(Selector.ofPrincipal("attacker"));
            try (var operator = new AdminClient(file, createToken(admin, "operator"));
                    var viewer = new AdminClient(file, createToken(admin, "viewer"))) {
                assertRefused(operator, "/v1/repairs/1/cancel", Map.of(), 409);
                assertRefused(operator, "/v1/repairs/1/apply", Map.of("max_tainted_requests", 0), 409);
                assertRefused(operator, "/v1/containments", Map.of("principal", "unknown"), 409);
                assertRefused(operator, "/v1/tokens", Map.of("role", "owner", "name", "eve"), 400);
                assertRefused(viewer, "/v1/containments/lift", Map.of("principal", "attacker"), 403);
            }

            assertThat(admin.getList("/v1/audit").reversed())
                    .filteredOn(row -> !row.path("outcome").asString().equals("accepted"))
                    .map(row -> List.of("actor", "action", "target").stream()
                            .map(name -> row.path(name).asString())
                            .toList())
                    .containsExactly(
                            List.of("operator", "repair.cancel", "repair 1"),
                            List.of("operator", "repair.apply", "repair 1"),
                            List.of("operator", "containment.create", "principal unknown"),
                            List.of("operator", "token.create", "token eve"),
                            List.of("viewer", "containment.lift", "principal attacker"));
        }
    }

    @Test
    void entriesOfRefusalsOmitSecrets() throws Exception {
        try (ScriptCluster scripts = ScriptCluster.start(directory, 2)) {
            AdminClient admin = scripts.cluster().getAdminClient();
            ClusterFile file = scripts.cluster().getClusterFile();
            String namedSecret = createToken(admin, "operator");
            String rootSecret = file.readAdminToken();
            String body = "{\"application_settings\": {\"api_key\": unquoted_secret}}";
            ProcessCluster.waitUntil("a response other than 503", () -> {
                URI url = file.getLogNodes().getFirst().adminUrl();
                try (var raw = new RawAdminCall(url, "POST /v1/layout/services HTTP/1.1", rootSecret, body.length())) {
                    raw.sendText(body);
                    return !raw.readResponse().startsWith("HTTP/1.1 503");
                }
            });
            try (var viewer = new AdminClient(file, createToken(admin, "viewer"))) {
                for (String secret : List.of(namedSecret, rootSecret)) {
                    assertThatThrownBy(() -> admin.delete("/v1/tokens/" + secret))
                            .hasMessageEndingWith("(HTTP 404)");
                    assertThatThrownBy(() -> viewer.delete("/v1/tokens/" + secret))
                            .hasMessageEndingWith("(HTTP 403)");
                }
            }

            assertThat(admin.getList("/v1/audit").toString())
                    .doesNotContain("unquoted_secret", namedSecret, rootSecret)
                    .contains("malformed JSON body");
            assertThat(admin.getList("/v1/audit?action=token.revoke")).hasSize(4);
        }
    }

    @Test
    void namedTokenMakesCallsOnOneGroupAtEveryNodeAndEachExportHasOneEntry() throws Exception {
        try (ScriptCluster scripts = ScriptCluster.start(directory, 2)) {
            AdminClient admin = scripts.cluster().getAdminClient();
            scripts.runCommand("buyer", "shop", Op.set("rate", 9));
            String token = createToken(admin, "operator");
            JsonNode offsets = admin.get("/v1/history/offsets?group=1");
            String range = "from_offset=" + offsets.path("from_offset") + "&to_offset=" + offsets.path("from_offset");
            List<LogNodeConfig> nodes = scripts.cluster().getClusterFile().getLogNodes();

            for (LogNodeConfig node : nodes) {
                for (String list : List.of(
                        "history?group=1",
                        "history/page?group=1&" + range,
                        "history/replica/page?" + range,
                        "requests?group=1",
                        "key-history?service=s0&key=shop&group=1")) {
                    assertStatus(node, "GET /v1/" + list, token, 200);
                    assertThat(admin.getList("/v1/audit?action=export")
                                    .getFirst()
                                    .path("details")
                                    .asString())
                            .isEqualTo(list);
                }
                assertStatus(node, "GET /v1/history/offsets?group=1", token, 200);
                assertStatus(node, "POST /v1/groups/1/accept-loss", token, 409);
                assertStatus(node, "POST /v1/internal/checkpoints?group=1", token, 403);
                assertStatus(node, "POST /v1/checkpoints?group=1", token, 200);
            }
            assertThat(admin.getList("/v1/audit?action=export&actor=operator")).hasSize(5 * nodes.size());
            assertThat(admin.getList("/v1/audit?action=checkpoint.create&actor=operator"))
                    .hasSize(nodes.size())
                    .allMatch(entry -> entry.path("details").asString().equals("group 1"));
        }
    }

    private static String createToken(AdminClient admin, String role) throws InterruptedException {
        return admin.post("/v1/tokens", Map.of("name", role, "role", role))
                .path("token")
                .asString();
    }

    private static void assertRefused(AdminClient client, String path, Map<String, ?> body, int status) {
        assertThatThrownBy(() -> client.post(path, body)).hasMessageEndingWith("(HTTP " + status + ")");
    }

    /** Repeats the call while the node responds with 503, as during an election. */
    private static void assertStatus(LogNodeConfig node, String call, String token, int status) {
        ProcessCluster.waitUntil(call + " at " + node.name(), () -> {
            String response = sendCall(node, call, token);
            if (response.startsWith("HTTP/1.1 503")) {
                return false;
            }
            assertThat(response).as(call + " at " + node.name()).startsWith("HTTP/1.1 " + status);
            return true;
        });
    }

    private static String sendCall(LogNodeConfig node, String call, String token) throws IOException {
        try (var raw = new RawAdminCall(node.adminUrl(), call + " HTTP/1.1", token, 0)) {
            return raw.readResponse();
        }
    }
}
