package dev.untaint.control.group;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.LiveLoad;
import dev.untaint.model.repair.WorkShare;
import dev.untaint.model.topology.LayoutState;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.GroupDirective;
import dev.untaint.protocol.message.ControlMessage.RunDirective;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.message.StreamSummary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Follows the coordinator's directives: keeps the runs, and is this group's participant in the two-phase commit. It
 * lasts for one term. A successor finds a prepared or committed repair in the log, and has no runs.
 */
final class RepairParticipant {
    private static final long FIRST_RETRY_MILLIS = 1_000;
    private static final long MAX_RETRY_MILLIS = 32_000;

    private final GroupTerm term;
    private final Collection<ShardSession> sessions;
    private final HistoryExpiry expiry;
    private final RecentMembersCache recentMembers;
    private final EarlyFences earlyFences;
    private final FinishProgress finishProgress = new FinishProgress();
    private final Map<Stamp, TraceRun> runs = new TreeMap<>();
    private GroupDirective directive = new GroupDirective(
            Stamp.ZERO,
            null,
            List.of(),
            List.of(),
            0,
            0,
            LayoutState.INITIAL,
            ControlMessage.PolicyDirective.EMPTY,
            WorkShare.IDLE);

    /** The run whose tracer fills the feeds. It outlives its entry in {@link #runs} once it is prepared. */
    private Stamp feedRunId = Stamp.ZERO;

    private @Nullable RunDriver feedDriver;
    private long feedRetryMillis = FIRST_RETRY_MILLIS;

    /** The repair of a Prepare command that is proposed and not yet applied. */
    private @Nullable PreparedRepair preparing;

    private boolean proposing;
    private boolean active;

    RepairParticipant(GroupTerm term, Collection<ShardSession> sessions) {
        this.term = term;
        this.sessions = sessions;
        this.expiry = new HistoryExpiry(term);
        this.recentMembers = new RecentMembersCache(term);
        this.earlyFences = new EarlyFences(term, sessions);
    }

    /** Returns whether a repair is waiting for this group's shards. */
    boolean isActive() {
        return active;
    }

    /** See {@link ReplayRun#isInLongRound}. It holds for all runs, and there is one. */
    boolean isInLongRound() {
        for (TraceRun run : runs.values()) {
            if (!(run instanceof ReplayRun replay && replay.isInLongRound())) {
                return false;
            }
        }
        return !runs.isEmpty();
    }

    /** Returns whether the coordinator directs no run, commit or layout transfer, and none is left to finish. */
    boolean isIdle() {
        return !active && directive.runs().isEmpty() && directive.layout().transfer() == null;
    }

    WorkShare getWorkShare() {
        return directive.workShare();
    }

    /** Returns the run for which the leader of {@code group} sends messages with {@code channelId}. */
    @Nullable TraceRun findByChannel(int group, Stamp channelId) {
        for (TraceRun run : runs.values()) {
            if (run.hasChannel(group, channelId)) {
                return run;
            }
        }
        return null;
    }

    Collection<TraceRun> getRuns() {
        return runs.values();
    }

    /** Returns whether {@code next} is the newest directive. */
    boolean onDirective(GroupDirective next) {
        if (!next.stamp().isAfter(directive.stamp())) {
            return false;
        }
        directive = next;
        List<Stamp> runIds = next.runs().stream().map(RunDirective::id).toList();
        runs.values().removeIf(run -> !run.tryFollow(next));
        runs.values().stream()
                .filter(run -> !runIds.contains(run.getDirective().id()))
                .forEach(TraceRun::awaitNextRun);
        for (RunDirective runDirective : next.runs()) {
            TraceRun run = runs.get(runDirective.id());
            ControlMessage.RunSetup setup = runDirective.setup();
            if (run != null) {
                run.setDirective(runDirective);
            } else if (setup != null
                    && setup.leaders().get(term.node.getGroup()).term() == term.number
                    && setup.epoch() == term.state.getEpoch() + 1
                    && (setup.engine() == null || hasLayout(next.layout()))) {
                runs.put(runDirective.id(), startRun(runDirective, setup));
            }
        }
        if (next.runs().stream().anyMatch(run -> run.phase() != ControlMessage.RunPhase.TRACE)) {
            // Only one run can have the feeds and the saved members.
            runs.values()
                    .removeIf(run -> run.isStaging()
                            && !runIds.contains(run.getDirective().id()));
        }
        return true;
    }

    /** Engines send to the group that holds a key, so all must have the same layout. */
    private boolean hasLayout(LayoutState layout) {
        return term.state.getLayout().getFollowed().changes().size()
                == layout.changes().size();
    }

