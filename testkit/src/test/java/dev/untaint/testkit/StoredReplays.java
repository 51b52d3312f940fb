package dev.untaint.testkit;

import static dev.untaint.testkit.StoredIncident.countBy;
import static dev.untaint.testkit.StoredRequests.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * The replays in the data of {@link StoredRequests}, for the releases from {@code ea9fb750} on.
 *
 * <ul>
 *   <li>Repair 1 is done. It has removed mallory's request with two emails, of which one is signed off. Bob's order has
 *       run again, and its child is not yet due. Carol's request has run further than before, and its email is held.
 *   <li>Repair 2 is a plan without judy's request, which runs dan's again.
 * </ul>
 */
record StoredReplays(StoredRequests cluster) {
    private static final String WORKLIST_PATH = "/v1/repairs/1/worklist";

    void writeData() throws InterruptedException {
        ScriptCluster script = cluster.script;
        script.runCommand("ada", "order", Op.set("rate", 80), Op.set("stock", 5));
        script.runCommand(
                "mallory", "order", Op.set("rate", 500), Op.set("stock", 0), Op.emit("email", 0), Op.emit("email", 0));
        cluster.writeOrder();
        script.runCommand(
                "carol",
                "order",
                Op.requireAtLeast("stock", 1),
                Op.call("sale", Op.add("sold", 1)),
                new Op(Map.of("op", "emit", "type", "email", "payload", "sold")));
        await().atMost(TIMEOUT).until(() -> cluster.sink.executedIds.size() == 3);
        script.cluster().repair(RepairRequest.replay(Selector.ofPrincipal("mallory")));
        String effectId = listWorklist("?status=irreversible")
                .getFirst()
                .path("effect_id")
                .asString();
        cluster.admin.post(WORKLIST_PATH + "/sign-offs", Map.of("effect_ids", List.of(effectId), "note", "apologized"));

        script.runCommand("ada", "stocked", Op.set("stock", 5));
        script.runCommand("judy", "stocked", Op.set("stock", 0));
        script.runCommand("dan", "stocked", Op.requireAtLeast("stock", 1), Op.call("stocked", Op.add("sold", 2)));
        script.cluster().plan(RepairRequest.replay(Selector.ofPrincipal("judy")));
    }

    void verifyFinishedReplay() throws InterruptedException {
        ScriptCluster script = cluster.script;
        RepairStatus replay = cluster.admin.getRepair("1");
        assertThat(replay.isDone()).isTrue();
        assertThat(script.getFields("s0", "order")).isEqualTo(Map.of("rate", 80, "stock", 5));
        assertThat(script.getFields("s1", "sale")).isEqualTo(Map.of("sold", 1));
        assertThat(countBy(script.getList(replay, "replayed"), "/principal")).isEqualTo(Map.of("bob", 1L, "carol", 1L));
        assertThat(countBy(listWorklist("?open=true"), "/status")).isEqualTo(Map.of("irreversible", 1L, "held", 1L));
        assertThat(countBy(listWorklist("?open=false"), "/sign_off/note")).isEqualTo(Map.of("apologized", 1L));
    }

    void releaseHeldEffect() throws InterruptedException {
        int executedCount = cluster.sink.executedIds.size();

        JsonNode response = cluster.admin.post(WORKLIST_PATH + "/releases", Map.of("all", true, "note", "Due"));

        assertThat(response.path("released").asInt()).isEqualTo(1);
        await().atMost(TIMEOUT).until(() -> cluster.sink.executedIds.size() == executedCount + 1);
    }

    void applyPlan() throws InterruptedException {
        ScriptCluster script = cluster.script;
        assertThat(script.getFields("s1", "stocked")).isEmpty();

        assertThat(script.applyWithOtherCode("2").getRerunRequests()).isEqualTo(1);

        assertThat(script.getFields("s0", "stocked")).isEqualTo(Map.of("stock", 5));
        assertThat(script.getFields("s1", "stocked")).isEqualTo(Map.of("sold", 2));
    }

    /** Reads the corrected history that the release has stored. */
    void revertFinishedReplay() throws InterruptedException {
        ScriptCluster script = cluster.script;

        RepairStatus revert = script.repairWithOtherCode(RepairRequest.revert("1"));

        assertThat(revert.isDone()).as(revert.toString()).isTrue();
        assertThat(script.getFields("s0", "order")).isEqualTo(Map.of("rate", 500, "stock", 0));
        assertThat(script.getFields("s1", "sale")).isEmpty();
    }

    private List<JsonNode> listWorklist(String query) throws InterruptedException {
        AdminClient admin = cluster.admin;
        admin.getWorklistSummary("1");
        return admin.getList(WORKLIST_PATH + query);
    }
}
