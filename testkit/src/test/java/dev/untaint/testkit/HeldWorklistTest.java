package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.ApplyBound;
import dev.untaint.client.ApplyOption;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.Selector;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The rows of held effects and children, and those that a later repair changes, through the admin API. */
@Timeout(300)
class HeldWorklistTest {
    private static final CommandRef<Boolean, Void> BLOCK = CommandRef.of("shop", "block", Boolean.class);
    private static final CommandRef<String, Void> ORDER = CommandRef.of("shop", "order", String.class);
    private static final CommandRef<String, Void> REMIND = CommandRef.of("shop", "remind", String.class);
    private static final CommandRef<String, Void> NOTIFY = CommandRef.of("shop", "notify", String.class);
    private static final CommandRef<String, Void> RESERVE = CommandRef.of("shop", "reserve", String.class);
    private static final EffectType<String> EMAIL = new EffectType<>("email", String.class);
    private static final EffectType<String> RESERVATION = new EffectType<>("reservation", String.class);
    private static final Field<Long> BLOCKED = Field.int64("blocked");

    private final Map<String, String> payloadsByEffectId = new ConcurrentHashMap<>();

    private final Set<String> failedPayloads = ConcurrentHashMap.newKeySet();
    private volatile boolean isReceiverDown;

    @TempDir
    Path directory;

    @Test
    void releasesOnlyTheChosenRowsThatAreNotSignedOff() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            AdminClient admin = cluster.getAdminClient();
            cluster.call("attacker", BLOCK, "k", true);
            for (String name : List.of("a", "b", "c")) {
                cluster.call("buyer", ORDER, "k", name);
            }
            String planId = cluster.plan(RepairRequest.replay(Selector.ofPrincipal("attacker")))
                    .getId();
            assertThat(admin.awaitSummarySection(planId, "changes")
                            .findValue("held_effects")
                            .path(0)
                            .path("held")
                            .asInt())
                    .isEqualTo(3);
            String path = AdminClient.getRepairPath(cluster.apply(planId).getId()) + "/worklist";
            assertThat(listOpenRows(admin, path))
                    .containsExactly("held a", "held b", "held c", "held_child a", "held_child b", "held_child c");

            List<String> discardedIds =
                    List.of(findRowId(admin, path, "held a"), findRowId(admin, path, "held_child a"));
            admin.post(path + "/sign-offs", Map.of("effect_ids", discardedIds, "note", "Not needed"));
            assertThatThrownBy(() -> release(admin, path, "effect_ids", discardedIds))
                    .hasMessageContaining("is signed off");
            assertThat(release(admin, path, "effect_ids", List.of(findRowId(admin, path, "held_child b"))))
                    .isOne();
            assertThat(release(admin, path, "type", "email")).isEqualTo(2);
            assertThat(listOpenRows(admin, path)).containsExactly("held_child c");
            assertThat(release(admin, path, "handler", "remind"))
                    .as("with the one that was released before")
                    .isEqualTo(2);
            assertThat(admin.getList(path)).as("a released row stays").hasSize(6);

