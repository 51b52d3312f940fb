package dev.untaint.control.group;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.StreamState;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.control.lineage.LossGuard;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.lineage.StreamReceipt;
import dev.untaint.model.replay.RecoveryState;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.LayoutState;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.environment.ReplicatedLog;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.LineageMessage;
import dev.untaint.protocol.message.StreamMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The leader role of a log group for one term: routes messages to sessions and runs, and reports to the coordinator.
 */
final class GroupLeader {
    private static final long REPORT_MILLIS = 200;

    /** While a repair works, the coordinator paces it by the load in the reports. */
    private static final long LOAD_REPORT_MILLIS = 40;

    /** After this long without a directive, reports go to every node of the metadata group. */
    private static final long COORDINATOR_TIMEOUT_MILLIS = 600;

    private final GroupTerm term;
    private final LossGuard guard;
    private final GroupResumption resumption;
    private final Map<Integer, ShardSession> sessions = new LinkedHashMap<>();
    private final RepairParticipant participant;
    private final CopySource copySource;
    private final CopyTarget copyTarget;
    private final FailoverControl failover;
    private final PolicyParticipant policy;
    private final Map<Integer, StreamState> initialStreams = new HashMap<>();
    /** The shards whose home process has reported a receipt that the log contains, while the guard awaits receipts. */
    private final Set<Integer> reportedShardIds = new HashSet<>();

    private final Set<Integer> initialShardIds;
    private final List<Consumer<Boolean>> barriers = new ArrayList<>();
    private @Nullable History sessionsHistory;
    private long proposedLayoutSequence;
    private List<Object> reportedState = List.of();
    private long reportMillis;
    private int coordinatorNodeId = -1;
    private long directiveMillis;

    GroupLeader(
            LogNodeContext node,
            GroupState state,
            ReplicatedLog log,
            long termNumber,
            LossGuard guard,
            TimelineRecorder timelines) {
        this.guard = guard;
        term = new GroupTerm(node, state, log, termNumber, timelines, this::reconcile);
        participant = new RepairParticipant(term, sessions.values());
        resumption = new GroupResumption(term, guard);
        copySource = new CopySource(term, sessions);
        copyTarget = new CopyTarget(term);
        failover = new FailoverControl(term, sessions);
        policy = new PolicyParticipant(term, sessions.values(), participant.getRuns());
        state.getStreams().forEach(stream -> initialStreams.put(stream.shardId(), stream));
        addSessions(term.inheritedMillis);
        initialShardIds = Set.copyOf(sessions.keySet());
    }

    /** The owned history is replaced whenever the set of streams changes. */
    @SuppressWarnings("ReferenceEquality")
    private void addSessions(long renewalMillis) {
        GroupLayout layout = term.state.getLayout();
        if (layout.getOwnedHistory() != sessionsHistory) {
            sessionsHistory = layout.getOwnedHistory();
            sessions.keySet().removeIf(shardId -> !layout.holdsStream(shardId));
            for (ShardInfo shard : layout.getTopology().getShards()) {
                if (layout.holdsStream(shard.id())) {
                    sessions.computeIfAbsent(
                            shard.id(),
                            _ -> new ShardSession(term, shard, renewalMillis, () -> {
                                failover.onAppended(shard.id());
                                reconcileIfActive();
                            }));
                }
            }
        }
    }

    @Nullable ShardSession findSession(int shardId) {
        return sessions.get(shardId);
    }

    void onProcessStalled(int nodeId) {
        sessions.values().forEach(session -> session.getStream().onProcessStalled(nodeId));
    }

    void onApplied() {
        addSessions(term.node.getMonotonicMillis());
        term.onApplied();
    }

    void stop() {
        term.loop.stop();
        term.releaseTracers(_ -> true);
        barriers.forEach(callback -> callback.accept(false));
        barriers.clear();
    }

    Collection<TraceRun> getRuns() {
        return participant.getRuns();
    }

