package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerOption;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.backup.Backup;
import dev.untaint.backup.ClusterRestorer;
import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.config.ConfigJson;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.Ports;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Cause;
import dev.untaint.runtime.EmbeddedShard;
import dev.untaint.runtime.handler.CauseTokens;
import dev.untaint.transport.WallClockOverride;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The original cluster runs on after its backup, until the restored one is released. */
@Timeout(300)
class RestoreForkTest {
    private static final String DUPLICATES_PATH = "/v1/duplicate-effects";
    private static final long HOUR_MILLIS = 3_600_000;
    private static final long DAY_MILLIS = 86_400_000;

    @TempDir
    Path directory;

    private EffectSink sink;
    private Backups backups;

    @BeforeEach
    void startSink() throws IOException {
        sink = new EffectSink();
        backups = Backups.open(directory.resolve("backup"));
    }

    @AfterEach
    void stopSink() {
        sink.close();
    }

    @Test
    void effectsOfPendingChildrenWaitForADecisionAndOthersHaveDistinctIds() throws Exception {
        try (ScriptCluster original = startOriginal()) {
            original.cluster().getNodes().stopNode("s1-0");
            original.runCommand("ada", "order", Op.send("a", Op.emit("email", 0)));
            original.runCommand("bob", "order", Op.send("b", Op.send("c", Op.emit("reservation", 0))));
            original.runCommand("ada", "order", Op.send("d", Op.emit("email", DAY_MILLIS)));
            backups.createBackup(original.cluster());
        }
        ClusterDirectory files = backups.restoreFiles(null, directory.resolve("restored"));
        String executedId;
        String freshId;
        try (ScriptCluster restored = startCluster(files)) {
            AdminClient admin = restored.cluster().getAdminClient();
            freshId = emitEmail(restored, "carl");
            assertThat(Ids.isQuery(Ids.parseEffectId(freshId)))
                    .as("the bit that no id of the original has")
                    .isTrue();
            ProcessCluster.waitUntil(
                    "all children", () -> admin.getList(DUPLICATES_PATH).size() == 3);

            admin.post("/v1/release-effects", Map.of());
            ProcessCluster.waitUntil(
                    "the release",
                    () -> sink.executedIds.contains(freshId)
                            && admin.getList(DUPLICATES_PATH).size() == 2);
            Map<String, String> idsByKey = new TreeMap<>();
            admin.getList(DUPLICATES_PATH)
                    .forEach(row -> idsByKey.put(
                            row.path("key").asString(), row.path("effect_id").asString()));
            assertThat(idsByKey)
                    .as("those that were due in the original before the release")
                    .containsOnlyKeys("a", "c");
            assertThat(sink.executedIds).containsExactly(freshId);

            executedId = Objects.requireNonNull(idsByKey.get("a"));
            String discardedId = Objects.requireNonNull(idsByKey.get("c"));
            assertThat(resolveDuplicates(admin, "discard", discardedId, freshId))
                    .containsExactly(discardedId);
            assertThat(resolveDuplicates(admin, "execute", executedId, discardedId))
                    .containsExactly(executedId);
            ProcessCluster.waitUntil("the effect", () -> sink.executedIds.contains(executedId));
        }
        try (ScriptCluster restored = startCluster(files)) {
            assertThat(repairAndListStatuses(restored, "bob")).containsExactly("unknown");
            assertThat(restored.cluster().getAdminClient().getList(DUPLICATES_PATH))
                    .isEmpty();
            assertThat(sink.executedIds).containsExactlyInAnyOrder(freshId, executedId);
            assertThat(sink.compensatedIds).isEmpty();
        }
    }

