package dev.untaint.benchmarks;

import dev.untaint.benchmarks.BenchmarkResult.RepairResult;
import dev.untaint.benchmarks.breakdown.BreakdownRecorder;
import dev.untaint.benchmarks.breakdown.LocalMachine;
import dev.untaint.benchmarks.generation.NodeDataGenerator;
import dev.untaint.benchmarks.host.LocalLogHost;
import dev.untaint.benchmarks.host.LogHost;
import dev.untaint.benchmarks.layout.BalancedLayout;
import dev.untaint.benchmarks.load.LoadGenerator;
import dev.untaint.benchmarks.load.LoadRun;
import dev.untaint.benchmarks.load.LoadSource;
import dev.untaint.benchmarks.load.RemoteGenerators;
import dev.untaint.benchmarks.load.Sample;
import dev.untaint.benchmarks.load.SampleLog;
import dev.untaint.benchmarks.load.Slice;
import dev.untaint.benchmarks.metrics.BaselineMetrics;
import dev.untaint.benchmarks.metrics.Interval;
import dev.untaint.benchmarks.metrics.RepairImpact;
import dev.untaint.benchmarks.metrics.TimeSeries;
import dev.untaint.benchmarks.metrics.TrafficShape;
import dev.untaint.benchmarks.metrics.Usage;
import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.verification.Closure;
import dev.untaint.benchmarks.verification.KeyReader;
import dev.untaint.benchmarks.verification.LedgerCheck;
import dev.untaint.benchmarks.verification.RepairFindings;
import dev.untaint.benchmarks.verification.RepairVerifier;
import dev.untaint.benchmarks.verification.RetryPolicy;
import dev.untaint.benchmarks.workload.Phase;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.ServiceClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.examples.tamberlo.Tamberlo;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.model.id.NodeIds;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One run against a new, running Tamberlo cluster: it loads the history, measures the live mix, repairs the attack
 * under load, and verifies the result. Without tracking it runs no repair. Owned by one thread.
 */
public final class Benchmark implements AutoCloseable {
    private static final String UNVERIFIED = "the verification has not finished";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
    private static final Duration USAGE_INTERVAL = Duration.ofSeconds(3);

    /** Loading pauses while more child requests and effects than this are pending per request in flight. */
    private static final int MAX_BACKLOG_FACTOR = 20;

    /** A shop is about a hundred calls, so the set-up keeps fewer requests in flight than the history. */
    private static final int SETUP_CONCURRENCY_DIVISOR = 10;

    private final Profile profile;
    private final Workload workload;
    private final ClusterFile cluster;
    private final @Nullable ManagedCluster managedCluster;

    /** Present exactly if the history is generated. */
    private final @Nullable LogHost logHosts;

    private final RunListener listener;
    private final Consumer<String> progress;
    private final AdminClient admin;
    private final ServiceClient services;
    private final RetryPolicy retries;
    private final KeyReader keyReader;
    private final ClusterMonitor monitor;
    private final LoadSource generator;
    private final Map<Phase, SampleLog> samples = new EnumMap<>(Phase.class);
    private final List<String> violations = new ArrayList<>();

    private Benchmark(
            Profile profile,
            Workload workload,
            ClusterFile cluster,
            @Nullable ManagedCluster managedCluster,
            @Nullable LogHost logHosts,
            List<URI> generatorUrls,
            RunListener listener) {
        this.profile = profile;
        this.workload = workload;
        this.cluster = cluster;
        this.managedCluster = managedCluster;
        this.logHosts = logHosts;
        this.listener = listener;
        progress = listener::printProgress;
        FaultInjector.requireSurvivableZone(profile.faults(), cluster);
        admin = new AdminClient(cluster);
        services = new ServiceClient(cluster);
        retries = RetryPolicy.createDefault(progress);
        keyReader = new KeyReader(services, retries);
        monitor = new ClusterMonitor(cluster, admin);
        generator = generatorUrls.isEmpty()
                ? LoadGenerator.create(workload, Slice.ALL, profile.traffic().generatorThreads(), cluster)
                : new RemoteGenerators(profile, generatorUrls, cluster.readAdminToken());
    }

