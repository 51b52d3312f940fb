package dev.untaint.simulator;

import dev.untaint.model.step.Limits;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.LogNode;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.environment.SimulatedSpillFile;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.fault.FaultInjector;
import dev.untaint.simulator.fault.LeaderChanges;
import dev.untaint.simulator.fault.LogRollback;
import dev.untaint.simulator.fault.MilestoneDetector;
import dev.untaint.simulator.invariant.Violation;
import dev.untaint.simulator.workload.CauseWorkload;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.DrainWorkload;
import dev.untaint.simulator.workload.GrowthWorkload;
import dev.untaint.simulator.workload.JoinWorkload;
import dev.untaint.simulator.workload.RandomWorkload;
import dev.untaint.simulator.workload.RetirementWorkload;
import dev.untaint.simulator.workload.ServiceKey;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives a cluster, a workload and faults from a seed, runs them, heals, and checks every promise. */
public final class RandomRun {
    /** The promise of a violation that is an exception in a state machine. */
    public static final String NO_EXCEPTION = "no exception";

    static final String SPILLED_EXTENT = "spilled extent";

    private static final String RETIREMENT = "retirement";
    private static final long MAX_RETIREMENT_MILLIS = 120_000;
    private static final double HEAVY_PROBABILITY = 0.02;
    private static final double MAX_CLOCK_DRIFT = 0.05;
    private static final int MAX_MILESTONE_BURSTS = 40;
    private static final long MAX_FAULTY_MILLIS = 40_000;
    private static final double LOG_ROLLBACK_PROBABILITY = 0.1;
    private static final double HEAP_SHORTAGE_PROBABILITY = 0.2;

    /** A step can write one of the workload's large values, but not replace one with another. */
    private static final int SMALL_STEP_BYTES = 60_000;

    private final long seed;
    private final EventQueue events;
    private final Scale scale;
    private final boolean hasReplays;
    private final Simulation simulation;
    private final Map<String, Long> spillCounts = new TreeMap<>();
    private @Nullable LeaderChanges leaderChanges;
    private int burstCount;
    private boolean isHealed;
    private boolean isRepairedBeforeHealing;

    /** The size of the cluster. */
    public enum Scale {
        /** 1 to 3 log groups and up to 6 shards. */
        SMALL,
        /** As {@link #SMALL} at first. Then log groups and shards are added, and streams move. */
        GROWING,
        /** As {@link #GROWING}. Also, processes join, and a service is retired and reinstated. */
        MEMBERSHIP,
        /** 1 to 3 log groups and 2 services of 6 shards, in 3 zones that crash or are cut off as a whole. */
        ZONES,
        /** 30 log groups and 1,800 shards, of which some are always slow or down until the faults are healed. */
        LARGE
    }

    /** {@code transcript} receives one line per message, fault and response, or is null. */
    public RandomRun(long seed, Scale scale, @Nullable Consumer<String> transcript) {
        this(seed, scale, false, transcript);
    }

    /** With {@code hasReplays}, repairs are of all kinds, and what programs do depends on what they read. */
    public RandomRun(long seed, Scale scale, boolean hasReplays, @Nullable Consumer<String> transcript) {
        this.hasReplays = hasReplays;
        this.seed = seed;
        this.scale = scale;
        events = new EventQueue(seed, transcript);
        ClusterOptions options = drawOptions();
        events.log(options::toString);
        simulation = new Simulation(events, options);
        var heapRandom = new SplittableRandom(~seed);
        if (heapRandom.nextDouble() < HEAP_SHORTAGE_PROBABILITY) {
            simulation.getHeapShortage().start(heapRandom.nextLong(), heapRandom.nextDouble(0.002, 0.02));
        }
    }

    /** Gives a test the chance to plant a bug in the environment before {@link #run}. */
    public Simulation getSimulation() {
        return simulation;
    }

