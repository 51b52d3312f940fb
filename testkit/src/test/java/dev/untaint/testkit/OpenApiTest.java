package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.untaint.client.AdminClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Holds {@code docs/openapi.yaml} against the routes and the responses of a running server. */
class OpenApiTest {
    private static final JsonNode DOCUMENT = new YAMLMapper().readTree(Path.of("../docs/openapi.yaml"));
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    private static final String JSON = "application/json";
    private static final String JSON_LINES = "application/jsonl";

    /** Log nodes call these on each other. */
    private static final String INTERNAL_ROUTE =
            "\\w+ /(health/replica|v1/(internal/.*|coordinator|counters|repairs/.id./(closure|replica)))";

    private static ScriptCluster scripts;
    private static AdminClient admin;

    private final Set<String> errors = new TreeSet<>();

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws InterruptedException {
        scripts = ScriptCluster.start(directory, 2);
        admin = scripts.cluster().getAdminClient();
    }

    @AfterAll
    static void stopCluster() {
        scripts.close();
    }

    @Test
    void describesEveryRouteWithItsQueryParameters() throws InterruptedException {
        List<String> served = new ArrayList<>();
        admin.get("/v1/internal/routes").forEachEntry((route, names) -> {
            if (route.matches("(GET|POST|PUT|DELETE) /(v1|health|metrics).*") && !route.matches(INTERNAL_ROUTE)) {
                served.add(route + " "
                        + names.valueStream().map(JsonNode::asString).sorted().toList());
            }
        });
        List<String> described = new ArrayList<>();
        DOCUMENT.required("paths")
                .forEachEntry((path, methods) -> methods.forEachEntry((method, operation) -> described.add(
                        method.toUpperCase(Locale.ROOT) + " " + path + " " + listQueryParameters(operation))));

        assertThat(served)
                .filteredOn(route -> !described.contains(route))
                .as("routes that docs/openapi.yaml lacks")
                .isEmpty();
        assertThat(described).as("the routes of docs/openapi.yaml").isSubsetOf(served);
    }

    @Test
    void describesEveryMemberOfTheResponsesInAnIncident() throws InterruptedException {
        scripts.runCommand("ada", "shop", Op.set("rate", 80));
        String forgedId = scripts.runCommand("mallory", "shop", Op.set("rate", 500), Op.emit("email", 0))
                .getRequestId();
        scripts.runCommand("bob", "shop", Op.get("rate"), Op.add("sales", 1), Op.send("other", Op.set("a", "b")));
        scripts.getFields("s0", "shop");
        admin.pollUntil(
                "/v1/status",
                status -> status.path("pending_effects").asInt()
                                + status.path("pending_sends").asInt()
                        == 0);
        Map<String, Object> selector = Map.of("principal", "mallory");

        checkPost("/v1/containments", "", selector);
        checkPost("/v1/selections", "", Map.of("selector", selector));
        String id = checkPost("/v1/repairs", "", Map.of("selector", selector))
                .path("id")
                .asString();
        checkRepair(id, "planned");
        checkPost("/v1/repairs/{id}/apply", id, Map.of("unbounded", true));
        checkRepair(id, "done");
        checkGet("/v1/repairs/{id}/explain", id, "service=s0&key=shop&field=sales");
        checkGet("/v1/repairs/{id}/worklist", id, "");
        check("/v1/repairs/{id}/worklist/summary", "get", JSON, admin.getWorklistSummary(id));
        checkPost("/v1/repairs/{id}/worklist/sign-offs", id, Map.of("all", true, "note", "handled"));
        checkGet("/v1/repairs/{id}/worklist", id, "");
        checkGet("/v1/containments", "", "");
        checkPost("/v1/containments/lift", "", selector);
        String resubmitId = checkPost("/v1/repairs/{id}/resubmit", id, Map.of("apply", true))
                .path("id")
                .asString();
        checkRepair(resubmitId, "done");
        String revertId =
                checkPost("/v1/repairs/{id}/revert", id, Map.of()).path("id").asString();
        checkPost("/v1/repairs/{id}/cancel", revertId, Map.of());
        checkPost("/v1/tokens", "", Map.of("name", "eve", "role", "viewer"));
        checkGet("/v1/requests/{id}", forgedId, "");
        checkGet("/v1/key-history", "", "service=s0&key=shop");
        checkGet("/v1/history", "", "details=true");
        checkGet("/v1/history/offsets", "", "group=0");
        for (String name :
                ("requests repairs time-range children identity tokens audit audit-sequence status health log-nodes "
                                + "throughput history layout placement")
                        .split(" ", -1)) {
            checkGet("/v1/" + name, "", "");
        }

        assertThat(errors).as("differences from docs/openapi.yaml").isEmpty();
    }