    /** Starts the cluster of {@code spec} in {@code directory}, runs on it, and stops it whatever happens. */
    public static BenchmarkResult runLocally(Profile profile, ClusterSpec spec, Path directory, RunListener listener)
            throws IOException, InterruptedException {
        Consumer<String> progress = listener::printProgress;
        var workload = new Workload(profile);
        try (var managed = ManagedCluster.create(
                directory,
                spec,
                file -> profile.cluster().zoned() ? BalancedLayout.create(profile, spec, file, progress) : file)) {
            LogHost logHosts = null;
            if (profile.history().generated()) {
                progress.accept("Generating a history of %,d commands"
                        .formatted(
                                profile.history().commands() + profile.history().laterCommands()));
                NodeDataGenerator.writeEndTime(managed.getClusterFile());
                NodeDataGenerator.generate(profile, managed.getClusterFile(), _ -> true, progress);
                logHosts = new LocalLogHost(managed.getClusterFile(), managed.getLocalCluster()::findProcess, progress);
            }
            progress.accept("Starting %d services on %d shards, and %d log nodes"
                    .formatted(
                            spec.shardCounts().size(),
                            spec.shardCounts().values().stream()
                                    .mapToInt(count -> count)
                                    .sum(),
                            spec.logGroupCount() * NodeIds.REPLICA_COUNT));
            managed.startStoppedNodes();
            try (var benchmark = new Benchmark(
                    profile, workload, managed.getClusterFile(), managed, logHosts, List.of(), listener)) {
                return benchmark.run();
            }
        }
    }

    /**
     * Runs on a cluster that is already running, and leaves it running. The profile's cluster is ignored, and its
     * faults are left to {@link FaultInjector#runOnHost}. Without {@code generatorUrls}, this process sends the load.
     *
     * @param logHosts needed for a generated history, which the nodes must already have
     */
    public static BenchmarkResult runOn(
            Profile profile,
            ClusterFile cluster,
            List<URI> generatorUrls,
            @Nullable LogHost logHosts,
            RunListener listener)
            throws InterruptedException {
        if (!cluster.application().equals(Tamberlo.NAME)) {
            throw new BenchmarkException("the cluster runs " + cluster.application() + ", expected " + Tamberlo.NAME);
        }
        try (var benchmark =
                new Benchmark(profile, new Workload(profile), cluster, null, logHosts, generatorUrls, listener)) {
            return benchmark.run();
        }
    }

    @Override
    public void close() {
        generator.close();
        monitor.close();
        services.close();
        admin.close();
    }

    private BenchmarkResult run() throws InterruptedException {
        if (!admin.listRepairs().isEmpty()) {
            throw new BenchmarkException("the cluster has earlier repairs; the benchmark needs a new cluster");
        }
        double historyLoadSeconds =
                profile.history().generated() ? 0 : loadHistory().getSeconds();
        monitor.waitUntilIdle();
        BaselineMetrics baseline = measureBaseline();
        RepairResult repair = cluster.settings().trackingEnabled()
                ? measureRepair(unverified -> listener.saveUnverifiedResult(
                        createResult(List.of(UNVERIFIED), unverified, baseline, historyLoadSeconds)))
                : null;
        addViolations(
                "ledger",
                LedgerCheck.check(
                        keyReader, workload.getSellerIds(), profile.faults().killsAnyNode()));
        return createResult(violations, repair, baseline, historyLoadSeconds);
    }

    private BenchmarkResult createResult(
            List<String> found, @Nullable RepairResult repair, BaselineMetrics baseline, double historyLoadSeconds) {
        var responses = new LinkedHashMap<String, Map<Integer, Long>>();
        samples.forEach((phase, log) -> responses.put(phase.name().toLowerCase(Locale.ROOT), countResponses(log)));
        TrafficShape shape = TrafficShape.compute(Objects.requireNonNull(samples.get(Phase.BASELINE)));
        return new BenchmarkResult(
                found.isEmpty(), found, repair, baseline, shape, historyLoadSeconds, responses, profile);
    }

