package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.config.ClusterFile;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the data directories that released versions wrote. They are never written again: a release adds its own, with
 * {@code -Dtest=StoredDataTest -Duntaint.storedDataVersion=VERSION}.
 */
class StoredDataTest {
    private static final Path ARCHIVES =
            Path.of("src/test/resources/stored-data").toAbsolutePath();

    /** When {@code bc612d4.zip} was written. Its plans expire 7 days later, and its delays end after 365 days. */
    private static final Instant INCIDENT_TIME = Instant.parse("2027-01-08T06:26:00Z");

    private static final List<StoredIncident> INCIDENTS = List.of(StoredIncident.IN_CHECKPOINT, StoredIncident.IN_LOG);

    @TempDir
    Path directory;

    @Test
    void opensWhatThisVersionWrites() throws InterruptedException {
        writeData();
        String version = System.getProperty("untaint.storedDataVersion");
        if (version != null) {
            runJarTool("--create", "--no-manifest", "--file", getArchive(version), "-C", directory.toString(), "data");
        }
        verifyData();
    }

    @ParameterizedTest
    @ValueSource(strings = "0.1.0")
    void opensWhatAReleaseWrote(String version) throws InterruptedException {
        runJarTool("--extract", "--file", getArchive(version), "--dir", directory.toString());
        verifyData();
    }

