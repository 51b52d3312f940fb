package dev.untaint.control.coordinator;

import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.ReplayLag;
import dev.untaint.model.repair.ReplayProgress;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.replay.PassDecision;
import dev.untaint.model.replay.RecoveryState;
import dev.untaint.model.step.CodeStop;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.RunPhase;
import dev.untaint.protocol.message.ControlMessage.RunReport;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinator's side of one run. It is not durable: an attempt without a commit record is aborted.
 *
 * <pre>
 * TRACE -> STAGE -> FENCE -> PREPARE -> (commit record)
 *            ^--------+---------+       (timeout)
 * </pre>
 *
 * <p>A replay's attempt starts with a DRAIN before its FENCE.
 */
final class RunControl {
    private static final Logger LOG = LoggerFactory.getLogger(RunControl.class);
    private static final long PLAN_REFRESH_MILLIS = 2_000;

    /** The fenced round takes about as long as the round before it. */
    private static final long SHORT_ROUND_MILLIS = 50;

    /** Rounds that have stopped getting a quarter shorter are accepted up to this length. */
    private static final long ACCEPTABLE_ROUND_MILLIS = 250;

    /**
     * Rounds never get short while shards keep failing, since each waits for a lease. Once the rounds after the first
     * have taken this long, the fence waits for such shards instead.
     */
    private static final long MAX_CONVERGENCE_MILLIS = 8_000;

    private static final long FIRST_ATTEMPT_TIMEOUT_MILLIS = 500;

    /** Longer than a group takes to close an unresponsive shard and to await its lease, so a repair cannot starve. */
    private static final long MAX_ATTEMPT_TIMEOUT_MILLIS = 16_000;

    /**
     * A node that sends nothing for this long has probably failed. Its lease or election is then awaited outside the
     * fence. Each such abort raises the timeout by a quarter, so that slow nodes cannot starve the repair.
     */
    private static final long FIRST_RESPONSE_TIMEOUT_MILLIS = 200;

    /** A drain ends after this part of the attempt's timeout, since a request can run for any time. */
    private static final double DRAIN_TIMEOUT_FRACTION = 0.4;

    private static final long MAX_DRAIN_MILLIS = 1_000;

    /** How often an attempt is given up for one with a longer drain, rather than abort a request. */
    private static final int MAX_DRAIN_RETRIES = 2;

    private final LongSupplier clusterMillis;
    private final @Nullable ReplayControl replay;
    private final Stamp id;

    private final GroupReports groups;
    private final long startMillis;
    private ControlMessage.RunSetup setup;
    private EngineMembership engines;
    private DeploymentCheck.Result deployment = DeploymentCheck.Result.NO_WAITS;

    /** The round has waited for a deployment, so that its length says nothing about the traffic. */
    private boolean hasAwaitedDeployment;

    /** Likewise for the recovery of an engine, or for a new coordinator. */
    private boolean hasAwaitedRecovery;

    private RunPhase phase;
    private @Nullable Stamp attempt;
    private long round = 1;
    private long completeRound;
    private long cutoverTimestamp;
    private boolean drainComplete;
    private int drainRetryCount;
    private long roundStartMillis;
    private long completeRoundStartMillis = Long.MIN_VALUE;

    /** A reader waits for a complete round that has started after this time. */
    private long requestedMillis = Long.MIN_VALUE;

    private long refreshMillis = PLAN_REFRESH_MILLIS;
    private long previousRoundMillis = Long.MAX_VALUE;
    private long convergenceMillis;
    /** The last time at which a group was computing. */
    private long computingMillis;
    /** When all groups had their cut, or else when the round started. */
    private long cutMillis;
    /** The length of the last staging round, or 0 if that says nothing about the shards. */
    private long stagingMillis;

    /** When {@link #countWork} has last changed, and its value since then. */
    private long workMillis;

    private long lastWork;
    private long attemptTimeoutMillis = FIRST_ATTEMPT_TIMEOUT_MILLIS;
    private long responseTimeoutMillis = FIRST_RESPONSE_TIMEOUT_MILLIS;
    private @Nullable TraceCounts completeCounts;
    private boolean countedAfterApply;
    private List<String> lastAbortCauses = List.of();

    RunControl(
            Stamp id,
            ControlMessage.RunSetup setup,
            GroupReports groups,
            boolean applying,
            long nowMillis,
            LongSupplier clusterMillis) {
        this.clusterMillis = clusterMillis;
        this.replay = setup.engine() == null ? null : new ReplayControl(setup.epoch() - 1, clusterMillis.getAsLong());
        this.phase = applying ? RunPhase.TRACE_AND_STAGE : RunPhase.TRACE;
        this.id = id;
        this.setup = setup;
        this.groups = groups;
        this.startMillis = nowMillis;
        this.roundStartMillis = nowMillis;
        engines = new EngineMembership(
                setup.leaders().stream()
                        .map(leader -> new ControlMessage.Engine(id, leader))
                        .toList(),
                false);
    }