    private void addViolations(String check, List<String> found) {
        progress.accept("Verdict of the " + check + ": " + (found.isEmpty() ? "no violation" : found));
        violations.addAll(found);
    }

    private Interval loadHistory() throws InterruptedException {
        progress.accept("Opening %,d shops".formatted(profile.population().sellers()));
        loadPhase(Phase.SETUP, Math.ceilDiv(profile.history().concurrency(), SETUP_CONCURRENCY_DIVISOR));
        progress.accept("Loading a history of %,d commands, of which %s forges %,d"
                .formatted(
                        profile.history().commands(),
                        Workload.ATTACKER,
                        profile.attack().getForgedCount()));
        return loadPhase(Phase.HISTORY, profile.history().concurrency());
    }

    /** Sends a bounded phase as fast as the cluster takes it, and fails unless nearly all of it was acknowledged. */
    private Interval loadPhase(Phase phase, int concurrency) throws InterruptedException {
        long startNanos = System.nanoTime();
        var throttle = new BacklogThrottle((long) MAX_BACKLOG_FACTOR * concurrency, startNanos);
        long reportNanos = startNanos;
        long requestCount = workload.countRequests(phase);
        LoadRun load = generator.startClosedLoop(phase, concurrency, () -> throttle.isPaused(System.nanoTime()));
        for (LoadRun.Progress state = load.getProgress(); !state.finished(); state = load.getProgress()) {
            Thread.sleep(POLL_INTERVAL);
            long backlog = monitor.readBacklog();
            throttle.recordBacklog(backlog, System.nanoTime());
            var elapsed = new Interval(startNanos, System.nanoTime());
            if (elapsed.endNanos() - reportNanos > PROGRESS_INTERVAL.toNanos()) {
                reportNanos = elapsed.endNanos();
                long count = state.completedCount();
                progress.accept("  %d%% loaded, %,.0f requests/s, %,d child requests and effects pending"
                        .formatted(100 * count / requestCount, count / elapsed.getSeconds(), backlog));
            }
        }
        var interval = new Interval(startNanos, System.nanoTime());
        SampleLog log = stopLoad(phase, load);
        long failedCount = log.stream().filter(sample -> !sample.isSuccessful()).count();
        if (failedCount > (phase == Phase.SETUP ? 0 : requestCount / 100)) {
            throw new BenchmarkException("%d of the %d requests of phase %s failed; responses by status: %s"
                    .formatted(failedCount, requestCount, phase, countResponses(log)));
        }
        return interval;
    }

    private BaselineMetrics measureBaseline() throws InterruptedException {
        long startBytes = monitor.sealHistory();
        Usage startUsage = readMeasuredUsage();
        progress.accept("Offering %,d requests/s of live traffic"
                .formatted(profile.traffic().requestsPerSecond()));
        LoadRun load = startLiveLoad(Phase.BASELINE);
        warmUp(load);
        Usage windowStartUsage = readMeasuredUsage();
        long windowStartNanos = System.nanoTime();
        Thread.sleep(Duration.ofSeconds(profile.timing().baselineSeconds()));
        var window = new Interval(windowStartNanos, System.nanoTime());
        Usage windowUsage = readMeasuredUsage().minus(windowStartUsage);
        SampleLog log = stopLoad(Phase.BASELINE, load);
        monitor.waitUntilIdle();
        long callCount = readMeasuredUsage().minus(startUsage).calls();
        var metrics = BaselineMetrics.compute(log, window, windowUsage, callCount, monitor.sealHistory() - startBytes);
        progress.accept(
                "  %,.0f requests/s, query p99 %.1f ms, command p99 %.1f ms; per call %.0f us of CPU, %.0f B of log"
                        .formatted(
                                metrics.achievedRate(),
                                metrics.queryP99Millis(),
                                metrics.commandP99Millis(),
                                metrics.cpuMicrosPerCall(),
                                metrics.logBytesPerCall()));
        return metrics;
    }

    /** A stale counter would falsify the baseline's costs, so it is a violation. */
    private Usage readMeasuredUsage() {
        return monitor.readUsage(warning -> addViolations("counters", List.of(warning.strip())));
    }