    /** Continues or replaces the previous run of the same repair. */
    private TraceRun startRun(RunDirective runDirective, ControlMessage.RunSetup setup) {
        long layoutSequence = directive.layout().sequence();
        TraceRun previous = runs.values().stream()
                .filter(run -> setup.scope() == null && run.getRepairId() == setup.repairId())
                .findFirst()
                .orElse(null);
        if (previous != null) {
            runs.remove(previous.getDirective().id());
            if (previous.tryContinue(runDirective, setup, layoutSequence)) {
                return previous;
            }
        }
        // A containment traces whatever history is left, and then keeps it from expiring.
        long coveredFromMillis = setup.scope() != null ? 0 : expiry.getCoveredFromMillis(setup.retainedFromMillis());
        return setup.engine() != null
                ? new ReplayRun(term, directive, runDirective, setup, coveredFromMillis, sessions)
                : new TracerRun(term, runDirective, setup, coveredFromMillis, layoutSequence);
    }

    @Nullable TraceRun findByFirstRunId(Stamp firstRunId) {
        for (TraceRun run : runs.values()) {
            if (run.getFirstRunId().equals(firstRunId)) {
                return run;
            }
        }
        return null;
    }

    void reconcile() {
        TraceRun staging =
                runs.values().stream().filter(TraceRun::isStaging).findFirst().orElse(null);
        proposeTransition(staging);
        PreparedRepair undecided = preparing != null ? preparing : term.state.getPrepared();
        PreparedRepair fixed = undecided != null ? undecided : term.state.findUnfinished();
        Stamp fence = undecided != null
                ? undecided.attempt()
                : staging != null ? staging.getDirective().findFence() : null;
        if (term.state.getLineage().isResuming()) {
            fence = Stamp.createResumptionFence(term.number); // No call may precede the repairs that the group lacks.
        }
        if (fence == null) {
            earlyFences.liftFences(staging instanceof TracerRun);
        }
        ControlMessage.Decision commit = directive.commit();
        active = staging != null || fixed != null || (commit != null && !commit.done());

        selectFeedDriver(fixed, staging);
        term.releaseTracers(driver -> !driver.equals(feedDriver)
                && runs.values().stream().noneMatch(run -> run.getDriver().equals(driver)));
        int feedEpoch = feedDriver == null ? 0 : feedDriver.getEpoch();
        for (ShardSession session : sessions) {
            session.updateFeed(
                    feedEpoch,
                    feedDriver != null
                            && (fixed == null || fixed.shardsWithWork().contains(session.getId())));
            if (active) {
                session.closeIfUnresponsive(fence);
            }
            session.sendDirective(
                    fence, feedEpoch, active, getWorkShare(), recentMembers, createReplayDirective(session.getId()));
        }
        for (TraceRun run : runs.values()) {
            run.reconcile(sessions);
            if (!run.getDriver().equals(feedDriver)) {
                run.getDriver().advance(List.of(), false, run.selectShare(getWorkShare()));
            }
        }
        if (feedDriver != null) {
            // Once the closure is final, a shard that needs a feed serves nothing until it has it.
            feedDriver.advance(
                    sessions,
                    fixed != null,
                    fixed == null && staging != null ? staging.selectShare(getWorkShare()) : WorkShare.FULL);
        }
        // A replay's drain would wait for the callers of a fenced shard.
        if (staging instanceof TracerRun
                && staging.getDirective().phase() == ControlMessage.RunPhase.STAGE
                && staging.isRoundStarted()
                && staging.isSettled()) {
            earlyFences.fenceSlowShards();
        }
        expiry.reconcile(directive, sessions, runs.values());
    }

    private StreamMessage.ReplayDirective createReplayDirective(int shardId) {
        StreamMessage.ReplayDirective replay = StreamMessage.ReplayDirective.NONE;
        for (TraceRun run : runs.values()) {
            replay = run instanceof ReplayRun replayRun ? replayRun.extendDirective(shardId, replay) : replay;
        }
        return replay;
    }

    /** Proposes the next step of the two-phase commit, one at a time. */
    private void proposeTransition(@Nullable TraceRun staging) {
        if (proposing || term.state.getLineage().isResuming()) {
            return;
        }
        PreparedRepair prepared = term.state.getPrepared();
        Stamp savedRunId = term.state.getSavedRunId();
        if (prepared != null) {
            Stamp attempt = prepared.attempt();
            ControlMessage.Decision commit = directive.commit();
            boolean committed = commit != null && commit.attempt().equals(attempt);
            boolean pending = directive.runs().stream().anyMatch(run -> attempt.equals(run.attempt()));
            if (committed || (!pending && directive.stamp().isAfter(attempt))) {
                propose(new GroupCommand.Decide(
                        attempt, committed, committed && commit != null && commit.releasesHeld()));
            }
        } else if (staging != null && staging.getDirective().phase() == ControlMessage.RunPhase.PREPARE) {
            GroupCommand.Prepare prepare = staging.createPrepare(
                    Objects.requireNonNull(staging.getDirective().attempt()));
            preparing = prepare.repair();
            propose(prepare);
        } else if (!savedRunId.equals(Stamp.ZERO) && findByFirstRunId(savedRunId) == null) {
            propose(new GroupCommand.DiscardMembers(savedRunId));
        }
    }