    /** Continues the run of an earlier coordinator. It must directly follow the constructor, with the run's id. */
    void continueRun(InheritedRun run, long nowMillis) {
        LOG.info("Repair {}: the replay continues after round {}", setup.repairId(), run.round());
        Objects.requireNonNull(replay).continueRun(run);
        engines = new EngineMembership(run.engines(), true);
        round = run.round();
        completeRound = run.completeRound();
        restartRound(nowMillis);
    }

    /** Gives each failed engine a successor. Returns false if the run must end instead. */
    boolean tryFollowLeaders(List<ControlMessage.Leader> leaders, long nowMillis, Supplier<Stamp> createStamp) {
        if (replay == null
                || !setup.isRecoverable()
                || leaders.size() != setup.leaders().size()) {
            return setup.leaders().equals(leaders);
        }
        List<ControlMessage.@Nullable EngineReport> reports = new ArrayList<>();
        for (int group = 0; group < leaders.size(); group++) {
            RunReport report = findReport(group);
            reports.add(report == null ? null : report.engine());
        }
        BitSet failed = engines.findFailedGroups(leaders, reports);
        if (failed.isEmpty()) {
            engines.releaseIfBlocked(reports);
            return !hasUnconfirmedBinding(replay);
        } else if (failed.cardinality() == leaders.size()) {
            return false;
        }
        LOG.info("Repair {}: log groups {} compute their parts of the replay again", setup.repairId(), failed);
        setup = setup.withLeaders(leaders);
        engines.replaceEngines(failed, leaders, createStamp);
        restartRound(nowMillis);
        return true;
    }

    private boolean hasUnconfirmedBinding(ReplayControl control) {
        List<RunReport> reports = streamReports().toList();
        boolean isUnconfirmed = reports.size() == setup.leaders().size()
                && reports.stream()
                        .anyMatch(report ->
                                Objects.requireNonNull(report.engine()).recovery() == RecoveryState.UNCONFIRMED)
                && control.isQuiescent(reports, round);
        if (isUnconfirmed) {
            LOG.warn(
                    "Repair {}: the replay starts again, because no caller has replaced a failed engine's binding",
                    setup.repairId());
        }
        return isUnconfirmed;
    }

    /** Aborts any attempt. Only a report on the new round shows that its engine knows the present ones. */
    private void restartRound(long nowMillis) {
        startRound(attempt == null ? phase : RunPhase.STAGE, null, nowMillis);
        hasAwaitedRecovery = true;
        // A successor lacks the results of the earlier rounds, so readers must wait for this one.
        completeRoundStartMillis = Long.MIN_VALUE;
    }

    long getStartMillis() {
        return startMillis;
    }

    List<CodeStop> listCodeStops() {
        return replay == null
                ? List.of()
                : ReplayControl.listCodeStops(streamReports().toList());
    }

    /** Takes the check of {@link #listCodeStops}. Its waits keep a round from completing. */
    void setDeployment(DeploymentCheck.Result checked) {
        deployment = checked;
        hasAwaitedDeployment |= !checked.waits().isEmpty();
    }

    List<String> describeDeploymentWaits() {
        return deployment.waits();
    }

    ControlMessage.RunSetup getSetup() {
        return setup;
    }

    /** Sets the least time between the starts of two rounds of a run that only traces. */
    void setRefreshMillis(long refreshMillis) {
        this.refreshMillis = refreshMillis;
    }

    RunPhase getPhase() {
        return phase;
    }

    /** Returns the counts of the last complete round, or null if there is none. */
    @Nullable TraceCounts getCompleteCounts() {
        return completeCounts;
    }

    /** Returns 0 if the run has no member. */
    long getOldestMemberMillis() {
        return streamReports()
                .mapToLong(RunReport::oldestMemberMillis)
                .filter(millis -> millis != Long.MAX_VALUE)
                .min()
                .orElse(0);
    }

    /** Returns whether a round is complete that started after {@code timeMillis}, and has one started if not. */
    boolean requestRoundAfter(long timeMillis) {
        requestedMillis = Math.max(requestedMillis, timeMillis);
        return completeRoundStartMillis > timeMillis;
    }

    /** Returns false while a run that only traces is idle between two rounds. */
    boolean isRoundRunning() {
        return completeRound < round;
    }