    @Test
    void effectsOfTheBackupWaitSinceTheOriginalMayHaveReleasedThemUnderOtherIds() throws Exception {
        try (ScriptCluster original = startOriginal()) {
            original.runCommand("ada", "a", Op.emit("email", HOUR_MILLIS));
            original.runCommand("bob", "b", Op.emit("email", HOUR_MILLIS));
            backups.createBackup(original.cluster());
        }
        try (var _ = WallClockOverride.setTime(Instant.now().plusMillis(HOUR_MILLIS));
                ScriptCluster restored = restoreCluster()) {
            AdminClient admin = restored.cluster().getAdminClient();
            admin.post("/v1/release-effects", Map.of());
            String freshId = emitEmail(restored, "carl");
            ProcessCluster.waitUntil("the release", () -> sink.executedIds.contains(freshId));
            List<JsonNode> rows = admin.getList(DUPLICATES_PATH);
            assertThat(rows).extracting(row -> row.path("key").asString()).containsExactly("a", "b");

            String removalId =
                    restored.cluster().repair(Selector.ofPrincipal("bob")).getId();
            String revertId =
                    restored.cluster().repair(RepairRequest.revert(removalId)).getId();
            JsonNode release = admin.post(
                    AdminClient.getRepairPath(revertId) + "/worklist/releases", Map.of("all", true, "note", "all"));
            assertThat(release.path("skipped").asInt()).isOne();
            assertThat(sink.executedIds).containsExactly(freshId);

            String id = rows.getFirst().path("effect_id").asString();
            assertThat(resolveDuplicates(admin, "execute", id)).containsExactly(id);
            ProcessCluster.waitUntil("the effect", () -> sink.executedIds.contains(id));
        }
    }

    @Test
    void discardedDuplicateThatARepairListsIsReleasedOnlyByItsId() throws Exception {
        try (ScriptCluster original = startOriginal()) {
            original.cluster().getNodes().stopNode("s1-0");
            original.runCommand("ada", "order", Op.send("a", Op.emit("email", 0)));
            backups.createBackup(original.cluster());
        }
        try (ScriptCluster restored = restoreCluster()) {
            AdminClient admin = restored.cluster().getAdminClient();
            ProcessCluster.waitUntil(
                    "the child", () -> !admin.getList(DUPLICATES_PATH).isEmpty());
            String id =
                    admin.getList(DUPLICATES_PATH).getFirst().path("effect_id").asString();
            resolveDuplicates(admin, "discard", id);
            admin.post("/v1/release-effects", Map.of());
            String removalId =
                    restored.cluster().repair(Selector.ofPrincipal("ada")).getId();
            String revertId =
                    restored.cluster().repair(RepairRequest.revert(removalId)).getId();
            String path = AdminClient.getRepairPath(revertId) + "/worklist";

            assertThat(admin.getList(path))
                    .singleElement()
                    .matches(row -> row.path("may_have_other_id").asBoolean());
            JsonNode response = admin.post(path + "/releases", Map.of("all", true, "note", "all"));
            assertThat(response.path("released").asInt()).isZero();
            assertThat(response.path("skipped").asInt()).isOne();
            assertThat(sink.executedIds).isEmpty();

            admin.post(path + "/releases", Map.of("effect_ids", List.of(id), "note", "not paid"));
            ProcessCluster.waitUntil("the effect", () -> sink.executedIds.contains(id));
        }
    }