            assertThat(listOpenRows(admin, path)).isEmpty();
            assertThat(admin.get("/v1/status").path("pending_sends").asInt()).isEqualTo(2);
            ProcessCluster.waitUntil(
                    "the emails",
                    () -> admin.get("/v1/status").path("pending_effects").asInt() == 0);
            assertThat(payloadsByEffectId.values()).containsExactlyInAnyOrder("b", "c");
        }
    }

    @Test
    void resubmitClosesTheRowsOfRestoredEffectsAndReopensSignedOnes() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            AdminClient admin = cluster.getAdminClient();
            cluster.call("attacker", BLOCK, "k", true);
            cluster.call("buyer", NOTIFY, "k", "a");
            cluster.call("buyer", NOTIFY, "k", "b");
            cluster.awaitQuiescence();
            String id = cluster.repair(Selector.ofPrincipal("attacker")).getId();
            String path = AdminClient.getRepairPath(id) + "/worklist";
            long staleDigest =
                    admin.getWorklistSummary(id).at("/categories/0/digest").asLong();
            Map<String, Object> byId =
                    Map.of("effect_ids", List.of(findRowId(admin, path, "irreversible a")), "note", "Retracted");
            admin.post(path + "/sign-offs", byId);

            cluster.repair(RepairRequest.resubmit(id));

            assertThat(listOpenRows(admin, path)).containsExactly("irreversible a");
            assertThatThrownBy(() -> admin.post(path + "/sign-offs", byId)).hasMessageContaining("has changed");
            assertThatThrownBy(() -> admin.post(
                            path + "/sign-offs", Map.of("all", true, "reviewed_digest", staleDigest, "note", "Done")))
                    .hasMessageContaining("has changed");
            assertThat(admin.post(path + "/sign-offs", Map.of("all", true, "note", "Unseen"))
                            .path("open")
                            .asInt())
                    .isOne();
            long digest =
                    admin.getWorklistSummary(id).at("/categories/0/digest").asLong();
            admin.post(path + "/sign-offs", Map.of("all", true, "reviewed_digest", digest, "note", "Sent again"));
            assertThat(listOpenRows(admin, path)).isEmpty();
            assertThat(payloadsByEffectId.values()).containsExactlyInAnyOrder("a", "b");
        }
    }

    @Test
    void compensationBesideAHeldEmitNeedsAConfirmation() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            AdminClient admin = cluster.getAdminClient();
            cluster.call("attacker", BLOCK, "k", true);
            cluster.call("buyer", RESERVE, "k", "honest");
            cluster.call("attacker", RESERVE, "other", "forged");
            cluster.awaitQuiescence();
            String id = cluster.plan(RepairRequest.replay(Selector.ofPrincipal("attacker")))
                    .getId();
            admin.awaitSummarySection(id, "changes");

            assertThatThrownBy(() -> admin.applyRepair(id, ApplyBound.NONE))
                    .hasMessageContaining("allow_compensations");

            admin.applyRepair(id, ApplyBound.NONE, ApplyOption.ALLOW_COMPENSATIONS, ApplyOption.RELEASE_HELD);
            ProcessCluster.waitUntil(
                    "the reservations",
                    () -> List.copyOf(payloadsByEffectId.values()).equals(List.of("honest")));
        }
    }

    @Test
    void effectWithoutARecordedSuccessKeepsAnOpenRowUntilItsOutcomeIsKnown() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            AdminClient admin = cluster.getAdminClient();
            isReceiverDown = true;
            cluster.call("attacker", BLOCK, "k", true);
            for (String name : List.of("a", "b", "c", "d")) {
                cluster.call("buyer", NOTIFY, "k", name);
            }
            ProcessCluster.waitUntil("the attempts", () -> failedPayloads.size() == 4);
            String removalId = cluster.repair(Selector.ofPrincipal("attacker")).getId();
            String removalPath = getWorklistPath(removalId);
            isReceiverDown = false;
            signOffOutcome(admin, removalPath, "unknown d", false);

            String path = getWorklistPath(
                    cluster.repair(RepairRequest.resubmit(removalId)).getId());

            assertThat(listOpenRows(admin, removalPath)).isEmpty();
            assertThat(listOpenRows(admin, path))
                    .containsExactly("held d", "unchanged a", "unchanged b", "unchanged c");
            assertThatThrownBy(() -> admin.post(path + "/sign-offs", Map.of("all", true, "note", "Unchecked")))
                    .hasMessageContaining("an unknown outcome");
            signOffOutcome(admin, path, "unchanged a", true);
            assertThat(signOffOutcome(admin, path, "unchanged b", false)
                            .path("open")
                            .asInt())
                    .isEqualTo(3);
            assertThatThrownBy(() -> signOffOutcome(admin, path, "unchanged a", false))
                    .hasMessageContaining("the outcome executed");
            assertThat(listOpenRows(admin, path)).containsExactly("held b", "held d", "unchanged c");
            Map<String, String> expected = Map.of(
                    findRowId(admin, path, "held b"),
                    "b",
                    findRowId(admin, path, "held d"),
                    "d",
                    findRowId(admin, removalPath, "unknown c"),
                    "c");
            assertThat(release(admin, path, "all", true)).isEqualTo(3);
            cluster.awaitQuiescence();
            assertThat(payloadsByEffectId).isEqualTo(expected);
            assertThat(listOpenRows(admin, path)).isEmpty();
        }
    }

    @Test
    void signedRowsOfHeldWorkReopenWhenALaterRepairPairsOrDropsIt() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            AdminClient admin = cluster.getAdminClient();
            cluster.call("attacker", BLOCK, "k", true);
            cluster.call("buyer", ORDER, "k", "a");
            cluster.call("suspect", ORDER, "k", "b");
            String path = getWorklistPath(cluster.repair(RepairRequest.replay(Selector.ofPrincipal("attacker")))
                    .getId());
            List<String> ids = List.of(findRowId(admin, path, "held a"), findRowId(admin, path, "held_child b"));
            admin.post(path + "/sign-offs", Map.of("effect_ids", ids, "note", "Sent by hand"));
            cluster.call("suspect", NOTIFY, "k", "a");
            cluster.awaitQuiescence();

            cluster.repair(Selector.ofPrincipal("suspect"));

            assertThat(admin.getList(path + "?open=true"))
                    .map(row -> formatRow(row) + " " + row.path("later_status").asString("-"))
                    .containsExactlyInAnyOrder("held a unchanged", "held_child b cancelled", "held_child a -");
        }
    }

    @Test
    void signedRowOfABackupReopensWhenItsEffectIsFoundNotExecuted() throws Exception {
        Backups backups = Backups.open(directory.resolve("backup"));
        String path;
        try (TestCluster cluster = TestCluster.start(directory.resolve("original"), createService())) {
            AdminClient admin = cluster.getAdminClient();
            cluster.call("attacker", BLOCK, "k", true);
            cluster.call("buyer", RESERVE, "k", "a");
            cluster.call("buyer", RESERVE, "k", "b");
            path = getWorklistPath(cluster.repair(RepairRequest.replay(Selector.ofPrincipal("attacker")))
                    .getId());
            List<String> ids = List.of(findRowId(admin, path, "held a"));
            admin.post(path + "/sign-offs", Map.of("effect_ids", ids, "note", "Reserved by hand"));
            backups.createBackup(cluster);
        }
        try (TestCluster cluster = Backups.startCluster(
                backups.restoreFiles(null, directory.resolve("restored")),
                new TestCluster.FixedApplication("test", List.of(createService())))) {
            AdminClient admin = cluster.getAdminClient();
            String removalPath = getWorklistPath(
                    cluster.repair(Selector.ofPrincipal("buyer")).getId());
            assertThat(listOpenRows(admin, path)).isEmpty();

            signOffOutcome(admin, removalPath, "unknown a", false);
            signOffOutcome(admin, removalPath, "unknown b", false);

            assertThat(listOpenRows(admin, removalPath)).isEmpty();
            assertThat(listOpenRows(admin, path)).containsExactly("held a");
            long digest =
                    admin.getList(path + "?open=true").getFirst().path("digest").asLong();
            List<String> ids = List.of(findRowId(admin, path, "held a"));
            admin.post(path + "/sign-offs", Map.of("effect_ids", ids, "reviewed_digest", digest, "note", "Cancelled"));
            assertThat(listOpenRows(admin, path)).isEmpty();
        }
    }

    private static String getWorklistPath(String repairId) {
        return AdminClient.getRepairPath(repairId) + "/worklist";
    }

    private static JsonNode signOffOutcome(AdminClient admin, String path, String row, boolean isExecuted)
            throws InterruptedException {
        return admin.post(
                path + "/sign-offs",
                Map.of(
                        "effect_ids",
                        List.of(findRowId(admin, path, row)),
                        "executed",
                        isExecuted,
                        "note",
                        "Asked: " + isExecuted));
    }

    private static int release(AdminClient admin, String path, String member, Object value) throws Exception {
        listOpenRows(admin, path);
        return admin.post(path + "/releases", Map.of(member, value, "note", "Checked"))
                .path("released")
                .asInt();
    }

    private static List<String> listOpenRows(AdminClient admin, String path) throws InterruptedException {
        return admin.getList(path + "?open=true").stream()
                .map(HeldWorklistTest::formatRow)
                .sorted()
                .toList();
    }

    private static String findRowId(AdminClient admin, String path, String text) throws InterruptedException {
        return admin.getList(path).stream()
                .filter(row -> formatRow(row).equals(text))
                .findFirst()
                .orElseThrow()
                .path("effect_id")
                .asString();
    }

    private static String formatRow(JsonNode row) {
        return row.path("status").asString() + " " + row.path("payload").asString();
    }

    private Service createService() {
        return Service.named("shop")
                .voidCommand(BLOCK, (context, _) -> context.set(BLOCKED, 1L), PUBLIC)
                .voidCommand(
                        ORDER,
                        (context, name) -> {
                            if (context.get(BLOCKED) == null) {
                                context.emit(EMAIL, name);
                                context.send(REMIND, name, name, Duration.ofDays(1));
                            }
                        },
                        PUBLIC,
                        RESUBMITTABLE)
                .voidCommand(REMIND, (context, name) -> context.emit(EMAIL, "reminder " + name), RESUBMITTABLE)
                .voidCommand(
                        NOTIFY,
                        (context, name) -> {
                            context.getOrDefault(BLOCKED, 0L);
                            context.emit(EMAIL, name);
                        },
                        PUBLIC,
                        RESUBMITTABLE)
                .voidCommand(
                        RESERVE,
                        (context, name) -> {
                            if (context.get(BLOCKED) == null) {
                                context.emit(RESERVATION, name);
                            }
                        },
                        PUBLIC,
                        RESUBMITTABLE)
                .effect(EMAIL, (effectId, payload) -> {
                    if (isReceiverDown) {
                        failedPayloads.add(payload);
                        throw new IOException("the receiver is down");
                    }
                    payloadsByEffectId.put(effectId, payload);
                })
                .effect(RESERVATION, payloadsByEffectId::put, (effectId, _) -> payloadsByEffectId.remove(effectId))
                .build();
    }
}
