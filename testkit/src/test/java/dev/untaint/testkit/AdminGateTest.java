package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.client.AdminClient;
import dev.untaint.config.ClusterFile;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Sends each change of {@code docs/openapi.yaml} through the checks of its token, role, sequence and audit entry. */
@Timeout(120)
class AdminGateTest {
    private static final String IMPORT = "POST /v1/services/s0/state";
    private static final String LINE = "{\"key\": \"seller\", \"fields\": {\"balance\": 1}}";
    private static final List<String> READ_ONLY_CALLS = List.of("POST /v1/selections", "POST /v1/id-files");

    private static ScriptCluster scripts;
    private static AdminClient admin;
    private static ClusterFile file;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws InterruptedException {
        scripts = ScriptCluster.start(directory, 1);
        admin = scripts.cluster().getAdminClient();
        file = scripts.cluster().getClusterFile();
    }

    @AfterAll
    static void stopCluster() {
        scripts.close();
    }

    @Test
    void refusesEachChangeWhoseNamedTokenIsRevokedBeforeItsBody() throws Exception {
        verifyRevocation(createToken("leaked", "operator"), () -> admin.delete("/v1/tokens/leaked"));
    }

    @Test
    void endsAListWhoseTokenIsRevokedWhileItStreams() throws Exception {
        int keyCount = 48;
        String value = "x".repeat(500_000);
        for (int index = 0; index < keyCount; index++) {
            String line = "{\"key\": \"large-%d\", \"fields\": {\"a\": \"%s\"}}".formatted(index, value);
            admin.importState("s0", line.getBytes(StandardCharsets.UTF_8), 1);
        }
        URI url = file.getAdminUrls().getFirst();
        String request = "GET /v1/services/s0/state?prefix=large- HTTP/1.1";
        String lastChunk = "\r\n0\r\n\r\n";
        try (var revoked = new RawAdminCall(url, request, createToken("reader", "operator"), 0);
                var valid = new RawAdminCall(url, request, createToken("other-reader", "operator"), 0)) {
            assertThat(List.of(revoked.readPrefix(12), valid.readPrefix(12))).containsOnly("HTTP/1.1 200");

            admin.delete("/v1/tokens/reader");
            Thread.sleep(1_100);

            assertThat(valid.readResponse().endsWith(lastChunk))
                    .as("the valid token's list is complete")
                    .isTrue();
            assertThat(revoked.readResponse().endsWith(lastChunk))
                    .as("the revoked token's list is complete")
                    .isFalse();
        }
    }

    @Test
    void refusesEachChangeWhoseRootTokenIsRemovedBeforeItsBody() throws Exception {
        String token = file.readAdminToken();
        Files.write(file.adminTokenFile(), List.of(token, "leaked-root-token"));
        verifyRevocation("leaked-root-token", () -> Files.writeString(file.adminTokenFile(), token));
    }

    @Test
    void auditsEachChangeThatAViewerAttempts() throws Exception {
        String token = createToken("viewer", "viewer");
        List<String> calls = new ArrayList<>(listChanges());
        calls.addAll(List.of("GET /v1/services/s0/state", "GET /v1/services/s0/changes"));
        for (String call : calls) {
            assertThat(send(call, "", token, "{}")).as(call).startsWith("HTTP/1.1 403");
        }

        assertThat(listOutcomes("viewer")).hasSameSizeAs(calls).containsOnly("forbidden");
    }

    @Test
    void acceptsNoChangeWithAnOutdatedSequence() throws Exception {
        String header = readSequenceHeader();
        String token = createToken("late", "operator");
        for (String call : listChanges()) {
            assertThat(send(call, header, token, call.equals(IMPORT) ? LINE : "{}"))
                    .as(call)
                    .startsWith("HTTP/1.1 4");
        }

        assertThat(listOutcomes("late")).isNotEmpty().doesNotContain("accepted");
    }