    /** The backup has a held child of a client's command, and one of a child that its replay has added. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void effectsOfTheBackupsHeldChildrenWaitAfterLaterRepairs(boolean revertsRemoval) throws Exception {
        Field<Long> blocked = Field.int64("blocked");
        var payout = new EffectType<>("payout", String.class);
        CommandRef<Void, Void> block = CommandRef.of("shop", "block", Void.class);
        CommandRef<Void, Void> order = CommandRef.of("shop", "order", Void.class);
        CommandRef<Void, Void> forward = CommandRef.of("shop", "forward", Void.class);
        CommandRef<Void, Void> pay = CommandRef.of("shop", "pay", Void.class);
        Duration delay = Duration.ofMinutes(10);
        List<String> payouts = new CopyOnWriteArrayList<>();
        Service service = Service.named("shop")
                .voidCommand(block, (context, _) -> context.set(blocked, 1L), HandlerOption.PUBLIC)
                .voidCommand(
                        order,
                        (context, _) -> {
                            if (context.get(blocked) == null) {
                                context.send(pay, "direct", null, delay);
                                context.send(forward, "forwarder", null);
                            }
                        },
                        HandlerOption.PUBLIC,
                        HandlerOption.RESUBMITTABLE)
                .voidCommand(
                        forward,
                        (context, _) -> context.send(pay, "forwarded", null, delay),
                        HandlerOption.RESUBMITTABLE)
                .voidCommand(pay, (context, _) -> context.emit(payout, "80"), HandlerOption.RESUBMITTABLE)
                .effect(payout, (_, amount) -> payouts.add(amount))
                .build();
        String repairId;
        try (TestCluster original = TestCluster.start(directory.resolve("original"), service)) {
            original.call("mallory", block, "seller", null);
            original.call("eve", block, "unrelated", null);
            original.call("ada", order, "seller", null);
            repairId = original.repair(RepairRequest.replay(Selector.ofPrincipal("mallory")))
                    .getId();
            backups.createBackup(original);
        }
        try (var _ = WallClockOverride.setTime(Instant.now().plus(delay));
                TestCluster restored = Backups.startCluster(
                        backups.restoreFiles(null, directory.resolve("restored")),
                        new TestCluster.FixedApplication("test", List.of(service)))) {
            AdminClient admin = restored.getAdminClient();
            String removalId = restored.repair(Selector.ofPrincipal(revertsRemoval ? "ada" : "eve"))
                    .getId();
            if (revertsRemoval) {
                assertThat(admin.getList(AdminClient.getRepairPath(repairId) + "/worklist"))
                        .as("the removed children, which the original may have released")
                        .extracting(row -> row.path("later_status").asString() + ", open " + row.path("open"))
                        .containsExactly("unknown, open true", "unknown, open true");
                repairId = restored.repair(RepairRequest.revert(removalId)).getId();
            }
            String path = AdminClient.getRepairPath(repairId) + "/worklist";
            assertThat(admin.getList(path)).hasSize(2);
            admin.post(path + "/releases", Map.of("all", true, "note", "all"));
            admin.post("/v1/release-effects", Map.of());

            ProcessCluster.waitUntil(
                    "both payouts",
                    () -> payouts.size() + admin.getList(DUPLICATES_PATH).size() == 2);
            assertThat(payouts).isEmpty();
        }
    }

    @Test
    void repairCancelsOnlyWhatTheOriginalCannotHaveExecuted() throws Exception {
        try (ScriptCluster original = startOriginal()) {
            original.cluster().getNodes().stopNode("s1-0");
            original.runCommand("early", "a", Op.emit("email", DAY_MILLIS), Op.send("b", Op.emit("email", 0)));
            original.runCommand("late", "c", Op.emit("email", DAY_MILLIS));
            backups.createBackup(original.cluster());
        }
        try (ScriptCluster restored = restoreCluster()) {
            AdminClient admin = restored.cluster().getAdminClient();
            emitEmail(restored, "fresh");
            ProcessCluster.waitUntil(
                    "the child", () -> admin.getList(DUPLICATES_PATH).size() == 3);

            assertThat(repairAndListStatuses(restored, "early")).containsExactly("unknown", "unknown");
            assertThat(repairAndListStatuses(restored, "fresh")).containsExactly("cancelled");
            admin.post("/v1/release-effects", Map.of());
            String id = emitEmail(restored, "ada");
            ProcessCluster.waitUntil("the release", () -> sink.executedIds.contains(id));
            assertThat(repairAndListStatuses(restored, "late")).containsExactly("cancelled");
        }
    }

    @Test
    void messagesOfTheBackupKeepTheirCausesAndLaterOnesAreUndone() throws Exception {
        String earlyId;
        String lateId;
        String reconciledToken;
        try (ScriptCluster original = startOriginal()) {
            earlyId = emitEmail(original, "mallory");
            original.cluster().awaitQuiescence();
            backups.createBackup(original.cluster());
            Thread.sleep(2 * Timestamps.MAX_SKEW_MILLIS);
            lateId = emitEmail(original, "ada");
            original.cluster().awaitQuiescence();
            reconciledToken = signWithReconciler(original, getToken(lateId));
        }
        try (ScriptCluster restored = restoreCluster()) {
            assertThat(consumeMessage(restored, getToken(lateId))).isEqualTo(409);
            assertThat(consumeMessage(restored, getToken(earlyId))).isEqualTo(200);
            assertThat(restored.getFields("s0", "ledger")).containsEntry("credit", 1);
            assertThat(restored.cluster().getAdminClient().getList(DUPLICATES_PATH))
                    .as("the original may have consumed it too")
                    .hasSize(1);

            restored.cluster().repair(Selector.ofPrincipal("mallory"));
            assertThat(restored.getFields("s0", "ledger")).isEmpty();

            assertThat(consumeMessage(restored, reconciledToken)).isEqualTo(200);
            assertThat(restored.cluster().getAdminClient().getList(DUPLICATES_PATH))
                    .as("the original may have consumed a later message whose type has a reconciler")
                    .hasSize(1);
        }
    }

    @Test
    void containmentCountsItsEffectsBeforeTheRelease() throws Exception {
        try (ScriptCluster original = startOriginal()) {
            original.runCommand("mallory", "seller", Op.set("rate", 99));
            original.cluster().getAdminClient().post("/v1/containments", Map.of("principal", "mallory"));
            original.runCommand("bob", "seller", Op.get("rate"), Op.emit("email", 0), Op.emit("email", 0));
            backups.createBackup(original.cluster());
        }
        try (ScriptCluster restored = restoreCluster()) {
            AdminClient admin = restored.cluster().getAdminClient();
            awaitHeldEffects(admin, 2);

            assertThatThrownBy(() -> admin.post("/v1/containments/lift", Map.of("principal", "mallory", "max_held", 0)))
                    .isInstanceOfSatisfying(
                            ApiException.class,
                            error -> assertThat(error.getStatus()).isEqualTo(409));
        }
    }

    @Test
    void reconcilerRunsWhileCompensatorsWaitForTheRelease() throws Exception {
        Field<Long> balance = Field.int64("balance");
        var payout = new EffectType<>("payout", Long.class);
        var reservation = new EffectType<>("reservation", Long.class);
        CommandRef<Long, Void> attack = CommandRef.of("sellers", "attack", Long.class);
        QueryRef<Void, Long> getBalance = QueryRef.of("sellers", "get_balance", Long.class);
        Service service = Service.named("sellers")
                .voidCommand(
                        attack,
                        (context, count) -> {
                            IntStream.range(0, count.intValue()).forEach(_ -> context.emit(reservation, 1L));
                            context.add(balance, -99);
                            context.emit(payout, 99L, Duration.ofDays(1));
                        },
                        HandlerOption.PUBLIC_IN_DEVELOPMENT)
                .query(getBalance, context -> context.getOrDefault(balance, 0L), HandlerOption.PUBLIC_IN_DEVELOPMENT)
                .effect(reservation, (_, _) -> {}, (_, _) -> {})
                .effect(payout, (_, _) -> {})
                .reconciler(payout, (context, before, _) -> context.add(balance, -Objects.requireNonNull(before)))
                .build();
        try (TestCluster original = TestCluster.start(directory.resolve("original"), service)) {
            original.call("mallory", attack, "seller", 100L);
            original.getAdminClient()
                    .pollUntil(
                            "/v1/status",
                            status -> status.path("pending_effects").asInt() == 1);
            backups.createBackup(original);
        }
        try (TestCluster restored = Backups.startCluster(
                backups.restoreFiles(null, directory.resolve("restored")),
                new TestCluster.FixedApplication("test", List.of(service)))) {
            AdminClient admin = restored.getAdminClient();
            admin.awaitRepair(
                    admin.createRepair(Selector.ofPrincipal("mallory"), true),
                    status -> status.getState().equals("blocked"));

            assertThat(restored.call("ada", getBalance, "seller", null)).isEqualTo(-99);
        }
    }

    @Test
    void releaseExecutesNoEffectBeforeTheRepairsThatWaitBehindACompensator() throws Exception {
        try (ScriptCluster original = startOriginal()) {
            original.runCommand("mallory", "stock", Op.emit("reservation", 0));
            original.cluster().awaitQuiescence();
            backups.createBackup(original.cluster());
        }
        try (ScriptCluster restored = restoreCluster()) {
            AdminClient admin = restored.cluster().getAdminClient();
            String forgedId = emitEmail(restored, "trudy");
            admin.awaitRepair(
                    admin.createRepair(Selector.ofPrincipal("mallory"), true), status -> status.getEpoch() != null);
            String repairId = admin.createRepair(Selector.ofPrincipal("trudy"), true);

            assertThat(admin.post("/v1/release-effects", Map.of()).path("awaited_repair_ids"))
                    .extracting(JsonNode::asString)
                    .containsExactly(repairId);
            admin.awaitRepair(repairId, RepairStatus::isDone);
            assertThat(admin.post("/v1/release-effects", Map.of()).path("awaited_repair_ids"))
                    .isEmpty();
            String honestId = emitEmail(restored, "ada");
            restored.cluster().awaitQuiescence();
            assertThat(sink.compensatedIds).hasSize(1);
            assertThat(sink.executedIds).contains(honestId).doesNotContain(forgedId);
        }
    }

    @Test
    void clockOfTheRestoringMachineMovesNoId() throws Exception {
        try (ScriptCluster original = startOriginal()) {
            backups.createBackup(original.cluster());
        }
        Path target = directory.resolve("restored");
        String name = backups.repository().getManifestName(null);
        ClusterRestorer.restoreConfig(new Backup(backups.repository(), name), target, Ports.findFreeRange(30));
        ConfigJson.write(
                target.resolve("restore.json"),
                Map.of("manifest", name, "restore_millis", System.currentTimeMillis() + DAY_MILLIS));
        ClusterRestorer.restoreNodes(backups.repository(), target, List.of("log-0-0", "log-0-1", "log-0-2"));

        try (ScriptCluster restored = startCluster(ClusterDirectory.open(target))) {
            emitEmail(restored, "mallory");
            assertThat(repairAndListStatuses(restored, "mallory")).containsExactly("cancelled");
        }
    }

    /** Release {@code 76ec455c} wrote it after a replay, with a containment, a delayed child and a delayed effect. */
    @Test
    void restoresABackupOfAnEarlierRelease() throws Exception {
        StoredRequestsTest.extractArchive("76ec455c-backup", "backup", directory);
        ClusterDirectory files = backups.restoreFiles(null, directory.resolve("restored"));
        files.readClusterFile()
                .withApplicationSettings(Map.of("effect_url", sink.getUrl()))
                .write(files.getClusterFilePath());
        Instant dueTime = Instant.parse("2027-01-10T10:55:00Z");
        try (var _ = WallClockOverride.setTime(dueTime.isAfter(Instant.now()) ? dueTime : Instant.now());
                ScriptCluster restored = startCluster(files)) {
            AdminClient admin = restored.cluster().getAdminClient();
            assertThat(restored.getFields("s0", "seller")).isEqualTo(Map.of("rate", 80, "sales", 1));
            assertThat(admin.getList("/v1/repairs/1/worklist")).hasSize(1);
            awaitHeldEffects(admin, 1);
            assertThat(repairAndListStatuses(restored, "eve")).containsExactly("unknown");
            restored.cluster().repair(RepairRequest.revert("1"));
            assertThat(restored.getFields("s0", "seller")).isEqualTo(Map.of("rate", 500, "sales", 1));

            admin.post("/v1/release-effects", Map.of());
            assertThat(resolveDuplicates(admin, "execute", "e03c430461d000002")).hasSize(1);
            ProcessCluster.waitUntil(
                    "the effects",
                    () -> !sink.executedIds.isEmpty()
                            && !admin.getList(DUPLICATES_PATH).isEmpty());
            assertThat(sink.executedIds).containsExactly("e03c430461d000002");
            assertThat(admin.getList(DUPLICATES_PATH))
                    .extracting(row -> row.path("payload").asString())
                    .containsExactly("of child");
        }
    }