    /** Returns whether the last complete round began after the apply. The counts of a plan's round can be stale. */
    boolean isCountedAfterApply() {
        return countedAfterApply;
    }

    /** Until the fence, a replay counts the children of running requests as unsent, although most will be kept. */
    long countCertainMembers(TraceCounts counts) {
        return counts.taintedRequests()
                - (counts.replay() == null || phase == RunPhase.PREPARE
                        ? 0
                        : counts.replay().unsentChildren());
    }

    TraceCounts getCounts() {
        return streamReports().map(RunReport::counts).reduce(TraceCounts.ZERO, TraceCounts::merge);
    }

    /** Returns null unless the replay engine computes the run, and has found work. */
    @Nullable ReplayProgress findReplayProgress() {
        return replay == null ? null : replay.findProgress(streamReports().toList());
    }

    ReplayLag getReplayLag() {
        return replay == null
                ? ReplayLag.NONE
                : replay.createLag(streamReports().toList(), clusterMillis.getAsLong());
    }

    /** Returns about how many of the clients' requests the run's throttles prevent in a second. */
    long getPreventedRate() {
        return replay == null
                ? 0
                : ReplayControl.sumPreventedRates(streamReports().toList());
    }

    /** The refusal of a group that has settled a round is provisional: it counts once that round is complete. */
    String getRefusal() {
        boolean isRoundComplete = isRoundComplete();
        return streamReports()
                .filter(report -> isRoundComplete || report.settledRound() == 0)
                .map(RunReport::refusal)
                .filter(refusal -> !refusal.isEmpty())
                .findFirst()
                .orElse("");
    }

    /** Returns the attempt if every group is prepared for it. */
    @Nullable Stamp findPreparedAttempt() {
        return phase == RunPhase.PREPARE && groups.allMatch(report -> Objects.equals(attempt, report.prepared()))
                ? attempt
                : null;
    }

    /** Takes the next step that the reports allow. Only an {@code applying} run goes beyond tracing. */
    void advance(boolean applying, long nowMillis, Supplier<Stamp> createStamp) {
        long elapsedMillis = nowMillis - roundStartMillis;
        computingMillis = streamReports().anyMatch(RunReport::computing) ? nowMillis : computingMillis;
        cutMillis = replay != null && replay.awaitsCut(streamReports().toList()) ? nowMillis : cutMillis;
        long work = countWork();
        workMillis = work != lastWork ? nowMillis : workMillis;
        lastWork = work;
        if (attempt != null
                && (elapsedMillis > attemptTimeoutMillis
                        || Math.min(elapsedMillis, getUnresponsiveMillis()) > responseTimeoutMillis)) {
            List<String> waits = describeWaits();
            // Busy engines always wait for some shard, which is not the cause.
            boolean isTooShort = replay != null
                    && elapsedMillis > attemptTimeoutMillis
                    && nowMillis - workMillis < elapsedMillis / 4;
            lastAbortCauses = isTooShort ? List.of() : waits;
            if (replay != null && isTooShort) {
                replay.convergence.onAttemptTooShort(elapsedMillis, nowMillis);
            }
            LOG.warn(
                    "Repair {}: {} aborted after {} ms, waiting for {}",
                    setup.repairId(),
                    phase,
                    elapsedMillis,
                    isTooShort ? "the replay engines" : waits);
            if (elapsedMillis > attemptTimeoutMillis) {
                doubleAttemptTimeout();
            } else {
                responseTimeoutMillis += responseTimeoutMillis / 4;
            }
            startRound(RunPhase.STAGE, null, nowMillis);
            return;
        }
        if (replay != null && advanceReplay(replay, applying, nowMillis)) {
            return;
        }
        if (phase == RunPhase.PREPARE || !isRoundComplete() || !getRefusal().isEmpty()) {
            return;
        }
        if (applying ? !deployment.waits().isEmpty() : deployment.delaysPlan()) {
            return;
        }
        completeCounts = getCounts();
        completeRoundStartMillis = roundStartMillis;
        completeRound = round;
        countedAfterApply = phase != RunPhase.TRACE;
        if (applying) {
            LOG.info(
                    "Repair {}: round {} ({}) took {} ms, {}",
                    setup.repairId(),
                    round,
                    phase,
                    elapsedMillis,
                    completeCounts);
        }
        if (replay != null && phase == RunPhase.TRACE_AND_STAGE) {
            // The first staging round can then already count as slow.
            previousRoundMillis = elapsedMillis;
        }
        if (replay != null && (phase == RunPhase.TRACE || phase == RunPhase.TRACE_AND_STAGE)) {
            replay.convergence.tryConverge(elapsedMillis, false);
        }
        if (phase == RunPhase.FENCE) {
            phase = RunPhase.PREPARE;
            cutoverTimestamp = replay != null
                    ? replay.getCutTimestamp()
                    : ReplayControl.findLaterTimestamp(
                            clusterMillis.getAsLong(), streamReports().toList());
        } else if (phase == RunPhase.STAGE) {
            finishStagingRound(nowMillis, createStamp);
        } else if (applying || elapsedMillis >= refreshMillis || roundStartMillis <= requestedMillis) {
            startRound(applying ? RunPhase.STAGE : RunPhase.TRACE, null, nowMillis);
        }
    }