    /** Without a recent directive the leader cannot know whether a repair waits for it, so it is not idle. */
    long getLatestRequestMillis() {
        return term.getLatestRequestMillis();
    }

    boolean isIdle() {
        return isCoordinatorLive() && participant.isIdle() && !failover.isFailoverPending();
    }

    private boolean isCoordinatorLive() {
        return coordinatorNodeId >= 0 && term.node.getMonotonicMillis() - directiveMillis < COORDINATOR_TIMEOUT_MILLIS;
    }

    void confirmLeadership(Consumer<Boolean> callback) {
        barriers.add(callback);
        term.propose(new GroupCommand.Barrier(), () -> barriers.removeFirst().accept(true));
    }

    void onShardMessage(int shardId, StreamMessage.FromShard message) {
        if (message instanceof StreamMessage.Follow follow && !guard.isAwaitingReceipts()) {
            failover.recordPresence(shardId, follow);
        }
        if (message instanceof StreamMessage.CheckReceipt(StreamReceipt receipt)) {
            if (checkReceipt(shardId, receipt) == StreamLineages.Verdict.OBSOLETE_STORE) {
                term.node.send(shardId, new StreamMessage.StreamClosed(receipt.getWriterEpoch()));
            }
        } else if (message instanceof StreamMessage.OpenStream open && !mayOpenStream(shardId, open.receipt())) {
            return;
        } else if (message instanceof StreamMessage.Follow follow && !mayOpenStream(shardId, follow.receipt())) {
            return;
        }
        ShardSession session = sessions.get(shardId);
        if (session == null) {
            copyTarget.onShardMessage(shardId, message);
            return;
        }
        session.getStream().onMessage();
        switch (message) {
            case StreamMessage.Append append -> session.getStream().onAppend(append);
            case StreamMessage.OpenStream open
            when failover.isReservedForOtherNode(session, open) ->
                term.node.send(shardId, new StreamMessage.StreamTaken(open.processId(), open.openSequence()));
            case StreamMessage.OpenStream open -> session.getStream().onOpen(open);
            case StreamMessage.Follow follow -> failover.onFollow(session, follow);
            case StreamMessage.CheckReceipt _ -> {}
            case StreamMessage.Fetch fetch -> session.getStream().onFetch(fetch);
            case StreamMessage.Evaluated response ->
                term.tracerDrivers.forEach(driver -> driver.onEvaluated(shardId, response));
            case StreamMessage.Lookup lookup -> session.getStream().onLookup(lookup);
            case StreamMessage.RunMessage forRun -> {
                TraceRun run = participant.findByFirstRunId(forRun.runId());
                if (run != null) {
                    run.onShardMessage(shardId, forRun);
                }
            }
            case StreamMessage.OutputLookup lookup -> session.outputLookups.onLookup(lookup);
            case StreamMessage.KeysDrained drained -> copySource.onKeysDrained(shardId, drained);
            case StreamMessage.PolicyRequest request -> policy.onRequest(shardId, request);
            case StreamMessage.ShardStatus status -> {
                if (session.onStatus(status)) {
                    reconcileIfActive();
                }
            }
        }
    }

    private boolean mayOpenStream(int shardId, @Nullable StreamReceipt receipt) {
        if (receipt != null && checkReceipt(shardId, receipt) == StreamLineages.Verdict.LOG_LOSS) {
            return false;
        }
        if (guard.isAwaitingReceipts() && term.node.shardAddresses().getNodeId(shardId) == shardId) {
            reportedShardIds.add(shardId);
            detectFirstStart();
        }
        return guard.isConfirmed() && !shouldAwaitOwner(shardId) && resumption.mayOpenStreams();
    }

    /** The sender's store may be as old as this log, which then does not name the process that has the lost entries. */
    private boolean shouldAwaitOwner(int shardId) {
        return guard.isAwaitingReceipts()
                && !(term.state.getStream(shardId).writerEpoch() > 0 && hasChangedInTerm(shardId));
    }

