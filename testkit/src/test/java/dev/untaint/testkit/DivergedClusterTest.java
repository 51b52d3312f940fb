package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.untaint.api.Application;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.HandlerOption;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.Selector;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.Ports;
import dev.untaint.model.id.Ids;
import dev.untaint.transport.WallClockOverride;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two clusters continue from the same data. */
@Timeout(300)
class DivergedClusterTest {
    private static final String DUPLICATES_PATH = "/v1/duplicate-effects";
    private static final CommandRef<Long, Void> RUN_JOB = CommandRef.of("jobs", "run", Long.class);
    private static final EffectType<Long> PAYOUT = new EffectType<>("payout", Long.class);
    private static final Duration PERIOD = Duration.ofMinutes(1);
    private static final Duration CLOCK_STEP = PERIOD.multipliedBy(3);

    @TempDir
    Path directory;

    private final List<Long> paidPeriods = new CopyOnWriteArrayList<>();
    private final Service service = Service.named("jobs")
            .voidCommand(
                    RUN_JOB,
                    (context, period) -> {
                        context.emit(PAYOUT, period);
                        context.send(RUN_JOB, "job", period + 1, PERIOD);
                    },
                    HandlerOption.PUBLIC,
                    HandlerOption.RESUBMITTABLE)
            .effect(PAYOUT, (_, period) -> paidPeriods.add(period))
            .build();
    private final Application application = new TestCluster.FixedApplication("test", List.of(service));
    private Instant clockTime = Instant.now();

    /** The release comes 100 periods after the backup, so the original may have paid all that this test reaches. */
    @Test
    @ExpectedFailure(message = "the periods that the original may have paid")
    void lateRecurringJobRepeatsNoPayoutAfterItsRemovalIsReverted() throws Exception {
        Backups backups = Backups.open(directory.resolve("backup"));
        try (TestCluster original = TestCluster.start(directory.resolve("original"), service)) {
            original.call("ada", RUN_JOB, "job", 0L);
            ProcessCluster.waitUntil("the first payout", () -> paidPeriods.contains(0L));
            backups.createBackup(original);
        }
        ClusterDirectory files = backups.restoreFiles(null, directory.resolve("restored"));
        clockTime = Instant.now().plus(PERIOD.multipliedBy(100));
        long lateMillis = clockTime.plus(CLOCK_STEP).toEpochMilli();
        try (var _ = WallClockOverride.setTime(clockTime);
                TestCluster restored = Backups.startCluster(files, application)) {
            AdminClient admin = restored.getAdminClient();
            admin.post("/v1/release-effects", Map.of());
            ProcessCluster.waitUntil(
                    "the resumed job", () -> !admin.getList(DUPLICATES_PATH).isEmpty());
            while (admin.getList(DUPLICATES_PATH).stream()
                    .map(row -> Ids.parseRequestId(row.path("request_id").asString()))
                    .noneMatch(id -> Ids.getTimeMillis(id) >= lateMillis)) {
                runNextPeriod(admin, admin.getList(DUPLICATES_PATH).size());
                assertThat(paidPeriods).containsOnly(0L);
            }

            String removalId = restored.repair(Selector.ofPrincipal("ada")).getId();
            String revertId = restored.repair(RepairRequest.revert(removalId)).getId();
            admin.post(
                    AdminClient.getRepairPath(revertId) + "/worklist/releases",
                    Map.of("all", true, "note", "the later periods"));
            runNextPeriod(admin, 0);

            assertThat(paidPeriods)
                    .as("the periods that the original may have paid")
                    .containsOnly(0L);
        }
    }