    private static void awaitHeldEffects(AdminClient admin, int count) {
        ProcessCluster.waitUntil(
                count + " held effects",
                () -> admin.get("/v1/containments").path("held_effects").asInt() == count);
    }

    private static String emitEmail(ScriptCluster cluster, String principal) throws InterruptedException {
        return cluster.runCommand(principal, principal, Op.emit("email", 0))
                .body()
                .at("/results/0")
                .asString();
    }

    private static List<String> resolveDuplicates(AdminClient admin, String action, String... ids)
            throws InterruptedException {
        return admin.post(DUPLICATES_PATH + "/resolutions", Map.of("effect_ids", ids, "action", action))
                .path("effect_ids")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
    }

    private static List<String> repairAndListStatuses(ScriptCluster cluster, String principal)
            throws InterruptedException {
        return cluster.getList(cluster.cluster().repair(Selector.ofPrincipal(principal)), "effects").stream()
                .map(effect -> effect.path("status").asString())
                .toList();
    }

    private String getToken(String effectId) {
        return Objects.requireNonNull(sink.causes.get(effectId));
    }

    /** Returns the token that {@code cluster} signs in place of {@code token} if the effect's type has a reconciler. */
    private static String signWithReconciler(ScriptCluster cluster, String token) {
        CauseTokens tokens = CauseTokens.create(cluster.cluster().getClusterFile());
        Cause cause = tokens.verify(token);
        return tokens.sign(new Cause(
                cause.requestId(),
                cause.effectId(),
                cause.emitId(),
                cause.epoch(),
                cause.timestamp(),
                Cause.Kind.RECONCILED,
                cause.typeId()));
    }