    /** Reads the usage throughout, so that this path is warm before the window too. */
    private void warmUp(LoadRun load) throws InterruptedException {
        long endNanos = System.nanoTime()
                + Duration.ofSeconds(profile.timing().warmupSeconds()).toNanos();
        Usage usage = monitor.readUsage(progress);
        long responseCount = 0;
        for (long nowNanos = System.nanoTime(); nowNanos < endNanos; nowNanos = System.nanoTime()) {
            Thread.sleep(Duration.ofNanos(Math.min(USAGE_INTERVAL.toNanos(), endNanos - nowNanos)));
            Usage added = monitor.readUsage(progress).minus(usage);
            long addedCount = load.getProgress().completedCount() - responseCount;
            usage = usage.plus(added);
            responseCount += addedCount;
            if (profile.timing().rampSeconds() > 0) {
                double seconds = new Interval(nowNanos, System.nanoTime()).getSeconds();
                progress.accept("  warming up: %,.0f responses/s, %,.0f calls/s, %.0f service and %.0f log cores"
                        .formatted(
                                addedCount / seconds,
                                added.calls() / seconds,
                                added.serviceCpuNanos() / 1e9 / seconds,
                                added.logCpuNanos() / 1e9 / seconds));
            }
        }
    }

    private RepairResult measureRepair(Consumer<RepairResult> saveUnverified) throws InterruptedException {
        Profile.Timing timing = profile.timing();
        ColdCostMeter meter = logHosts == null ? null : new ColdCostMeter(logHosts, cluster, progress);
        BreakdownRecorder recorder = listener.createRecorder(
                cluster,
                managedCluster == null
                        ? null
                        : new LocalMachine(cluster, managedCluster.getLocalCluster()::findProcess));
        if (recorder != null) {
            recorder.measureHardware();
        }
        LoadRun load = startLiveLoad(Phase.REPAIR);
        Thread.sleep(workload.getRampDuration(Phase.REPAIR));
        RepairRequest request = profile.repair().createRequest(Workload.ATTACKER);
        BenchmarkResult.Review review = null;
        if (timing.summaryTimeoutSeconds() > 0) {
            runLeadIn(meter, false);
            progress.accept("Planning the repair, and waiting for its summary");
            review = PlanReview.run(admin, request, timing, progress);
        }
        if (recorder != null) {
            recorder.startSampling(admin);
        }
        long startNanos = runLeadIn(meter, true);
        progress.accept("Undoing everything that " + Workload.ATTACKER + " did, under live traffic, at "
                + Instant.now().truncatedTo(ChronoUnit.MILLIS));
        CompletableFuture<?> faults =
                FaultInjector.start(profile.faults(), profile.seed(), managedCluster, admin, progress);
        RepairRun repair = runRepair(request, recorder);
        progress.accept("Not verified yet: " + repair.describeTimings());
        // A process that is killed loses its counters.
        BenchmarkResult.ColdCost cost = meter == null || profile.faults().killsAnyNode()
                ? null
                : meter.finish(
                        repair.status().getTaintedRequests() + repair.status().getRerunRequests());
        if (cost != null) {
            progress.accept("Not verified yet: " + cost);
        }
        if (recorder != null) {
            recorder.finish(
                    repair.interval().startNanos(),
                    repair.interval().endNanos(),
                    repair.sweptInterval().endNanos());
        }
        faults.join();
        Thread.sleep(Duration.ofSeconds(timing.cooldownSeconds()));
        var span = new Interval(startNanos, System.nanoTime());
        SampleLog log = stopLoad(Phase.REPAIR, load);
        String lostZone = profile.faults().killZone();
        if (profile.faults().killsZone() && retries.run("reading the zones", _ -> monitor.isZoneUp(lostZone))) {
            addViolations("faults", List.of("faults.kill_zone is " + lostZone + ", but it is up after the repair"));
        }
        Set<String> leaderNames = retries.run("waiting for an idle cluster", _ -> {
            monitor.waitUntilIdle();
            return readLeaderNames();
        });
        try (var verifier = new RepairVerifier(cluster, leaderNames, keyReader, retries)) {
            RepairStatus status = repair.status();
            Closure closure = verifier.readClosure(status.getId());
            RepairImpact impact = RepairImpact.compute(log, repair.sweptInterval(), closure::contains);
            progress.accept("Not verified yet: untainted_throughput_ratio %.4f, worst_window_ratio %.4f"
                    .formatted(impact.untaintedThroughputRatio(), impact.worstWindowRatio()));
            var result = new RepairResult(
                    status.getMarkedRequests(),
                    status.getTaintedRequests(),
                    status.getChangedFields(),
                    null,
                    repair.getPlanSeconds(),
                    repair.interval().getSeconds(),
                    repair.sweptInterval().getSeconds(),
                    repair.getLongestHoldMillis(),
                    cost,
                    review,
                    impact,
                    null,
                    repair.states(),
                    TimeSeries.compute(log, span, repair.interval().startNanos()));
            saveUnverified.accept(result);
            BenchmarkResult.HonestRequests honest =
                    retries.run("reading the summary", _ -> repair.readHonestRequests(admin));
            progress.accept("Not verified yet: " + honest);
            if (status.isReplay() && honest.removed() > 0) {
                progress.accept(
                        "Stopped requests: " + retries.run("reading the summary", _ -> repair.readStopReasons(admin)));
            }
            return result.complete(honest, verifyRepair(verifier, status, closure));
        }
    }