    /** The receiver is down at the backup. The original then ends the attempts, and pays under another id. */
    @Test
    @ExpectedFailure(message = "the ids of the payout")
    void failingEffectOfTheBackupRepeatsNoPayoutThatTheOriginalHasReleased() throws Exception {
        Set<String> attemptedIds = ConcurrentHashMap.newKeySet();
        Set<String> paidIds = ConcurrentHashMap.newKeySet();
        var isReceiverDown = new AtomicBoolean(true);
        Service payouts = Service.named("jobs")
                .voidCommand(RUN_JOB, (context, cents) -> context.emit(PAYOUT, cents), HandlerOption.PUBLIC)
                .effect(PAYOUT, (id, _) -> {
                    attemptedIds.add(id);
                    if (isReceiverDown.get()) {
                        throw new IOException("the receiver is down");
                    }
                    paidIds.add(id);
                })
                .build();
        Backups backups = Backups.open(directory.resolve("backup"));
        try (TestCluster original = TestCluster.start(directory.resolve("original"), payouts)) {
            original.call("ada", RUN_JOB, "job", 80L);
            ProcessCluster.waitUntil("the first attempt", () -> !attemptedIds.isEmpty());
            backups.createBackup(original);
            String removalId = original.repair(Selector.ofPrincipal("ada")).getId();
            original.getAdminClient()
                    .post(
                            AdminClient.getRepairPath(removalId) + "/worklist/sign-offs",
                            Map.of("effect_ids", attemptedIds, "executed", false, "note", "not paid"));
            isReceiverDown.set(false);
            String revertId = original.repair(RepairRequest.revert(removalId)).getId();
            original.getAdminClient()
                    .post(
                            AdminClient.getRepairPath(revertId) + "/worklist/releases",
                            Map.of("all", true, "note", "all"));
            ProcessCluster.waitUntil("the released payout", () -> !paidIds.isEmpty());
        }
        try (TestCluster restored = Backups.startCluster(
                backups.restoreFiles(null, directory.resolve("restored")),
                new TestCluster.FixedApplication("test", List.of(payouts)))) {
            AdminClient admin = restored.getAdminClient();
            admin.post("/v1/release-effects", Map.of());
            ProcessCluster.waitUntil(
                    "the backup's effect",
                    () -> paidIds.size() > 1 || !admin.getList(DUPLICATES_PATH).isEmpty());

            assertThat(paidIds).as("the ids of the payout").hasSize(1);
        }
    }

    /** The copy has the paths and the cluster file of its original, like a snapshot of its volumes. */
    @Test
    @ExpectedFailure(message = "the error of the copy's backup")
    void copyWithoutACopyIdIsRefusedAtTheBackupUrlOfItsOriginal() throws Exception {
        Backups backups = Backups.open(directory.resolve("backup"));
        Path path = directory.resolve("cluster");
        Path snapshot = directory.resolve("snapshot");
        ClusterSpec.Builder spec = ClusterSpec.builder("test").service("jobs", 1);
        ClusterDirectory files = ClusterDirectory.create(
                path, spec.basePort(Ports.findFreeRange(spec.build())).build());
        try (Stream<Path> sources = Files.walk(path)) {
            for (Path source : sources.toList()) {
                Files.copy(source, snapshot.resolve(path.relativize(source)));
            }
        }
        try (TestCluster original = Backups.startCluster(files, application)) {
            original.call("ada", RUN_JOB, "job", 0L);
            backups.createBackup(original);
        }
        Files.move(path, directory.resolve("original"));
        Files.move(snapshot, path);

        try (TestCluster copy = Backups.startCluster(ClusterDirectory.open(path), application)) {
            assertThat(catchThrowable(() -> backups.createBackup(copy)))
                    .as("the error of the copy's backup")
                    .hasMessageContaining("use another URL");
        }
    }

    /** Moves the clock, and waits for a payout after the first, or for more than {@code duplicateCount} duplicates. */
    private void runNextPeriod(AdminClient admin, int duplicateCount) {
        clockTime = clockTime.plus(CLOCK_STEP);
        var _ = WallClockOverride.setTime(clockTime);
        ProcessCluster.waitUntil(
                "the next period",
                () -> paidPeriods.stream().anyMatch(period -> period > 0)
                        || admin.getList(DUPLICATES_PATH).size() > duplicateCount);
    }
}