    private void finishStagingRound(long nowMillis, Supplier<Stamp> createStamp) {
        long elapsedMillis = nowMillis - roundStartMillis;
        boolean isShorter = elapsedMillis < previousRoundMillis / 4 * 3;
        boolean isShort = elapsedMillis <= (isShorter ? SHORT_ROUND_MILLIS : ACCEPTABLE_ROUND_MILLIS);
        boolean mayGetShorter = true;
        boolean isDisturbed = replay != null && isRoundDisturbed();
        if (replay != null && !isDisturbed) {
            mayGetShorter = replay.convergence.tryConverge(elapsedMillis, !isShort && !isShorter);
        } else if (previousRoundMillis != Long.MAX_VALUE) {
            convergenceMillis += elapsedMillis;
        }
        // Two long rounds show that some shard is always slow. Only computing gets shorter with further rounds.
        long minMillis = isDisturbed ? 0 : Math.min(elapsedMillis, stagingMillis);
        if (minMillis > ACCEPTABLE_ROUND_MILLIS && computingMillis - cutMillis <= elapsedMillis / 2) {
            mayGetShorter = false;
            adaptTimeouts(minMillis);
        }
        previousRoundMillis = elapsedMillis;
        stagingMillis = isDisturbed ? 0 : elapsedMillis;
        if ((isShort || !mayGetShorter || convergenceMillis >= MAX_CONVERGENCE_MILLIS)
                && (replay == null || replay.convergence.permitsFence(elapsedMillis, nowMillis))) {
            if (replay != null && !mayGetShorter) {
                // One long attempt holds the commands for less than a series of growing ones.
                adaptTimeouts(elapsedMillis);
            }
            boolean drains = setup.engine() != null && setup.engine().kind().replays();
            startRound(drains ? RunPhase.DRAIN : RunPhase.FENCE, createStamp.get(), nowMillis);
        } else {
            startRound(RunPhase.STAGE, null, nowMillis);
        }
    }

    /** Ends a drain or a pass, if that is due. Returns whether no further step is possible now. */
    private boolean advanceReplay(ReplayControl control, boolean applying, long nowMillis) {
        List<RunReport> reports = streamReports().toList();
        watchConvergence(control, reports, applying, nowMillis);
        if (phase == RunPhase.DRAIN) {
            drainComplete = reports.stream().allMatch(report -> report.settledRound() == round);
            if (drainComplete
                    || nowMillis - roundStartMillis
                            >= Math.min((long) (DRAIN_TIMEOUT_FRACTION * attemptTimeoutMillis), MAX_DRAIN_MILLIS)) {
                LOG.info(
                        "Repair {}: round {} ({}) took {} ms",
                        setup.repairId(),
                        round,
                        phase,
                        nowMillis - roundStartMillis);
                startRound(RunPhase.FENCE, attempt, nowMillis);
            }
            return true;
        }
        if (phase != RunPhase.PREPARE
                && reports.size() == setup.leaders().size()
                && control.isQuiescent(reports, round)) {
            if (attempt != null && control.tryMoveCutToCutover(clusterMillis.getAsLong(), reports, round)) {
                return true;
            }
            if (attempt != null
                    && !drainComplete
                    && drainRetryCount < MAX_DRAIN_RETRIES
                    && control.stopsRunningRequest(reports)) {
                LOG.info(
                        "Repair {}: {} aborted, because a tainted request has outlasted the drain",
                        setup.repairId(),
                        phase);
                drainRetryCount++;
                doubleAttemptTimeout();
                startRound(RunPhase.STAGE, null, nowMillis);
                return true;
            }
            PassDecision decision = control.findNextDecision(reports, attempt != null);
            control.recordPass(reports, decision != null);
            if (decision != null) {
                control.setDecision(decision);
                return true;
            }
        }
        return false;
    }