    private void propose(GroupCommand command) {
        proposing = true;
        term.propose(command, () -> {
            proposing = false;
            preparing = null;
            if (command instanceof GroupCommand.Decide decision && decision.committed()) {
                runs.clear(); // They trace on top of the previous epoch.
            }
            term.loop.requestRun();
        });
    }

    private void selectFeedDriver(@Nullable PreparedRepair fixed, @Nullable TraceRun staging) {
        Stamp runId = fixed != null ? fixed.runId() : staging != null ? staging.getFirstRunId() : Stamp.ZERO;
        if (!runId.equals(feedRunId)) {
            feedRunId = runId;
            // A run that is still alive has its members; the closure of a Prepare that is not yet applied has none.
            TraceRun run = findByFirstRunId(runId);
            feedDriver = run != null
                    ? run.getDriver()
                    : fixed != null ? RevisionFeeds.createFrozen(term, fixed.closure()) : null;
            feedRetryMillis = FIRST_RETRY_MILLIS;
            sessions.forEach(ShardSession::discardFeed);
        } else if (fixed != null
                && preparing == null
                && feedDriver != null
                && feedDriver.hasBeenStoppedFor(feedRetryMillis)) {
            // The repair cannot be cancelled any more, and the cause, such as a full disk, may have ended.
            feedDriver = RevisionFeeds.createFrozen(term, fixed.closure());
            feedRetryMillis = Math.min(2 * feedRetryMillis, MAX_RETRY_MILLIS);
            sessions.forEach(ShardSession::discardFeed);
        }
    }

    ControlMessage.GroupReport createReport(
            ControlMessage.LayoutReport layout, ControlMessage.PolicyReport policy, List<Integer> vacantShardIds) {
        PreparedRepair prepared = term.state.getPrepared();
        ControlMessage.FinishReport finish = createFinishReport();
        term.timelines.recordFinish(finish, sessions);
        return new ControlMessage.GroupReport(
                term.createStamp(),
                runs.values().stream().map(run -> run.createReport(sessions)).toList(),
                prepared == null ? null : prepared.attempt(),
                finish,
                layout,
                policy,
                sessions.stream().map(ShardSession::getLoad).reduce(LiveLoad.NONE, LiveLoad::merge),
                vacantShardIds);
    }

    private ControlMessage.FinishReport createFinishReport() {
        int epoch = term.state.getEpoch();
        PreparedRepair unfinished = term.state.findUnfinished();
        List<String> waitingFor = new ArrayList<>();
        boolean isSettled = true;
        int minFinishedEpoch = epoch;
        long changedFields = 0;
        long longestHoldMillis = 0;
        long progress = 0;
        long nowMillis = term.node.getMonotonicMillis();
        if (unfinished != null && feedDriver != null) {
            progress = feedDriver.getCallCount();
            if (!feedDriver.getRefusal().isEmpty()) {
                waitingFor.add(feedDriver.getRefusal());
            }
        }
        for (ShardSession session : sessions) {
            StreamState stream = session.getStream().getState();
            StreamSummary summary = stream.summary();
            if (stream.writerEpoch() > 0) {
                minFinishedEpoch = Math.min(minFinishedEpoch, summary.finishedEpoch());
            }
            if (summary.epoch() == epoch) {
                changedFields += summary.changedFields();
                longestHoldMillis = Math.max(longestHoldMillis, summary.longestHoldMillis());
            }
            boolean hasWork = unfinished != null && unfinished.shardsWithWork().contains(session.getId());
            boolean isAwaited = summary.finishedEpoch() < epoch
                    && (hasWork || !session.getStream().isOffline());
            if (isAwaited) {
                waitingFor.add(session.describe());
                StreamMessage.Settlement settlement = session.findSettlement(epoch);
                isSettled &= settlement != null;
                longestHoldMillis =
                        Math.max(longestHoldMillis, settlement == null ? 0 : settlement.longestHoldMillis());
            }
            finishProgress.recordShard(session.getId(), isAwaited, stream.writerEpoch(), nowMillis);
            progress += session.getProgress();
        }
        return new ControlMessage.FinishReport(
                epoch,
                minFinishedEpoch,
                unfinished != null,
                changedFields,
                longestHoldMillis,
                new ControlMessage.Activity(finishProgress.updateProgress(progress, nowMillis), waitingFor),
                term.state.listLostEpochs(),
                isSettled);
    }
}