    /** A repair that fails has a breakdown too, which shows what it waited for. */
    private RepairRun runRepair(RepairRequest request, @Nullable BreakdownRecorder recorder)
            throws InterruptedException {
        long submittedNanos = System.nanoTime();
        Duration timeout = Duration.ofSeconds(profile.timing().repairTimeoutSeconds());
        try {
            return RepairRun.run(admin, request, profile.repair().listConfirmations(), timeout, progress);
        } catch (RuntimeException e) {
            if (recorder != null) {
                recorder.finish(submittedNanos, null, System.nanoTime());
            }
            throw e;
        }
    }

    /** Returns the time at which the lead-in started, which is after any eviction. */
    private long runLeadIn(@Nullable ColdCostMeter meter, boolean isScheduled) throws InterruptedException {
        Duration duration = Duration.ofSeconds(profile.timing().leadInSeconds());
        if (meter != null) {
            progress.accept("Evicting the history from the page cache");
            meter.evictFiles();
        }
        Instant endTime = (isScheduled ? listener.awaitSubmitTime() : Optional.<Instant>empty())
                .orElseGet(() -> Instant.now().plus(duration));
        if (meter == null) {
            Thread.sleep(Duration.between(Instant.now(), endTime));
        } else {
            meter.measureBaseline(endTime);
            List<String> omittedNodes = meter.listOmittedNodes();
            if (!omittedNodes.isEmpty()) {
                addViolations("eviction", List.of("the history may not be cold: no response for " + omittedNodes));
            }
        }
        return System.nanoTime() - duration.toNanos();
    }

    private Set<String> readLeaderNames() throws InterruptedException {
        return admin.getClusterStatus()
                .required("log_leaders")
                .valueStream()
                .map(JsonNode::stringValue)
                .collect(Collectors.toSet());
    }

    private RepairFindings verifyRepair(RepairVerifier verifier, RepairStatus status, Closure closure)
            throws InterruptedException {
        RepairVerifier.Outcome outcome = verifier.verify(status, closure, samples.values(), profile, logHosts);
        addViolations("oracle", outcome.violations());
        return outcome.findings();
    }

    private LoadRun startLiveLoad(Phase phase) {
        return generator.startOpenLoop(phase, profile.traffic().requestsPerSecond(), profile.seed());
    }

    private SampleLog stopLoad(Phase phase, LoadRun load) {
        SampleLog log = load.stop();
        samples.put(phase, log);
        return log;
    }

    private static Map<Integer, Long> countResponses(SampleLog log) {
        return log.stream().collect(Collectors.groupingBy(Sample::status, TreeMap::new, Collectors.counting()));
    }
}
