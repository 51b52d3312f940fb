package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.backup.Backup;
import dev.untaint.backup.BackupVerifier;
import dev.untaint.backup.BackupWriter;
import dev.untaint.backup.ClusterRestorer;
import dev.untaint.backup.ContinuousBackup;
import dev.untaint.backup.format.Repository;
import dev.untaint.backup.store.BackupStore;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.ConfigJson;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.Ports;
import java.io.File;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Backs up a cluster inside this JVM, and restores it beside the running original. */
@Timeout(300)
class BackupTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @TempDir
    Path directory;

    private EffectSink sink;
    private ScriptCluster original;
    private InterruptibleStore store;
    private Repository repository;

    /** A store that refuses writes while it is down. */
    private static final class InterruptibleStore implements BackupStore {
        final BackupStore delegate;
        final AtomicLong writtenBytes = new AtomicLong();
        volatile boolean isDown;

        InterruptibleStore(Path root) {
            delegate = BackupStore.open(root.toString());
        }

        @Override
        public String locateFile(String name) {
            return delegate.locateFile(name);
        }

        @Override
        public OptionalLong findSize(String name) throws IOException {
            return delegate.findSize(name);
        }

        @Override
        public byte @Nullable [] findContent(String name) throws IOException {
            return delegate.findContent(name);
        }

        @Override
        public void createFile(String name, byte[] content) throws IOException {
            if (isDown) {
                throw new IOException("the store is down");
            }
            writtenBytes.addAndGet(content.length);
            delegate.createFile(name, content);
        }

        @Override
        public List<String> listChildren(String parent) throws IOException {
            return delegate.listChildren(parent);
        }
    }

    @BeforeEach
    void startCluster() throws Exception {
        sink = new EffectSink();
        original = new ScriptCluster(TestCluster.start(
                directory.resolve("original"),
                new ScriptApplication(),
                ClusterSpec.builder(ScriptApplication.NAME)
                        .applicationSettings(Map.of("effect_url", sink.getUrl()))
                        .service("s0", 1)
                        .service("s1", 1)));
        store = new InterruptibleStore(directory.resolve("backup"));
        repository = new Repository(store);
    }

    @AfterEach
    void stopCluster() {
        original.close();
        sink.close();
    }

    @Test
    void restoredClusterHoldsEffectsAndCompensatorsAndRepairsAnEarlierAttack() throws Exception {
        original.runCommand("attacker", "key", Op.set("forged", 1), Op.emit("reservation", 0));
        original.cluster().awaitQuiescence();
        original.runCommand("attacker", "key", Op.emit("email", HOUR_MILLIS));
        original.runCommand("user", "key", Op.set("early", 1));
        original.cluster().getAdminClient().post("/v1/tokens", Map.of("name", "leaked", "role", "operator"));
        Instant time = createBackup();
        original.runCommand("user", "key", Op.set("late", 1));
        createBackup();

        try (ScriptCluster restored = restoreCluster(time)) {
            AdminClient admin = restored.cluster().getAdminClient();
            assertThat(restored.getFields("s0", "key")).containsOnlyKeys("forged", "early");
            assertThat(admin.getList("/v1/tokens")).isEmpty();
            restored.runCommand("user", "other", Op.emit("email", 0), Op.call("other", Op.set("copy", 1)));
            String id = admin.createRepair(Selector.ofPrincipal("attacker"), true);
            assertThat(admin.awaitRepair(id, status -> status.getState().equals("blocked"))
                            .getBlockedOn())
                    .contains("release-effects (if a compensator is due)");

            assertThat(restored.getFields("s0", "key")).containsOnlyKeys("early");
            assertThat(admin.getClusterStatus().path("effects_held").asBoolean())
                    .isTrue();
            assertThat(sink.executedIds).hasSize(1);
            assertThat(sink.compensatedIds).isEmpty();
            assertThat(original.getFields("s1", "other")).isEmpty();
            assertThat(original.getFields("s0", "key")).containsOnlyKeys("forged", "early", "late");

            admin.post("/v1/release-effects", Map.of());
            RepairStatus repair = admin.awaitRepair(id, RepairStatus::isDone);
            restored.cluster().awaitQuiescence();
            assertThat(sink.executedIds).hasSize(2);
            assertThat(sink.compensatedIds).hasSize(1);
            assertThat(restored.getList(repair, "effects"))
                    .extracting(effect -> effect.path("status").asString())
                    .as("at the repair, the original could still have run until the delayed email was due")
                    .containsExactlyInAnyOrder("compensated", "unknown");
        }
    }

    @Test
    void effectThatTheOriginalExecutedAfterTheBackupIsNotReportedAsCancelled() throws Exception {
        Instant time;
        try (BackupWriter writer = new BackupWriter(original.cluster().getClusterFile(), repository)) {
            writer.createBackup();
            original.runCommand("attacker", "key", Op.emit("email", 2_000));
            time = writer.createBackup();
        }
        original.cluster().awaitQuiescence();

        try (ScriptCluster restored = restoreCluster(time)) {
            RepairStatus repair = restored.cluster().repair(Selector.ofPrincipal("attacker"));

            assertThat(sink.executedIds).hasSize(1);
            assertThat(restored.getList(repair, "effects"))
                    .extracting(effect -> effect.path("status").asString())
                    .singleElement()
                    .isIn("unknown", "irreversible");
        }
    }

    @Test
    void laterBackupIsIncrementalAndEachMissingOrCorruptFileIsNamed() throws Exception {
        writeRandomValues(20);
        awaitSnapshotFiles();
        createBackup();
        store.writtenBytes.set(0);
        try (BackupWriter writer = new BackupWriter(original.cluster().getClusterFile(), repository)) {
            writer.createBackup();
            original.runCommand("user", "key", Op.set("field", 1));
            writer.createBackup();
        }
        assertThat(store.writtenBytes.get()).isLessThan(400_000); // A tenth of the compressed records.
        List<String> manifestNames = repository.listManifestNames();

        for (File file : FileUtils.listFiles(directory.resolve("backup").toFile(), null, true)) {
            byte[] content = Files.readAllBytes(file.toPath());
            byte[] corrupt = content.clone();
            corrupt[corrupt.length / 2] ^= 1;
            Files.write(file.toPath(), corrupt);
            assertThatThrownBy(() -> BackupVerifier.verifyAll(repository))
                    .hasMessageContaining(file + " does not match");
            Files.delete(file.toPath());
            // Nothing refers to the last manifest of a writer, or to the claim.
            if (!file.getPath().contains("/clusters/")
                    && !file.getPath().endsWith(manifestNames.getFirst())
                    && !file.getPath().endsWith(manifestNames.getLast())) {
                assertThatThrownBy(() -> BackupVerifier.verifyAll(repository))
                        .hasMessageContaining(file + " is missing");
            }
            Files.write(file.toPath(), content);
        }

        Backup backup = new Backup(repository, manifestNames.getLast());
        Path largest = FileUtils.listFiles(directory.resolve("backup").toFile(), null, true).stream()
                .max(Comparator.comparingLong(File::length))
                .orElseThrow()
                .toPath();
        Files.delete(largest);
        Path target = directory.resolve("restored");
        assertThatThrownBy(() -> ClusterRestorer.restoreCluster(backup, target, Ports.findFreeRange(30)))
                .hasMessageContaining(largest + " is missing");
        assertThat(target).isEmptyDirectory();
        createBackup();
        assertThat(BackupVerifier.verifyAll(repository).backupCount()).isEqualTo(4);
    }

    @Test
    void continuousBackupOutlastsAnOutageOfItsStoreAndThePurgeOfTheLog() throws Exception {
        AdminClient admin = original.cluster().getAdminClient();
        assertThat(admin.getClusterStatus().path("backup_lag_seconds").isNull()).isTrue();
        assertThat(readBackupLagMetrics()).isEmpty();
        List<String> log = new CopyOnWriteArrayList<>();
        try (BackupWriter writer = new BackupWriter(original.cluster().getClusterFile(), repository);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> backups = executor.submit(() -> {
                ContinuousBackup.runBackups(writer, Duration.ofMillis(100), log::add);
                return true;
            });
            try {
                ProcessCluster.waitUntil(
                        "the first backup", () -> admin.getClusterStatus().hasNonNull("backup_lag_seconds"));
                store.isDown = true;
                writeRandomValues(5);
                ProcessCluster.waitUntil(
                        "a lag",
                        () -> admin.getClusterStatus()
                                        .path("backup_lag_seconds")
                                        .asDouble()
                                > 1);
                ProcessCluster.waitUntil(
                        "untaint_backup_lag_seconds above 1",
                        () -> readBackupLagMetrics().stream().anyMatch(seconds -> seconds > 1));
                store.isDown = false;
                awaitBackup();
                // The log is kept for a backup for 16 checkpoints, and is purged in segments of 8 MiB.
                store.isDown = true;
                writeRandomValues(100);
                original.runCommand("user", "key", Op.set("last", 1));
                for (LogNodeConfig node : original.cluster().getClusterFile().getLogNodes()) {
                    createCheckpoints(node, 20);
                }
                store.isDown = false;
                awaitBackup();
            } finally {
                backups.cancel(true);
            }
        }
        assertThat(log).anyMatch(line -> line.contains("the store is down"));
        List<String> names = repository.listManifestNames();
        assertThat(repository.readManifest(names.getLast()).logs().getLast().base())
                .isNotEqualTo(repository
                        .readManifest(names.getFirst())
                        .logs()
                        .getLast()
                        .base());

        try (ScriptCluster restored = restoreCluster(null)) {
            assertThat(restored.getFields("s0", "key")).containsEntry("last", 1);
            assertThat(restored.getFields("s0", "random-99")).isEqualTo(original.getFields("s0", "random-99"));
        }
    }

    @Test
    void restoresEachLogNodeByItselfAndRefusesTheUrlOfAnotherCluster() throws Exception {
        original.runCommand("user", "key", Op.set("field", 1));
        createBackup();
        Path target = directory.resolve("restored");
        Backup backup = new Backup(repository, repository.getManifestName(null));
        ClusterRestorer.restoreConfig(backup, target, Ports.findFreeRange(30));
        for (String name : List.of("log-0-0", "log-0-1", "log-0-2")) {
            ClusterRestorer.restoreNodes(repository, target, List.of(name));
        }

        assertThatThrownBy(() -> ClusterRestorer.restoreNodes(repository, target, List.of("log-0-0")))
                .hasMessageContaining("is not empty");
        assertThatThrownBy(() -> ClusterRestorer.restoreCluster(backup, target, 1))
                .hasMessageContaining("is not empty");
        assertThatThrownBy(() -> repository.getManifestName(Instant.EPOCH))
                .hasMessageContaining("has no complete backup");
        try (ScriptCluster restored = startCluster(ClusterDirectory.open(target));
                BackupWriter writer = new BackupWriter(restored.cluster().getClusterFile(), repository)) {
            assertThat(restored.getFields("s0", "key")).containsOnlyKeys("field");
            assertThatThrownBy(writer::createBackup).hasMessageContaining("use another URL");
        }
    }

    @Test
    void writerNeverReportsABackupThatLacksAFile() throws Exception {
        Path root = directory.resolve("backup");
        Random random = new Random(1);
        try (BackupWriter writer = new BackupWriter(original.cluster().getClusterFile(), repository)) {
            writer.createBackup();
            for (int round = 0; round < 12; round++) {
                original.runCommand("user", "key", Op.add("count", 1));
                writer.createBackup();
                List<File> files = FileUtils.listFiles(root.toFile(), null, true).stream()
                        .sorted()
                        .toList();
                // Every third round loses the previous manifest, which the next one refers to.
                Files.delete(
                        round % 3 == 0
                                ? root.resolve(repository.getManifestName(null))
                                : files.get(random.nextInt(files.size())).toPath());
                Instant time;
                try {
                    time = writer.createBackup();
                } catch (IOException error) {
                    assertThat(error).hasMessageContaining("is missing");
                    time = writer.createBackup();
                }
                BackupVerifier.verifyBackup(repository, time);
            }
        }
        assertThatThrownBy(() -> BackupVerifier.verifyAll(repository))
                .hasMessageContainingAll("is missing", "the newest backup", "is intact");
    }

    @Test
    void writerReportsNoBackupUntilATruncatedFileIsDeleted() throws Exception {
        try (BackupWriter writer = new BackupWriter(original.cluster().getClusterFile(), repository)) {
            writer.createBackup();
            String manifestName = repository.getManifestName(null);
            for (String name :
                    List.of(repository.readManifest(manifestName).clusterFile().getName(), manifestName)) {
                Path file = directory.resolve("backup").resolve(name);
                byte[] content = Files.readAllBytes(file);
                Files.write(file, new byte[1]);
                for (int attempt = 0; attempt < 2; attempt++) {
                    assertThatThrownBy(writer::createBackup).hasMessageContaining(file + " is corrupt");
                }
                Files.write(file, content);
            }
            Path manifestFile = directory.resolve("backup").resolve(manifestName);
            Files.delete(manifestFile);
            assertThatThrownBy(writer::createBackup).hasMessageContaining("is missing");
            BackupVerifier.verifyBackup(repository, writer.createBackup());
        }
    }

    @Test
    void writerLeavesTheMountPointOfAnAbsentVolumeEmpty() throws Exception {
        Path root = directory.resolve("backup");
        try (BackupWriter writer = new BackupWriter(original.cluster().getClusterFile(), repository)) {
            writer.createBackup();
            Path volume = Files.move(root, directory.resolve("unmounted"));
            original.runCommand("user", "key", Op.set("field", 1));

            assertThatThrownBy(writer::createBackup).hasMessageContaining("mount its volume again");
            assertThat(root).doesNotExist();
            Files.move(volume, root);
            writer.createBackup();
        }
        assertThat(BackupVerifier.verifyAll(repository).backupCount()).isEqualTo(2);
    }

    @Test
    void refusesAUrlToWhichAnotherClusterIsUploadingItsFirstBackup() throws Exception {
        repository.claimStore("other");

        assertThatThrownBy(this::createBackup).hasMessageContaining("backups of cluster other");
        assertThat(repository.readClaims()).containsExactly("other");
    }

    @Test
    void refusesACopyAtTheUrlOfItsOriginal() throws Exception {
        createBackup();
        ObjectNode members = ConfigJson.toObject(original.cluster().getClusterFile());
        ClusterFile copy = ClusterFile.fromJson(members.put("copy_id", "test").toString(), Map.of());

        try (BackupWriter writer = new BackupWriter(copy, repository)) {
            assertThatThrownBy(writer::createBackup).hasMessageContaining("(copy_id test); use another URL");
        }
        try (Repository otherRepository = new Repository(new InterruptibleStore(directory.resolve("other")));
                BackupWriter writer = new BackupWriter(copy, otherRepository)) {
            assertThatThrownBy(writer::createBackup).hasMessageContaining("the coordinator belongs to cluster");
            assertThat(otherRepository.listManifestNames()).isEmpty();
        }
        assertThat(repository.listManifestNames()).hasSize(1);
    }

    /** Each replica folds its records into a snapshot in the background, whose files the next backup uploads once. */
    private void awaitSnapshotFiles() throws InterruptedException {
        for (LogNodeConfig node : original.cluster().getClusterFile().getLogNodes()) {
            try (AdminClient admin =
                    AdminClient.createForNode(original.cluster().getClusterFile(), node)) {
                ProcessCluster.waitUntil(
                        "a snapshot on " + node.name(),
                        () -> leaseCheckpoint(admin)
                                .path("files")
                                .valueStream()
                                .anyMatch(file -> file.path("name").asString().matches("history-snapshot-.*\\.sst")));
            }
        }
    }

    private static JsonNode leaseCheckpoint(AdminClient admin) throws InterruptedException {
        return admin.postUnsequenced("/v1/internal/backup/logs/0/leases?allow_leader=true", Map.of());
    }

    /** A replica that has applied nothing since its last checkpoint writes no further one. */
    private void createCheckpoints(LogNodeConfig node, int count) throws InterruptedException {
        try (AdminClient admin = AdminClient.createForNode(original.cluster().getClusterFile(), node)) {
            for (Set<JsonNode> positions = new HashSet<>(); positions.size() < count; ) {
                original.runCommand("user", "other", Op.add("count", 1));
                positions.add(leaseCheckpoint(admin).path("position"));
            }
        }
    }

    private void awaitBackup() throws IOException {
        // The next manifest may have an earlier cut.
        int count = repository.listManifestNames().size() + 2;
        ProcessCluster.waitUntil(
                "a backup", () -> repository.listManifestNames().size() >= count);
    }

    private void writeRandomValues(int count) throws InterruptedException {
        Random random = new Random(count);
        byte[] bytes = new byte[100_000];
        for (int index = 0; index < count; index++) {
            random.nextBytes(bytes);
            original.runCommand(
                    "user",
                    "random-" + index,
                    Op.set("value", Base64.getEncoder().encodeToString(bytes)));
        }
    }

    private Instant createBackup() throws Exception {
        return new Backups(repository).createBackup(original.cluster());
    }

    private ScriptCluster restoreCluster(@Nullable Instant time) throws Exception {
        return startCluster(new Backups(repository).restoreFiles(time, directory.resolve("restored")));
    }

    private static ScriptCluster startCluster(ClusterDirectory target) throws InterruptedException {
        return new ScriptCluster(Backups.startCluster(target, new ScriptApplication()));
    }

    /** Returns the value of {@code untaint_backup_lag_seconds} of each log node that serves that metric. */
    private List<Double> readBackupLagMetrics() throws IOException, InterruptedException {
        String prefix = "untaint_backup_lag_seconds ";
        List<Double> values = new ArrayList<>();
        try (HttpClient http = HttpClient.newHttpClient()) {
            for (LogNodeConfig node : original.cluster().getClusterFile().getLogNodes()) {
                var request = HttpRequest.newBuilder(node.getBaseUrl().resolve("/metrics"))
                        .build();
                http.send(request, HttpResponse.BodyHandlers.ofString())
                        .body()
                        .lines()
                        .filter(line -> line.startsWith(prefix))
                        .forEach(line -> values.add(Double.valueOf(line.substring(prefix.length()))));
            }
        }
        return values;
    }
}
