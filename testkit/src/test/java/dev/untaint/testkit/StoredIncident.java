package dev.untaint.testkit;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.client.RepairStatus;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * One of the two equal incidents in {@code stored-data/bc612d4.zip}. Each key, attacker and token ends with
 * {@code suffix}. Commands ran on {@code s0}, and their calls and sends add to {@code total} on {@code s1}.
 *
 * <ul>
 *   <li>{@code repaired}: mallory changed {@code rate} from 80 to 500, emitted 40 emails, a reservation and a delayed
 *       email, and sent two children, one of them delayed. Bob read the rate, added 10 and emitted an email. The repair
 *       and its resubmission are done, and 3 effects are signed off by id.
 *   <li>{@code category}: trudy emitted 2 emails. The repair is done, and the effects are signed off by type.
 *   <li>{@code planned}: eve changed {@code rate} from 80 to 900. Bob read it and added 100, and ada added 1,000. The
 *       plan is open.
 *   <li>{@code delayed}: ada's send of 5 and her email are due 365 days later.
 *   <li>{@code contained}: oscar set {@code rate} to 700 and is contained. His email and that of bob, who read the
 *       rate, are held.
 * </ul>
 */
record StoredIncident(String suffix, int firstRepairId, int firstEpoch, String viewerToken, String revokedToken) {
    /** Covered by the checkpoints of the metadata group and of {@code log-0-0}. */
    static final StoredIncident IN_CHECKPOINT = new StoredIncident(
            "-checkpoint",
            1,
            1,
            "untaint_210c6ff40150c0b8fcf1a07fab59baead2af2758bfaf1deee4537741bcce5433",
            "untaint_4b4f2c7d4b7f5660e679a3d5c5c6104551084abf0e811a90611206e33d6717eb");

    /** Follows the checkpoints in the Raft logs. */
    static final StoredIncident IN_LOG = new StoredIncident(
            "-log",
            4,
            3,
            "untaint_06c40971113c048f24b1c6237c5868ada2482ea9d78bc8a4571341908ccd4548",
            "untaint_bc786e0a91d2a5f46671e7b13816549dfb90ac8fe055cb9d534b8e2a9dc1df6f");

    static Map<String, Long> countBy(List<JsonNode> rows, String pointer) {
        return rows.stream().collect(groupingBy(row -> row.at(pointer).asString(""), counting()));
    }

    String getPlanId() {
        return String.valueOf(firstRepairId + 2);
    }

    void verifyFields(ScriptCluster script) throws InterruptedException {
        assertThat(script.getFields("s0", "repaired" + suffix)).isEqualTo(Map.of("rate", 80, "city", "Tromsø"));
        assertThat(script.getFields("s1", "repaired" + suffix)).isEqualTo(Map.of("total", 10));
        assertThat(script.getFields("s0", "planned" + suffix)).isEqualTo(Map.of("rate", 900));
        assertThat(script.getFields("s1", "planned" + suffix)).isEqualTo(Map.of("total", 1_100));
        assertThat(script.getFields("s0", "contained" + suffix)).isEqualTo(Map.of("rate", 700));
    }

    void verifyRepair(ScriptCluster script) throws InterruptedException {
        RepairStatus repair = script.cluster().getAdminClient().getRepair(String.valueOf(firstRepairId));
        assertThat(repair.getState()).isEqualTo("done");
        assertThat(repair.getEpoch()).isEqualTo(firstEpoch);
        assertThat(countBy(script.getList(repair, "requests"), "/marked")).isEqualTo(Map.of("true", 3L, "false", 1L));
        assertThat(countBy(script.getList(repair, "changes"), "/before")).isEqualTo(Map.of("11", 1L, "500", 1L));
        assertThat(countBy(script.getList(repair, "effects"), "/status"))
                .isEqualTo(Map.of("irreversible", 41L, "cancelled", 1L, "compensated", 1L));
        assertThat(countBy(script.getList(repair, "exposed"), "/principal")).isEqualTo(Map.of("bob", 1L));
    }

    void verifyResubmission(AdminClient admin) throws InterruptedException {
        List<JsonNode> rows = admin.getList("/v1/repairs/" + firstRepairId + "/resubmission/requests");
        assertThat(countBy(rows, "/status")).isEqualTo(Map.of("completed", 1L));
        assertThat(countBy(rows, "/principal")).isEqualTo(Map.of("bob", 1L));
    }

    void verifySignOffs(AdminClient admin) throws InterruptedException {
        assertThat(countSignOffNotes(admin, firstRepairId)).isEqualTo(Map.of("refunded", 3L, "", 38L));
        assertThat(countSignOffNotes(admin, firstRepairId + 1)).isEqualTo(Map.of("apologized", 2L));
    }

    void verifyTokens(TestCluster cluster) throws InterruptedException {
        try (AdminClient viewer = new AdminClient(cluster.getClusterFile(), viewerToken);
                AdminClient revoked = new AdminClient(cluster.getClusterFile(), revokedToken)) {
            JsonNode identity = viewer.get("/v1/identity");
            assertThat(identity.path("name").asString()).isEqualTo("viewer" + suffix);
            assertThat(identity.path("role").asString()).isEqualTo("viewer");
            assertThatExceptionOfType(ApiException.class)
                    .isThrownBy(() -> revoked.get("/v1/identity"))
                    .returns(401, ApiException::getStatus);
        }
    }

    void verifyPlanIsApplied(ScriptCluster script) throws InterruptedException {
        assertThat(script.getFields("s0", "planned" + suffix)).isEqualTo(Map.of("rate", 80));
        assertThat(script.getFields("s1", "planned" + suffix)).isEqualTo(Map.of("total", 1_000));
    }

    private static Map<String, Long> countSignOffNotes(AdminClient admin, int repairId) throws InterruptedException {
        String path = AdminClient.getRepairPath(String.valueOf(repairId)) + "/worklist";
        admin.pollUntil(path + "/summary", summary -> summary.has("total"));
        return countBy(admin.getList(path), "/sign_off/note");
    }
}
