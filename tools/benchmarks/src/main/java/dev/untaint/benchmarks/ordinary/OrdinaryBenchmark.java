package dev.untaint.benchmarks.ordinary;

import dev.untaint.benchmarks.ClusterMonitor;
import dev.untaint.benchmarks.FaultInjector;
import dev.untaint.benchmarks.ManagedCluster;
import dev.untaint.benchmarks.RepairRun;
import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.benchmarks.profile.OrdinaryProfile;
import dev.untaint.benchmarks.verification.RetryPolicy;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.client.AdminClient;
import dev.untaint.client.ApplyOption;
import dev.untaint.client.ServiceClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.examples.ordinary.Accounts;
import dev.untaint.examples.ordinary.Buyers;
import dev.untaint.examples.ordinary.OrdinaryTamberlo;
import dev.untaint.launcher.ClusterSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Attacks a new cluster of {@link OrdinaryTamberlo}, repairs it under live traffic, runs one more nightly payout, and
 * audits the result. Owned by one thread.
 */
public final class OrdinaryBenchmark implements AutoCloseable {
    @FunctionalInterface
    private interface Session {
        void run(long index) throws InterruptedException;
    }

    private final OrdinaryProfile profile;
    private final Consumer<String> progress;
    private final EffectSink sink = new EffectSink();
    private final ClientRecords records = new ClientRecords();

    /** Starts the server that receives the effects. */
    public OrdinaryBenchmark(OrdinaryProfile profile, Consumer<String> progress) throws IOException {
        this.profile = profile;
        this.progress = progress;
    }

    /** Returns a builder for the profile's cluster, which sends its effects to this benchmark. */
    public ClusterSpec.Builder createSpec() {
        ClusterSpec.Builder spec = ClusterSpec.builder(OrdinaryTamberlo.NAME)
                .applicationSettings(Map.of("effect_url", sink.getUrl()))
                .logGroupCount(profile.logGroups());
        new OrdinaryTamberlo()
                .services(Map.of())
                .forEach(service -> spec.service(service.name(), profile.shardsPerService()));
        return spec;
    }

    /** Starts the cluster of {@code spec} in {@code directory}, runs on it, and stops it whatever happens. */
    public OrdinaryResult runLocally(ClusterSpec spec, Path directory) throws InterruptedException {
        try (var cluster = ManagedCluster.start(directory, spec)) {
            return runOn(cluster.getClusterFile(), cluster);
        }
    }

