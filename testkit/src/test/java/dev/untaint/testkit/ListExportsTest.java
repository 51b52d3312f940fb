package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.api.CommandRef;
import dev.untaint.api.ExternalService;
import dev.untaint.api.Field;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.Selector;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The forms of the admin API's lists, and the list of external calls. */
@Timeout(120)
class ListExportsTest {
    private static ScriptCluster scripts;
    private static AdminClient admin;
    private static String repairPath;

    @BeforeAll
    static void runRepair(@TempDir Path directory) throws InterruptedException {
        scripts = ScriptCluster.start(directory, 2);
        admin = scripts.cluster().getAdminClient();
        scripts.runCommand("mallory", "shop", Op.set("rate", 500));
        scripts.runCommand("bob", "shop", Op.get("rate"), Op.add("sales", 1));
        repairPath = AdminClient.getRepairPath(
                scripts.cluster().repair(Selector.ofPrincipal("mallory")).getId());
    }

    @AfterAll
    static void stopCluster() {
        scripts.close();
    }

    @Test
    void exportByGroupHasEachRowOnce() throws InterruptedException {
        int rowCount = admin.getList(repairPath + "/undone?group=0").size()
                + admin.getList(repairPath + "/undone?group=1").size();

        assertThat(rowCount)
                .as("the rows of both groups")
                .isEqualTo(admin.getList(repairPath + "/undone").size());
    }

    @Test
    void namedOperatorExportsByGroup() throws InterruptedException {
        String token = admin.post("/v1/tokens", Map.of("name", "alice", "role", "operator"))
                .required("token")
                .asString();
        try (var operator = new AdminClient(scripts.cluster().getClusterFile(), token)) {
            assertThat(operator.getList(repairPath + "/changes?group=0")).isNotEmpty();
            for (String list :
                    List.of("/v1/requests?from=2020-01-01T00:00:00Z", "/v1/key-history?service=s0&key=shop")) {
                List<JsonNode> rows = new ArrayList<>(operator.getList(list + "&group=0"));
                rows.addAll(operator.getList(list + "&group=1"));
                assertThat(rows).as(list).isNotEmpty().containsExactlyInAnyOrderElementsOf(admin.getList(list));
                assertThatThrownBy(() -> operator.getList(list + "&group=2")).hasMessageContaining("must be below 2");
            }
            String explanation = repairPath + "/explain?request_id="
                    + admin.getList(repairPath + "/undone")
                            .getFirst()
                            .path("request_id")
                            .asString();
            assertThat(operator.get(explanation + "&group=1")).isEqualTo(admin.get(explanation));
        }
    }

    @Test
    void exclusionAcceptsAHandlerWithoutItsService() throws InterruptedException {
        scripts.runCommand("trudy", "other", Op.set("rate", 1));
        List<JsonNode> selections = new ArrayList<>();
        for (String handler : List.of("command", "s0/command")) {
            var selector = Map.of("principal", "trudy", "exclude", Map.of("handlers", List.of(handler)));
            selections.add(admin.post("/v1/selections", Map.of("selector", selector)));
        }

        assertThat(selections)
                .extracting(selection -> selection.required("excluded_requests").asInt())
                .containsExactly(1, 1);
    }

    @Test
    void listAcceptsEachFormatOfTheOpenApiDescription() throws InterruptedException {
        assertThat(admin.getList(repairPath + "/undone?format=jsonl")).hasSize(1);
    }

    @Test
    void listsAnExternalCallThatARerunOmits(@TempDir Path directory) throws InterruptedException {
        var setRate = CommandRef.of("shop", "set_rate", Long.class);
        var sell = CommandRef.of("shop", "sell", Void.class);
        var taxes = new ExternalService<>("taxes", Long.class, Long.class, rate -> rate);
        Field<Long> rate = Field.int64("rate");
        Service service = Service.named("shop")
                .voidCommand(setRate, (context, value) -> context.set(rate, value), PUBLIC)
                .voidCommand(
                        sell,
                        (context, _) -> {
                            if (context.getOrDefault(rate, 0L) > 0) {
                                context.callExternal(taxes, 99L);
                            }
                        },
                        PUBLIC,
                        RESUBMITTABLE)
                .build();
        try (TestCluster cluster = TestCluster.start(directory, service)) {
            cluster.call("mallory", setRate, "k", 99L);
            cluster.call("ada", sell, "k", null);
            String id = cluster.repair(RepairRequest.replay(Selector.ofPrincipal("mallory")))
                    .getId();

            assertThat(cluster.getAdminClient().getList(AdminClient.getRepairPath(id) + "/external-calls"))
                    .as("the external calls")
                    .hasSize(1);
        }
    }
}