    /** Has consumers answer effects with commands that name their cause. It must precede {@link #run}. */
    public RandomRun addConsequences() {
        var consumers = new CauseWorkload(simulation.getCluster(), simulation.getClients(), hasReplays);
        simulation.getSink().setCauseListener(consumers::onAttempt);
        simulation.getCluster().getDurableState().addListener(consumers::onDurable);
        return this;
    }

    /** Adds elections while replay engines work. It must precede {@link #run}. */
    public RandomRun addLeaderChanges() {
        leaderChanges = new LeaderChanges(simulation.getCluster(), seed);
        simulation.getCluster().getNetwork().addFilter(leaderChanges);
        return this;
    }

    /** Makes tracers and replay engines keep their pages in spill files. It must precede {@link #run}. */
    public RandomRun addSpilling() {
        Cluster cluster = simulation.getCluster();
        cluster.setSpillFiles(() -> new SimulatedSpillFile(() -> spillCounts.merge(SPILLED_EXTENT, 1L, Long::sum)));
        cluster.occupyTracerMemory();
        for (LogNode node : cluster.getLogNodes()) {
            node.getProcess().crash();
            node.restart(SimulatedStore.Recovery.INTACT);
        }
        return this;
    }

    public RunResult run() {
        List<Violation> violations;
        try {
            violations = new ArrayList<>(runWithFaults());
            violations.addAll(simulation.finish());
        } catch (RuntimeException | AssertionError error) {
            StringWriter stackTrace = new StringWriter();
            error.printStackTrace(new PrintWriter(stackTrace));
            violations = List.of(new Violation(NO_EXCEPTION, stackTrace.toString()));
        }
        Map<String, Long> coverage = new TreeMap<>(simulation.getCoverage());
        coverage.putAll(spillCounts);
        if (leaderChanges != null) {
            coverage.putAll(leaderChanges.getCounts());
        }
        return new RunResult(
                seed,
                violations,
                events.getMillis(),
                simulation.getCluster().getDurableState().getEpoch(),
                isRepairedBeforeHealing,
                simulation.getClients().getRequests().stream()
                        .filter(ClientRequest::isAcknowledged)
                        .count(),
                simulation.getCluster().getDurableState().getTopology().getChanges(),
                simulation.getCluster().getDurableState().getMoves(),
                coverage);
    }

    private ClusterOptions drawOptions() {
        RandomGenerator random = events.getRandom();
        ShardOptions defaults = ShardOptions.DEFAULTS;
        ShardOptions shardOptions = new ShardOptions(
                drawLimits(),
                true,
                events.drawElement(List.of(0L, 1_000L, defaults.cacheBytes())),
                events.drawElement(List.of(1_500L, defaults.timeoutMillis())),
                events.drawElement(List.of(0L, 400L, defaults.feedMemoryBytes())));
        double drift = events.drawBoolean(0.5) ? MAX_CLOCK_DRIFT : 0;
        if (scale == Scale.LARGE) {
            return new ClusterOptions(30, 72, 25, ClusterOptions.LONG_RETENTION_MILLIS, drift, shardOptions);
        }
        if (scale == Scale.ZONES) {
            return new ClusterOptions(
                    random.nextInt(1, 4), 2, 6, ClusterOptions.LONG_RETENTION_MILLIS, drift, shardOptions, true);
        }
        long retentionMillis =
                events.drawBoolean(0.25) ? random.nextLong(1_000, 5_000) : ClusterOptions.LONG_RETENTION_MILLIS;
        return new ClusterOptions(
                random.nextInt(1, 4), random.nextInt(1, 4), random.nextInt(1, 3), retentionMillis, drift, shardOptions);
    }

    /** A replay does not enforce the limits that depend on state, so its result would not be unique. */
    private Limits drawLimits() {
        Limits limits = Limits.DEFAULTS;
        return hasReplays
                ? limits
                : limits.withStateLimits(
                        events.drawBoolean(0.2) ? events.getRandom().nextInt(1, 4) : limits.maxFieldsPerKey(),
                        limits.maxValueBytes(),
                        limits.maxScanBytes(),
                        events.drawBoolean(0.5) ? SMALL_STEP_BYTES : limits.maxStepBytes());
    }