    /** The profile's faults need {@code managedCluster}. */
    OrdinaryResult runOn(ClusterFile cluster, @Nullable ManagedCluster managedCluster) throws InterruptedException {
        var isLive = new AtomicBoolean(true);
        try (var services = new ServiceClient(cluster);
                var admin = new AdminClient(cluster);
                var monitor = new ClusterMonitor(cluster, admin)) {
            var clients = new OrdinaryClients(profile, services, records);
            runSessions(LongStream.range(0, profile.sellers()), clients::openShop);
            progress.accept("Placing %,d orders, among which %s forges %,d requests"
                    .formatted(profile.historyOrders(), Workload.ATTACKER, profile.forgedRequests()));
            runSessions(LongStream.range(0, profile.historyOrders()), clients::runSession);

            progress.accept("Undoing them at %,d orders/s".formatted(profile.ordersPerSecond()));
            CompletableFuture<?> load =
                    CompletableFuture.runAsync(() -> runLiveLoad(clients, isLive), Thread::startVirtualThread);
            Thread.sleep(Duration.ofSeconds(profile.marginSeconds()));
            CompletableFuture<?> faults =
                    FaultInjector.start(profile.faults(), profile.seed(), managedCluster, admin, progress);
            long earlierOrderCount = records.orders.size();
            Duration timeout = Duration.ofSeconds(profile.repairTimeoutSeconds());
            // The counter is pinned and the payments have reconcilers, so the repair must need no confirmation.
            RepairRun repair = RepairRun.run(
                    admin,
                    profile.createRepairRequest(Workload.ATTACKER),
                    List.of(ApplyOption.RELEASE_HELD),
                    timeout,
                    progress);
            long liveOrderCount = records.orders.size() - earlierOrderCount;
            faults.join();
            Thread.sleep(Duration.ofSeconds(profile.marginSeconds()));
            isLive.set(false);
            load.join();

            RetryPolicy retries = RetryPolicy.createDefault(progress);
            retries.run("running the last payout", _ -> {
                monitor.waitUntilIdle();
                releaseHeldEffects(admin, repair.status().getId());
                clients.runPayouts("last-night");
                monitor.waitUntilIdle();
                return true;
            });
            progress.accept("Comparing all records with those of the clients and of the effect sink");
            var audit = new OrdinaryAudit(
                    records,
                    StoredRecords.read(services, records, retries),
                    new OrdinaryAudit.Effects(
                            sink.listPayloads(Buyers.CHARGE),
                            sink.listPayloads(Accounts.TRANSFER),
                            sink.listPayloads(Buyers.CONFIRMATION)));
            return new OrdinaryResult(
                    audit.violations.isEmpty(),
                    audit.violations,
                    audit.errorCounts,
                    records.orders.size(),
                    liveOrderCount,
                    repair.status().getMarkedRequests(),
                    retries.run("reading the summary", _ -> repair.readHonestRequests(admin)),
                    retries.run(
                            "reading the effects",
                            _ -> countEffects(admin, repair.status().getId())),
                    repair.interval().getSeconds(),
                    repair.getLongestHoldMillis(),
                    profile);
        } finally {
            isLive.set(false);
        }
    }

    @Override
    public void close() {
        sink.close();
    }

    /** The new run of a command that the cutover has aborted can add held effects after the apply. */
    private static void releaseHeldEffects(AdminClient admin, String repairId) throws InterruptedException {
        admin.getWorklistSummary(repairId);
        admin.post(
                AdminClient.getRepairPath(repairId) + "/worklist/releases",
                Map.of("all", true, "note", "Released by the benchmark"));
    }

    private static Map<String, Map<String, Long>> countEffects(AdminClient admin, String repairId)
            throws InterruptedException {
        return admin.getList(AdminClient.getRepairPath(repairId) + "/effects").stream()
                .collect(Collectors.groupingBy(
                        row -> row.required("type").stringValue(),
                        TreeMap::new,
                        Collectors.groupingBy(
                                row -> row.required("status").stringValue(), TreeMap::new, Collectors.counting())));
    }

    private void runLiveLoad(OrdinaryClients clients, AtomicBoolean isLive) {
        long startNanos = System.nanoTime();
        long intervalNanos = TimeUnit.SECONDS.toNanos(1) / profile.ordersPerSecond();
        runSessions(LongStream.iterate(0, _ -> isLive.get(), index -> index + 1), index -> {
            TimeUnit.NANOSECONDS.sleep(startNanos + index * intervalNanos - System.nanoTime());
            clients.runSession(profile.historyOrders() + index);
        });
    }

    /** Runs at most {@code concurrency} sessions at once, and starts none after one has failed. */
    private void runSessions(LongStream indexes, Session session) {
        var permits = new Semaphore(profile.concurrency());
        var failure = new AtomicReference<@Nullable Exception>();
        indexes.takeWhile(_ -> failure.get() == null).forEach(index -> {
            permits.acquireUninterruptibly();
            Thread.startVirtualThread(() -> {
                try {
                    session.run(index);
                } catch (InterruptedException | RuntimeException e) {
                    failure.compareAndSet(null, e);
                } finally {
                    permits.release();
                }
            });
        });
        permits.acquireUninterruptibly(profile.concurrency());
        if (failure.get() != null) {
            throw new BenchmarkException("a client has failed: " + failure.get(), failure.get());
        }
    }
}