    /**
     * A log that has never opened a stream is new if no home process remembers an earlier one. A stream that has moved
     * here in this term says nothing about that.
     */
    private void detectFirstStart() {
        if (guard.isAwaitingReceipts()
                && initialShardIds.stream()
                        .filter(sessions::containsKey)
                        .allMatch(shardId -> reportedShardIds.contains(shardId)
                                && term.state.getStream(shardId).writerEpoch() == 0)) {
            guard.stopAwaitingReceipts();
        }
    }

    private StreamLineages.Verdict checkReceipt(int shardId, StreamReceipt receipt) {
        StreamLineages.Verdict verdict = term.state
                .getStreamLineages()
                .checkReceipt(shardId, term.node.shardAddresses().getNodeId(shardId), receipt);
        if (verdict == StreamLineages.Verdict.LOG_LOSS && !(term.state.hasSteps() && hasExtendedStream(shardId))) {
            ShardInfo shard = term.state.getLayout().getTopology().findShard(shardId);
            guard.reportLoss((shard == null ? "shard_id " + shardId : shard.getName())
                    + " has acknowledgements that this log lacks (up to position "
                    + receipt.mark().position()
                    + "; the stream here ends at "
                    + term.state.getStream(shardId).endPosition() + ")");
        }
        return verdict;
    }

    /**
     * Returns whether the sender has opened or appended to its stream in this term. A log loses nothing within a term,
     * so that sender's claim of a loss is false, and must not stop the other services. In a log without steps, the
     * sender may have got its disk back since.
     */
    private boolean hasExtendedStream(int shardId) {
        return term.state.getStream(shardId).writerEpoch() > 0
                && term.state.getStreamOwners().getOwnerNodeId(shardId)
                        == term.node.shardAddresses().getNodeId(shardId)
                && hasChangedInTerm(shardId);
    }

    private boolean hasChangedInTerm(int shardId) {
        StreamState stream = term.state.getStream(shardId);
        StreamState initial = initialStreams.get(shardId);
        return initial == null
                || initial.writerEpoch() != stream.writerEpoch()
                || initial.sequence() != stream.sequence();
    }

    /** Returns whether neither log has lost entries. Each member group had prepared every repair that committed. */
    private boolean checkDirective(ControlMessage.GroupDirective directive) {
        if (!guard.isVerified(LogIds.METADATA, directive.stamp().term())) {
            return false;
        }
        GroupState state = term.state;
        ControlMessage.Decision commit = directive.commit();
        PreparedRepair prepared = state.getPrepared();
        if (commit == null
                || commit.epoch() <= state.getEpoch()
                || (prepared != null && prepared.attempt().equals(commit.attempt()))
                || state.getLineage().isResuming()
                || term.node.getGroup()
                        >= state.getLayout()
                                .getTopology()
                                .withChanges(directive.layout().changes())
                                .getGroupCount()) {
            return true;
        }
        guard.reportLoss("it lacks the committed repair of epoch " + commit.epoch());
        return false;
    }

    private void onLineageMessage(int logId, LineageMessage message) {
        if (message instanceof LineageMessage.StateReply reply) {
            resumption.onReply(logId, reply);
        } else if (message instanceof LineageMessage.StateRequest request) {
            term.propose(
                    new GroupCommand.Barrier(),
                    () -> guard.send(logId, GroupResumption.createReply(term.state, request)));
        }
    }