    private void watchConvergence(ReplayControl control, List<RunReport> reports, boolean applying, long nowMillis) {
        boolean isDisturbed = isRoundDisturbed();
        control.recordFrontier(reports, isDisturbed, nowMillis);
        if (phase == RunPhase.STAGE && !isDisturbed) {
            control.convergence.throttleIfOverdue(nowMillis - roundStartMillis, previousRoundMillis);
        }
        if (applying) {
            control.convergence.renewThrottle(lastWork, nowMillis);
        }
    }

    private boolean isRoundDisturbed() {
        return hasAwaitedDeployment
                || hasAwaitedRecovery
                || ReplayControl.hasShardFailed(streamReports().toList());
    }

    /** An attempt waits for the shards twice as often as a staging round, which takes {@code roundMillis}. */
    private void adaptTimeouts(long roundMillis) {
        attemptTimeoutMillis = Math.clamp(4 * roundMillis, attemptTimeoutMillis, MAX_ATTEMPT_TIMEOUT_MILLIS);
        responseTimeoutMillis = Math.max(responseTimeoutMillis, 2 * roundMillis);
    }

    private void doubleAttemptTimeout() {
        attemptTimeoutMillis = Math.min(2 * attemptTimeoutMillis, MAX_ATTEMPT_TIMEOUT_MILLIS);
    }

    private long getUnresponsiveMillis() {
        return streamReports()
                .mapToLong(RunReport::unresponsiveMillis)
                .reduce(groups.getMaxReportAgeMillis(), Math::max);
    }

    private void startRound(RunPhase nextPhase, @Nullable Stamp nextAttempt, long nowMillis) {
        phase = nextPhase;
        attempt = nextAttempt;
        round++;
        hasAwaitedDeployment = false;
        hasAwaitedRecovery = false;
        roundStartMillis = nowMillis;
        cutMillis = nowMillis;
        if (replay != null && nextAttempt == null) {
            replay.moveCut(clusterMillis.getAsLong(), streamReports().toList());
        }
    }

    /**
     * Each report is a consistent state of its group, and its counts only grow. So if all agree on how many batches
     * each tracer has found, none is in transit or untraced.
     */
    private boolean isRoundComplete() {
        List<RunReport> reports = streamReports().toList();
        return reports.size() == setup.leaders().size()
                && reports.stream()
                        .allMatch(report -> report.settledRound() == round
                                && report.batchCounts()
                                        .equals(reports.getFirst().batchCounts()))
                && (replay == null
                        || (phase != RunPhase.DRAIN
                                && replay.isQuiescent(reports, round)
                                && replay.findNextDecision(reports, attempt != null) == null));
    }

    ControlMessage.RunDirective createDirective(int group) {
        return new ControlMessage.RunDirective(
                id,
                findReport(group) == null && !engines.hasStarted(group) ? setup : null,
                round,
                phase,
                attempt,
                phase == RunPhase.PREPARE ? cutoverTimestamp : 0,
                replay == null ? null : replay.createDirective(engines.getEngines(), completeRound));
    }

    /** Returns a value that changes with each step that the groups must hear of at once. */
    List<Object> getVersion() {
        return List.of(
                id,
                round,
                phase,
                Optional.ofNullable(replay)
                        .map(control -> control.createDirective(engines.getEngines(), completeRound)));
    }

    /** Returns a number that changes with progress. Rounds that only lead to another abort are none. */
    long getProgress() {
        return lastAbortCauses.isEmpty() ? round + countWork() : 0;
    }

    private long countWork() {
        return streamReports().mapToLong(report -> report.activity().progress()).sum();
    }

    List<String> describeWaits() {
        List<String> names = new ArrayList<>(groups.describeSilentGroups());
        names.addAll(deployment.waits());
        streamReports().forEach(report -> names.addAll(report.activity().waitingFor()));
        if (names.isEmpty()) {
            names.addAll(lastAbortCauses);
        }
        return names.isEmpty() ? groups.describeGroups(this::isLagging) : names;
    }

    private boolean isLagging(int group) {
        RunReport report = findReport(group);
        boolean allSettled =
                streamReports().filter(other -> other.settledRound() == round).count()
                        == setup.leaders().size();
        return allSettled || report == null || report.settledRound() != round;
    }

    private @Nullable RunReport findReport(int group) {
        ControlMessage.GroupReport report = groups.findReport(group);
        return report == null
                ? null
                : report.runs().stream()
                        .filter(run ->
                                run.id().equals(id) && (run.engine() == null || engines.isCurrent(group, run.engine())))
                        .findFirst()
                        .orElse(null);
    }

    private Stream<RunReport> streamReports() {
        return IntStream.range(0, setup.leaders().size())
                .mapToObj(this::findReport)
                .filter(Objects::nonNull);
    }
}