    private List<ServiceKey> createKeys() {
        ClusterOptions options = simulation.getCluster().getOptions();
        int keyCount = scale == Scale.LARGE ? 3_000 : events.getRandom().nextInt(2, 16);
        return IntStream.range(0, keyCount)
                .mapToObj(key -> new ServiceKey(ClusterOptions.getServiceName(key % options.serviceCount()), "k" + key))
                .toList();
    }

    /** Returns the violations that {@link Simulation#finish} does not check. */
    private List<Violation> runWithFaults() {
        RandomGenerator random = events.getRandom();
        Cluster cluster = simulation.getCluster();
        List<ServiceKey> keys = createKeys();
        var workload = new RandomWorkload(
                cluster,
                simulation.getClients(),
                simulation.getAdministrator(),
                simulation.getResponder(),
                keys,
                hasReplays ? simulation.getDeployment() : null);
        long durationMicros = events.drawMicros(1_500, 10_000);
        int requestCount = scale == Scale.LARGE
                ? 5_000
                : events.drawBoolean(HEAVY_PROBABILITY)
                        ? random.nextInt(300, hasReplays ? 600 : 1_500)
                        : random.nextInt(20, 120);

        workload.start(durationMicros, requestCount);
        DrainWorkload.start(cluster, simulation.getAdministrator(), durationMicros);
        GrowthWorkload growth = new GrowthWorkload(cluster, simulation.getAdministrator());
        if (scale == Scale.GROWING || scale == Scale.MEMBERSHIP) {
            growth.start(durationMicros);
        }
        RetirementWorkload retirement = null;
        if (scale == Scale.MEMBERSHIP) {
            JoinWorkload.start(cluster, simulation.getAdministrator(), durationMicros);
            retirement = new RetirementWorkload(
                    cluster, simulation.getAdministrator(), simulation.getClients(), events.drawElement(keys));
            retirement.start(durationMicros);
        }

        FaultInjector faults =
                new FaultInjector(cluster, simulation.getSink(), random.nextInt(12), workload::probeShard);
        for (int fault = random.nextInt(5); fault > 0; fault--) {
            faults.scheduleFault(random.nextLong(durationMicros));
        }
        if (scale == Scale.LARGE) {
            faults.degradeFleet();
        }
        LogRollback rollback = scale == Scale.SMALL && events.drawBoolean(LOG_ROLLBACK_PROBABILITY)
                ? new LogRollback(cluster, durationMicros)
                : null;
        double milestoneFaultProbability = random.nextDouble(0.4);
        cluster.getNetwork().addFilter(new MilestoneDetector(envelope -> {
            // A containment keeps starting runs, and a request during the final reads would invalidate them.
            if ((!isHealed || simulation.hasUnfinishedRepair()) && burstCount++ < MAX_MILESTONE_BURSTS) {
                workload.submitBurst();
            }
            if (events.drawBoolean(milestoneFaultProbability)) {
                faults.scheduleFaultAfter(envelope);
            }
        }));
        while (!workload.isFinished() || (simulation.hasUnfinishedRepair() && events.getMillis() < MAX_FAULTY_MILLIS)) {
            events.runFor(100);
        }
        isRepairedBeforeHealing = !simulation.hasUnfinishedRepair();
        growth.stop();
        faults.healAll();
        if (leaderChanges != null) {
            leaderChanges.stop();
        }
        simulation.getHeapShortage().stop();
        isHealed = true;
        if (rollback != null) {
            rollback.injectFault(workload::submitBurst);
        }
        return retirement == null ? List.of() : finishRetirement(retirement);
    }

    private List<Violation> finishRetirement(RetirementWorkload retirement) {
        if (!events.runUntil(retirement::isFinished, MAX_RETIREMENT_MILLIS)) {
            return List.of(new Violation(RETIREMENT, "the service was not retired and reinstated"));
        }
        return retirement.getAcceptedProbes().stream()
                .map(request -> new Violation(RETIREMENT, "a retired service acknowledged " + request))
                .toList();
    }
}