    /** Bob's old request has records of format version 1, so it cannot run again. Carol's new one can. */
    @ParameterizedTest
    @CsvSource({"0.1.0, eve, k, 1001", "bc612d4, eve-checkpoint, planned-checkpoint, 1000"})
    @Timeout(180)
    void replaysWhatAReleaseWrote(String version, String attacker, String key, int untaintedTotal)
            throws InterruptedException {
        runJarTool("--extract", "--file", getArchive(version), "--dir", directory.toString());
        try (ScriptCluster script = startCluster(Map.of())) {
            script.runCommand("carol", key, Op.get("rate"), Op.call(key, Op.add("total", 20)));

            RepairStatus replay = script.repairWithOtherCode(RepairRequest.replay(Selector.ofPrincipal(attacker)));

            assertThat(script.getFields("s0", key)).containsEntry("rate", 80);
            assertThat(script.getFields("s1", key)).isEqualTo(Map.of("total", untaintedTotal + 20));
            assertThat(StoredIncident.countBy(script.getList(replay, "replayed"), "/principal"))
                    .isEqualTo(Map.of("carol", 1L));
            assertThat(StoredIncident.countBy(script.getList(replay, "stopped"), "/reason"))
                    .isEqualTo(Map.of("old_record_format", 1L));
            assertThat(script.getList(replay, "undone")).singleElement().satisfies(row -> {
                assertThat(row.path("principal").asString()).isEqualTo("bob");
                assertThat(row.at("/input/ops/0/field").asString()).isEqualTo("rate");
            });
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(180)
    void opensTheIncidentsThatAReleaseWrote(boolean rebuildsShardStores) throws IOException, InterruptedException {
        List<String> arguments = new ArrayList<>(
                List.of("--extract", "--file", getArchive("bc612d4"), "--dir", directory.toString(), "data/log-"));
        if (!rebuildsShardStores) {
            arguments.addAll(List.of("data/s0-0", "data/s1-0"));
        }
        runJarTool(arguments.toArray(String[]::new));
        try (EffectSink sink = new EffectSink();
                ScriptCluster script = startCluster(Map.of("effect_url", sink.getUrl()))) {
            AdminClient admin = script.cluster().getAdminClient();
            verifyAuditEntries(admin);
            for (StoredIncident incident : INCIDENTS) {
                incident.verifyFields(script);
                incident.verifyRepair(script);
                incident.verifyResubmission(admin);
                incident.verifySignOffs(admin);
                incident.verifyTokens(script.cluster());
            }
            verifyContainments(script);
            finishIncidents(script);

            int delayedCount = isIncidentOlderThan(Duration.ofDays(365)) ? 0 : INCIDENTS.size();
            admin.pollUntil(
                    "/v1/status",
                    status -> status.path("pending_sends").asInt() == delayedCount
                            && status.path("pending_effects").asInt() == delayedCount);
            assertThat(sink.executedIds).hasSize(INCIDENTS.size() - delayedCount);
            assertThat(sink.compensatedIds).isEmpty();
        }
        // The stop made each replica the leader, and their checkpoints had been at different entries.
        try (ScriptCluster script = startCluster(Map.of())) {
            for (StoredIncident incident : INCIDENTS) {
                incident.verifyPlanIsApplied(script);
            }
        }
    }

    private static void verifyAuditEntries(AdminClient admin) throws InterruptedException {
        // The lifts concern a principal that was not contained. They filled the metadata log up to a checkpoint.
        assertThat(StoredIncident.countBy(admin.getList("/v1/audit"), "/action"))
                .isEqualTo(Map.of(
                        "repair.create", 6L,
                        "repair.resubmit", 2L,
                        "worklist.sign_off", 4L,
                        "containment.create", 2L,
                        "containment.lift", 99L,
                        "token.create", 4L,
                        "token.revoke", 2L,
                        "checkpoint.create", 1L));
    }

    private static void verifyContainments(ScriptCluster script) throws InterruptedException {
        script.cluster()
                .getAdminClient()
                .pollUntil(
                        "/v1/containments",
                        status -> status.path("held_effects").asInt(0) == 4
                                && status.findValuesAsString("tainted_requests").equals(List.of("2", "2")));
        for (StoredIncident incident : INCIDENTS) {
            assertThat(script.tryCommand("oscar" + incident.suffix(), "k", Op.set("rate", 1))
                            .getError())
                    .isEqualTo("principal_contained");
        }
    }

    /** Applies the stored plans, and undoes the contained principals with new repairs. */
    private static void finishIncidents(ScriptCluster script) throws InterruptedException {
        int epoch = 4;
        for (StoredIncident incident : INCIDENTS) {
            RepairStatus plan = isIncidentOlderThan(Duration.ofDays(7).minusHours(1))
                    ? script.cluster().plan(Selector.ofPrincipal("eve" + incident.suffix()))
                    : script.cluster().getAdminClient().awaitRepair(incident.getPlanId(), RepairStatus::isPlanned);
            assertThat(script.cluster().apply(plan.getId()).getEpoch()).isEqualTo(++epoch);
            incident.verifyPlanIsApplied(script);

            RepairStatus repair = script.cluster().repair(Selector.ofPrincipal("oscar" + incident.suffix()));

            assertThat(repair.getEpoch()).isEqualTo(++epoch);
            assertThat(script.getFields("s0", "contained" + incident.suffix())).isEmpty();
            assertThat(StoredIncident.countBy(script.getList(repair, "effects"), "/status"))
                    .isEqualTo(Map.of("cancelled", 2L));
        }
    }

    private static boolean isIncidentOlderThan(Duration age) {
        return Instant.now().isAfter(INCIDENT_TIME.plus(age));
    }

    /** Leaves a finished repair and an attack in a checkpoint, and further commands in the replicated log only. */
    private void writeData() throws InterruptedException {
        try (ScriptCluster script = startCluster(Map.of())) {
            script.runCommand(
                    "ada", "k", Op.set("rate", 80), Op.set("city", "Tromsø"), Op.send("k", Op.add("total", 1)));
            script.runCommand("mallory", "k", Op.set("rate", 500), Op.emit("email", 0));
            script.runCommand("bob", "k", Op.get("rate"), Op.call("k", Op.add("total", 10)));
            script.cluster().awaitQuiescence();
            script.cluster().repair(Selector.ofPrincipal("mallory"));
            script.runCommand("eve", "k", Op.set("rate", 900));
            script.cluster().getAdminClient().post("/v1/checkpoints", Map.of());
            script.runCommand("bob", "k", Op.get("rate"), Op.call("k", Op.add("total", 100)));
            script.runCommand("ada", "k", Op.call("k", Op.add("total", 1_000)));
        }
    }

    private void verifyData() throws InterruptedException {
        try (ScriptCluster script = startCluster(Map.of())) {
            assertThat(script.getFields("s0", "k")).isEqualTo(Map.of("rate", 900, "city", "Tromsø"));
            assertThat(script.getFields("s1", "k")).isEqualTo(Map.of("total", 1_101));
            RepairStatus first = script.cluster().getAdminClient().getRepair("1");
            assertThat(script.getMemberIds(first)).hasSize(2);
            assertThat(script.getList(first, "effects")).hasSize(1);

            RepairStatus second = script.cluster().repair(Selector.ofPrincipal("eve"));

            assertThat(second.getEpoch()).isEqualTo(2);
            assertThat(script.getFields("s0", "k")).containsEntry("rate", 80);
            assertThat(script.getFields("s1", "k")).isEqualTo(Map.of("total", 1_001));
        }
    }

    /** The cluster file is new each time, because ports and paths differ. The history never expires. */
    private ScriptCluster startCluster(Map<String, String> applicationSettings) throws InterruptedException {
        ClusterSpec.Builder spec = ClusterSpec.builder(ScriptApplication.NAME)
                .service("s0", 1)
                .service("s1", 1)
                .settings(Map.of("retention_seconds", Duration.ofDays(50 * 365).toSeconds()));
        ClusterDirectory files = ClusterDirectory.exists(directory)
                ? ClusterDirectory.open(directory)
                : ClusterDirectory.create(
                        directory,
                        spec.basePort(Ports.findFreeRange(spec.build())).build());
        ClusterFile file = files.readClusterFile();
        new ClusterFile(
                        "stored-data",
                        file.application(),
                        applicationSettings,
                        file.settings(),
                        file.adminTokenFile(),
                        file.nodes(),
                        file.addedNodes())
                .write(files.getClusterFilePath());
        return new ScriptCluster(new TestCluster(InProcessCluster.start(files, new ScriptApplication())));
    }

    private static String getArchive(String version) {
        return ARCHIVES.resolve(version + ".zip").toString();
    }

    private static void runJarTool(String... arguments) {
        assertThat(ToolProvider.findFirst("jar").orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }
}