    @Test
    void findsAMemberThatTheDocumentLacks() {
        check("/v1/audit-sequence", "get", JSON, JsonMapper.shared().valueToTree(Map.of("sequence", 1, "other", 2)));

        assertThat(errors).singleElement().asString().contains("other");
    }

    private void checkRepair(String id, String state) throws InterruptedException {
        admin.awaitRepair(id, status -> status.getState().equals(state));
        admin.pollUntil(
                "/v1/repairs/" + id + "/summary",
                summary -> summary.path("ready").asBoolean());
        checkGet("/v1/repairs/{id}", id, "");
        for (String name :
                "summary requests changes effects exposed undone replayed responses stopped".split(" ", -1)) {
            checkGet("/v1/repairs/{id}/" + name, id, "");
        }
    }

    /** Checks each form of the response that the document describes. */
    private void checkGet(String path, String id, String query) throws InterruptedException {
        String url = path.replace("{id}", id) + "?" + query;
        JsonNode content = getContent(path, "get");
        if (content.has(JSON_LINES)) {
            admin.getPartialList(url).forEach(row -> check(path, "get", JSON_LINES, row));
            url += (query.isEmpty() ? "" : "&") + "limit=100";
        }
        if (content.has(JSON)) {
            check(
                    path,
                    "get",
                    JSON,
                    admin.pollUntil(url, body -> body.path("ready").asBoolean(true)));
        }
    }

    private JsonNode checkPost(String path, String id, Object body) throws InterruptedException {
        validate(
                path + " request",
                getOperation(path, "post").at("/requestBody/content").required(JSON),
                JsonMapper.shared().valueToTree(body));
        JsonNode response = admin.post(path.replace("{id}", id), body);
        check(path, "post", JSON, response);
        return response;
    }

    private void check(String path, String method, String mediaType, JsonNode body) {
        validate(path, getContent(path, method).required(mediaType), body);
    }

    private void validate(String subject, JsonNode media, JsonNode body) {
        SCHEMAS.getSchema(expandSchema(media.required("schema"), true))
                .validate(body)
                .forEach(error -> errors.add(subject + ": " + error));
    }

    /** Inlines the references. Clients ignore unknown members, but here each one is an error. */
    private static JsonNode expandSchema(JsonNode schema, boolean isClosed) {
        ObjectNode expanded = (ObjectNode) schema.deepCopy();
        schema.path("properties")
                .forEachEntry((name, member) ->
                        expanded.withObjectProperty("properties").set(name, expandSchema(member, true)));
        if (schema.has("items")) {
            expanded.set("items", expandSchema(schema.get("items"), true));
        }
        for (String keyword : List.of("anyOf", "oneOf")) {
            if (schema.has(keyword)) {
                expanded.putArray(keyword)
                        .addAll(schema.get(keyword)
                                .valueStream()
                                .map(choice -> expandSchema(choice, true))
                                .toList());
            }
        }
        if (expanded.remove("$ref") != null) {
            expanded.putArray("allOf").add(expandSchema(resolveReference(schema), false));
        }
        if (isClosed && (schema.has("properties") || resolveReference(schema).has("properties"))) {
            expanded.put("unevaluatedProperties", false);
        }
        return expanded;
    }

    private static List<String> listQueryParameters(JsonNode operation) {
        return operation
                .path("parameters")
                .valueStream()
                .map(OpenApiTest::resolveReference)
                .filter(parameter -> parameter.required("in").asString().equals("query"))
                .map(parameter -> parameter.required("name").asString())
                .sorted()
                .toList();
    }

    private static JsonNode resolveReference(JsonNode node) {
        return node.has("$ref")
                ? DOCUMENT.requiredAt(node.get("$ref").asString().substring(1))
                : node;
    }

    private static JsonNode getOperation(String path, String method) {
        return DOCUMENT.required("paths").required(path).required(method);
    }

    private static JsonNode getContent(String path, String method) {
        return getOperation(path, method).requiredAt("/responses/200/content");
    }
}