    /** Returns the status of a command with the cause {@code token}. */
    private static int consumeMessage(ScriptCluster cluster, String token) throws IOException, InterruptedException {
        URI url =
                cluster.cluster().getClusterFile().getNode("s0-0").getBaseUrl().resolve("/v1/s0/ledger/command");
        String body = JsonMapper.shared()
                .writeValueAsString(Map.of("ops", Op.toJson(Op.add("credit", 1), Op.emit("email", 0))));
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(
                            HttpRequest.newBuilder(url)
                                    .header("Untaint-Principal", "consumer")
                                    .header(EmbeddedShard.CAUSE_HEADER, token)
                                    .POST(HttpRequest.BodyPublishers.ofString(body))
                                    .build(),
                            HttpResponse.BodyHandlers.discarding())
                    .statusCode();
        }
    }

    private ScriptCluster startOriginal() throws InterruptedException {
        return new ScriptCluster(TestCluster.start(
                directory.resolve("original"),
                new ScriptApplication(),
                ClusterSpec.builder(ScriptApplication.NAME)
                        .applicationSettings(Map.of("effect_url", sink.getUrl()))
                        .service("s0", 1)
                        .service("s1", 1)));
    }

    private ScriptCluster restoreCluster() throws IOException, InterruptedException {
        return startCluster(backups.restoreFiles(null, directory.resolve("restored")));
    }

    private static ScriptCluster startCluster(ClusterDirectory files) throws InterruptedException {
        return new ScriptCluster(Backups.startCluster(files, new ScriptApplication()));
    }
}