    @Test
    void importOutdatesOnlyImportsThatCouldRevertIt() throws Exception {
        String token = file.readAdminToken();
        String header = readSequenceHeader();
        String firstCall = header + "\r\nUntaint-Call-Id: first";

        assertThat(send(IMPORT, firstCall, token, LINE)).startsWith("HTTP/1.1 200");
        assertThat(send(IMPORT, firstCall, token, LINE)).startsWith("HTTP/1.1 412");
        assertThat(send(IMPORT, header, token, LINE)).startsWith("HTTP/1.1 412");
        assertThat(send(IMPORT, header + "\r\nUntaint-Call-Id: second", token, LINE))
                .startsWith("HTTP/1.1 412");
        assertThat(send(IMPORT, header + "\r\nUntaint-Call-Id: third", token, LINE.replace("seller", "buyer")))
                .startsWith("HTTP/1.1 200");
        assertThat(send("POST /v1/tokens", header, token, "{\"name\": \"new\", \"role\": \"viewer\"}"))
                .startsWith("HTTP/1.1 200");
    }

    @Test
    void auditsTheRefusalOfAShardAsTheOutcome() throws Exception {
        String token = createToken("alice", "operator");
        String requestId = scripts.runCommand("ada", "shop", Op.set("rate", 80)).getRequestId();

        assertThat(send("POST /v1/requests/" + requestId + "/abort", "", token, ""))
                .startsWith("HTTP/1.1 404");
        assertThat(send(IMPORT, "", token, LINE.replace("seller", "k".repeat(100_000))))
                .startsWith("HTTP/1.1 400");

        assertThat(listOutcomes("alice")).hasSize(2).doesNotContain("accepted");
    }

    @Test
    void noClientHasThePrincipalOfImports() {
        assertThatThrownBy(() -> scripts.runCommand("untaint:import", "shop", Op.set("rate", 1)))
                .hasMessageContaining("is reserved");
    }

    private interface Revocation {
        void run() throws Exception;
    }

    private static void verifyRevocation(String token, Revocation revocation) throws Exception {
        List<RawAdminCall> calls = new ArrayList<>();
        try {
            for (URI url : file.getAdminUrls()) {
                for (String call : listChanges()) {
                    calls.add(new RawAdminCall(url, call + " HTTP/1.1\r\nExpect: 100-continue", token, LINE.length()));
                    calls.getLast().awaitContinue();
                }
            }
            revocation.run();
            for (RawAdminCall call : calls) {
                call.sendText(LINE);
                assertThat(call.readResponse()).startsWith("HTTP/1.1 401");
            }
        } finally {
            for (RawAdminCall call : calls) {
                call.close();
            }
        }
    }

    private static List<String> listChanges() {
        List<String> calls = new ArrayList<>();
        new YAMLMapper()
                .readTree(Path.of("../docs/openapi.yaml"))
                .required("paths")
                .forEachEntry((path, methods) ->
                        methods.forEachEntry((method, _) -> calls.add(method.toUpperCase(Locale.ROOT) + " "
                                + path.replace("{service}", "s0").replaceAll("\\{\\w+}", "0"))));
        calls.removeIf(call -> call.startsWith("GET ") || READ_ONLY_CALLS.contains(call));
        assertThat(calls).contains(IMPORT, "DELETE /v1/tokens/0");
        return calls;
    }

    private static String send(String call, String headers, String token, String body) throws IOException {
        int length = body.getBytes(StandardCharsets.UTF_8).length;
        try (var raw = new RawAdminCall(file.getAdminUrls().getLast(), call + " HTTP/1.1" + headers, token, length)) {
            raw.sendText(body);
            return raw.readResponse();
        }
    }

    private static String readSequenceHeader() throws InterruptedException {
        return "\r\nUntaint-Audit-Sequence: "
                + admin.get("/v1/audit-sequence").path("sequence").asLong();
    }

    private static String createToken(String name, String role) throws InterruptedException {
        return admin.post("/v1/tokens", Map.of("name", name, "role", role))
                .required("token")
                .asString();
    }

    private static List<String> listOutcomes(String actor) throws InterruptedException {
        List<JsonNode> entries = admin.getList("/v1/audit?actor=" + actor);
        return entries.stream().map(entry -> entry.path("outcome").asString()).toList();
    }
}
