package dev.untaint.testkit;

import static dev.untaint.testkit.Op.add;
import static dev.untaint.testkit.Op.call;
import static dev.untaint.testkit.Op.get;
import static dev.untaint.testkit.Op.set;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.client.CallResponse;
import dev.untaint.client.Selector;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.Settings;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bad input gets a clear error and changes nothing. Input exactly at a limit is accepted. */
class BadInputTest {
    private static final String KEY = "guarded";
    private static final Settings LIMITS = Settings.DEFAULTS;

    private static ScriptCluster script;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws InterruptedException {
        script = ScriptCluster.start(directory, 1);
        script.runCommand("owner", KEY, set("a", 1), set("text", "x"));
    }

    @AfterEach
    void checkThatNothingChanged() throws InterruptedException {
        assertThat(script.getFields("s0", KEY)).isEqualTo(Map.of("a", 1, "text", "x"));
    }

    @AfterAll
    static void stopCluster() {
        script.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            s0      | command | {"ops": [                                                        | JSON
            s0      | command | {"ops": []} trailing                                             | JSON
            s0      | command | ``                                                               | JSON
            s0      | command | [1]                                                              | ops
            missing | command | {"ops": []}                                                      | missing
            s0      | missing | {"ops": []}                                                      | missing
            s0      | query   | {"ops": [{"op": "set", "field": "a", "value": 2}]}               | query
            s0      | command | {"ops": [{"op": "delete", "field": "a"}, {"op": "sleep", "ms": 0}, {}]} | op
            """)
    void refusesAnInvalidRequest(String service, String handler, String body, String expectedWord) throws Exception {
        CallResponse response = script.cluster().getServiceClient().callWithJson("user", service, KEY, handler, body);

        assertThat(response.status()).isEqualTo(400);
        assertThat(response.getError()).isEqualTo("invalid_request");
        assertThat(response.body().path("message").asString()).contains(expectedWord);
    }

    @Test
    void discardsTheStepOfAnAddThatDoesNotApply() throws Exception {
        assertThat(script.tryCommand("user", KEY, set("a", 2), add("text", 1)).getError())
                .isEqualTo("handler_failed");
        assertThat(script.tryCommand("user", KEY, add("a", Long.MAX_VALUE)).getError())
                .isEqualTo("handler_failed");
    }

    @Test
    void limitsKeysAndFieldNames() throws Exception {
        String longest = "k".repeat(LIMITS.maxKeyBytes());

        script.runCommand("user", longest, set(longest, 1));
        assertNamesLimit(script.tryCommand("user", longest + "k", set("a", 2)), LIMITS.maxKeyBytes());
        assertNamesLimit(script.tryCommand("user", KEY, set(longest + "k", 2)), LIMITS.maxKeyBytes());
        assertNamesLimit(script.tryCommand("user", KEY, call(longest + "k", get("a"))), LIMITS.maxKeyBytes());
    }

    @Test
    void limitsValuesAndBodies() throws Exception {
        String largest = "v".repeat(LIMITS.maxValueBytes());

        script.runCommand("user", "large", set("a", largest));
        assertThat(script.getFields("s0", "large")).containsEntry("a", largest);
        assertNamesLimit(script.tryCommand("user", KEY, set("a", largest + "v")), LIMITS.maxValueBytes());
        assertNamesLimit(script.tryCommand("user", KEY, repeatOp(9, set("a", largest))), LIMITS.maxRequestBodyBytes());
    }

    @Test
    void limitsFieldsPerKey() throws Exception {
        Op[] sets = IntStream.range(0, LIMITS.maxFieldsPerKey())
                .mapToObj(index -> set("f" + index, index))
                .toArray(Op[]::new);

        script.runCommand("user", "wide", sets);
        assertNamesLimit(script.tryCommand("user", "wide", set("extra", 1)), LIMITS.maxFieldsPerKey());
        assertThat(script.getFields("s0", "wide").size()).isEqualTo(LIMITS.maxFieldsPerKey());
    }

    @Test
    void limitsCallDepthAndCallCount() throws Exception {
        script.runCommand("user", KEY, nestCalls(LIMITS.maxCallDepth()));
        assertNamesLimit(script.tryCommand("user", KEY, nestCalls(LIMITS.maxCallDepth() + 1)), LIMITS.maxCallDepth());
        assertNamesLimit(
                script.tryCommand("user", KEY, repeatOp(LIMITS.maxCallsPerRequest() + 1, call("callee"))),
                LIMITS.maxCallsPerRequest());
    }

    @Test
    void acceptsKeysThatNeedPercentEncoding() throws Exception {
        List<String> keys = List.of("a/b", "a b", "a+b", "a%2Fb", "..", "?#", "ключ🔑");
        for (String key : keys) {
            script.runCommand("user", key, set("key", key));
        }
        for (String key : keys) {
            assertThat(script.getFields("s0", key)).isEqualTo(Map.of("key", key));
        }
    }

    @Test
    void refusesInvalidAdminCalls() {
        AdminClient admin = script.cluster().getAdminClient();

        assertRefused(400, () -> admin.createRepair(new Selector(null, null, null, null, null), true));
        assertRefused(400, () -> admin.createRepair(Selector.ofRequestIds(List.of("not a request id")), true));
        assertRefused(404, () -> admin.getRepair("987654"));
        assertRefused(400, () -> admin.get("/v1/history/page?from_offset=0&to_offset=0"));
        assertRefused(400, () -> admin.get("/v1/history/page?group=0&to_offset=0"));
        assertRefused(400, () -> admin.get("/v1/history/page?group=0&from_offset=0&to_offset=999999999"));
        try (AdminClient stranger =
                new AdminClient(script.cluster().getClusterFile().getAdminUrls(), "wrong", Duration.ZERO)) {
            assertRefused(401, () -> stranger.createRepair(Selector.ofPrincipal("owner"), true));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET  | /v1/identity       | ''                                                 | 200
            HEAD | /v1/status         | ''                                                 | 200
            HEAD | /v1/history        | ''                                                 | 200
            HEAD | /                  | ''                                                 | 200
            HEAD | /v1/repairs/987654 | ''                                                 | 404
            POST | /v1/repairs        | {"selector": {"principal": "a\\ud800"}}            | 400
            POST | /v1/repairs        | {"selector": {"principal": "a", "principal": "b"}} | 400
            """)
    void respondsToAnAdminCallWithALowerCaseScheme(String method, String path, String body, int expectedStatus)
            throws Exception {
        ClusterFile file = script.cluster().getClusterFile();
        HttpRequest request = HttpRequest.newBuilder(
                        file.getAdminUrls().getFirst().resolve(path))
                .header("Authorization", "bearer " + file.readAdminToken())
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            assertThat(http.send(request, HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(expectedStatus);
        }
    }

    private static void assertRefused(int expectedStatus, ThrowingCallable call) {
        assertThatExceptionOfType(ApiException.class)
                .isThrownBy(call)
                .extracting(ApiException::getStatus)
                .isEqualTo(expectedStatus);
    }

    private static void assertNamesLimit(CallResponse response, int limit) {
        assertThat(response.status()).isIn(400, 422);
        assertThat(response.body().path("message").asString()).contains(Integer.toString(limit));
    }

    private static Op[] repeatOp(int count, Op op) {
        return IntStream.range(0, count).mapToObj(_ -> op).toArray(Op[]::new);
    }

    private static Op nestCalls(int depth) {
        Op op = get("a");
        for (int level = 0; level < depth; level++) {
            op = call("nested", op);
        }
        return op;
    }
}