    void onControlMessage(int senderNodeId, ControlMessage message) {
        switch (message) {
            // A run must not start without the streams of a new service. The directive is repeated.
            case ControlMessage.GroupDirective directive
            when lacksService(directive.layout()) -> {
                if (checkDirective(directive)) {
                    followLayout(directive.layout());
                }
            }
            case ControlMessage.GroupDirective directive -> {
                if (checkDirective(directive) && participant.onDirective(directive)) {
                    resumption.onDirective(directive);
                    policy.onDirective(directive.policy());
                    followLayout(directive.layout());
                    coordinatorNodeId = senderNodeId;
                    directiveMillis = term.node.getMonotonicMillis();
                    term.loop.requestRun();
                }
            }
            case ControlMessage.ExchangeMessage exchanged -> {
                TraceRun run = participant.findByChannel(NodeIds.getGroup(senderNodeId), exchanged.runId());
                if (run != null) {
                    run.onExchangeMessage(NodeIds.getGroup(senderNodeId), exchanged);
                }
            }
            case ControlMessage.CopyRequest request -> copySource.onRequest(senderNodeId, request);
            case ControlMessage.LineageEnvelope envelope -> onLineageMessage(envelope.senderLogId(), envelope.body());
            case ControlMessage.CopyReply reply -> copyTarget.onReply(reply);
            case ControlMessage.GroupReport _,
                    ControlMessage.TimeSample _,
                    ControlMessage.CutRequest _,
                    ControlMessage.CutReply _ -> {}
        }
    }

    private boolean lacksService(LayoutState layout) {
        return layout.changes().stream()
                .skip(term.state.getLayout().getTopology().getVersion())
                .anyMatch(LayoutChange.AddService.class::isInstance);
    }

    private void followLayout(LayoutState layout) {
        if (layout.sequence()
                > Math.max(
                        proposedLayoutSequence,
                        term.state.getLayout().getFollowed().sequence())) {
            proposedLayoutSequence = layout.sequence();
            term.propose(new GroupCommand.FollowLayout(layout), term.loop::requestRun);
        }
    }

    private void reconcileIfActive() {
        if ((participant.isActive() && !participant.isInLongRound()) || copySource.isDeciding()) {
            term.loop.requestRun();
        }
    }

    private void reconcile() {
        failover.reconcile();
        detectFirstStart();
        resumption.reconcile();
        copySource.reconcile();
        participant.reconcile();
        copyTarget.reconcile(participant.isActive());
        policy.reconcile();
        sendReport();
    }

    /** Sends a report at once if it lets the coordinator take its next step, and otherwise periodically. */
    private void sendReport() {
        long now = term.node.getMonotonicMillis();
        ControlMessage.GroupReport report = participant.createReport(
                copyTarget.createReport(),
                policy.createReport(),
                guard.isAwaitingReceipts() ? List.of() : failover.listVacantShardIds());
        List<Object> decisiveState = new ArrayList<>();
        decisiveState.add(report.layout().progress());
        decisiveState.add(report.vacantShardIds());
        decisiveState.add(Objects.requireNonNullElse(report.prepared(), Stamp.ZERO));
        decisiveState.add(
                report.finish().activity().waitingFor().isEmpty()
                        ? report.finish().epoch()
                        : 0);
        decisiveState.add(report.finish().settled() ? report.finish().epoch() : 0);
        decisiveState.add(
                report.policy().laggingShards().isEmpty() ? report.policy().version() : 0);
        decisiveState.add(report.policy().activeRepairIds());
        decisiveState.add(report.policy().holds().clearance());
        for (ControlMessage.RunReport run : report.runs()) {
            if (run.settledRound() > 0) {
                decisiveState.add(List.of(run.id(), run.settledRound(), run.batchCounts()));
            }
            ControlMessage.EngineReport engine = run.engine();
            if (engine != null && (engine.idleRound() > 0 || engine.recovery() == RecoveryState.BLOCKED)) {
                decisiveState.add(List.of(
                        run.id(),
                        engine.idleRound(),
                        engine.decisionSequence(),
                        Arrays.stream(engine.receivedCounts()).sum()));
            }
            decisiveState.add(engine != null && engine.position() != null);
            decisiveState.add(run.refusal());
        }
        long intervalMillis = participant.getWorkShare().isIdle() ? REPORT_MILLIS : LOAD_REPORT_MILLIS;
        if (decisiveState.equals(reportedState) && now - reportMillis < intervalMillis) {
            return;
        }
        reportedState = decisiveState;
        reportMillis = now;
        if (isCoordinatorLive()) {
            term.node.send(coordinatorNodeId, report);
        } else {
            term.node.sendToReplicas(NodeIds.METADATA_GROUP, report);
        }
    }
}
