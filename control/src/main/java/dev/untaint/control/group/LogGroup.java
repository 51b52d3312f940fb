package dev.untaint.control.group;

import dev.untaint.analysis.history.ChangeSource;
import dev.untaint.analysis.history.GroupView;
import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryWriter;
import dev.untaint.analysis.history.StreamState;
import dev.untaint.control.backup.CutParticipant;
import dev.untaint.control.lineage.LineageCommand;
import dev.untaint.control.lineage.LineageState;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.control.lineage.LossGuard;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.Fork;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.environment.ReplicatedLog;
import dev.untaint.protocol.environment.ReplicatedStateMachine;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.CutoverCodecs;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.StreamMessage;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a log group. It runs on the log node's owner thread.
 *
 * <p>Every replica applies the log to its {@link GroupState} and history. This class is the one place that changes the
 * role: follower to leader when the log says so, and back. All that a leader holds beyond the state is lost with its
 * term, and its successor rebuilds it from the state and from the shards' and the coordinator's repeated messages.
 */
public final class LogGroup implements ReplicatedStateMachine, GroupView {
    static {
        // These are first used while commands are held.
        Codecs.generateCodecs(GroupCommand.Prepare.class, GroupCommand.Decide.class, ControlMessage.Decision.class);
        CutoverCodecs.generateCodecs();
    }

    private final LogNodeContext node;
    private final ReplicatedLog log;
    private final GroupState state;
    private final ClosureSpiller closureSpiller;
    private final TracerWarmUp warmUp;
    private final TimelineRecorder timelines;
    private final CutParticipant cuts;
    private long leaderTerm;
    private @Nullable LossGuard guard;
    private @Nullable GroupLeader leader;
    private volatile long lastAppendMillis;
    private volatile boolean checkedAsLeader;

    /** The leader role, as the term's {@link LossGuard} starts and stops it. */
    private final class GuardedRole implements LossGuard.Machine, CutParticipant.Machine {
        @Override
        public byte[] encodeCommand(LineageCommand command) {
            return GroupCommand.CODEC.encode(new GroupCommand.ChangeLineage(command));
        }

        @Override
        public List<Integer> listWitnessLogIds() {
            return List.of(LogIds.METADATA);
        }

        @Override
        public void startLeader(ReplicatedLog termLog, long term) {
            leader = new GroupLeader(node, state, termLog, term, Objects.requireNonNull(guard), timelines);
        }

        @Override
        public boolean isServing() {
            return leader != null
                    && guard != null
                    && guard.isConfirmed()
                    && !guard.isAwaitingReceipts()
                    && !state.getLineage().isResuming();
        }

        @Override
        public void confirmLeadership(Consumer<Boolean> callback) {
            LogGroup.this.confirmLeadership(callback);
        }

        @Override
        public void stopLeader() {
            GroupLeader previous = leader;
            leader = null;
            if (previous != null) {
                previous.stop();
            }
        }
    }

    /** {@code snapshot} and {@code history} come from the same checkpoint. */
    public LogGroup(LogNodeContext node, ReplicatedLog log, GroupSnapshot snapshot, HistoryWriter history) {
        this.node = node;
        this.cuts = new CutParticipant(node, node.getGroup(), log, new GuardedRole());
        this.log = cuts.getGatedLog();
        this.state = new GroupState(node.getGroup(), node.topology().get(), snapshot, history);
        this.closureSpiller = new ClosureSpiller(node, state);
        this.warmUp = new TracerWarmUp(node, state);
        this.timelines = new TimelineRecorder(node, state);
    }

    @Override
    public void apply(List<byte[]> commands) {
        warmUp.onApplied(leader);
        for (byte[] encoded : commands) {
            GroupCommand command = GroupCommand.CODEC.decode(encoded);
            state.apply(command);
            closureSpiller.onApplied(command);
            if (command instanceof GroupCommand.AppendRecords append && append.timeMillis() > lastAppendMillis) {
                lastAppendMillis = append.timeMillis();
            }
            if (guard != null && command instanceof GroupCommand.ChangeLineage(LineageCommand change)) {
                guard.onApplied(change);
            } else if (leader != null) {
                leader.onApplied();
            }
        }
        cuts.onApplied();
    }

    @Override
    public void onLeadershipGained(long term) {
        onLeadershipLost();
        leaderTerm = term;
        cuts.onLeadershipGained(term);
        guard = new LossGuard(node, state.getLineage(), log, term, new GuardedRole());
        guard.start();
        checkedAsLeader = !guard.isAwaitingKnownWitness();
    }

    @Override
    public void onLeadershipLost() {
        cuts.onLeadershipLost();
        LossGuard previous = guard;
        guard = null;
        checkedAsLeader = false;
        if (previous != null) {
            previous.stop();
        }
    }

    public void onMessage(int senderNodeId, Message message) {
        if (guard != null && message instanceof ControlMessage.LineageEnvelope envelope) {
            guard.onMessage(senderNodeId, envelope);
            checkedAsLeader = !guard.isAwaitingKnownWitness();
        }
        if (message instanceof StreamMessage.FromShard request) {
            if (guard != null && state.getLineage().isStopped()) {
                node.send(
                        senderNodeId,
                        new StreamMessage.GroupStopped(state.getLineage().getError()));
                return;
            }
            if (getTopology().getVersion() > 0 && !state.getLayout().holdsStream(senderNodeId)) {
                node.send(
                        senderNodeId,
                        new StreamMessage.LayoutUpdate(getTopology().getChanges(), false));
            }
            if (leader != null) {
                leader.onShardMessage(senderNodeId, request);
            } else {
                node.send(senderNodeId, new StreamMessage.NotLeader(log.getLeaderReplica()));
            }
        } else if (message instanceof ControlMessage.CutRequest request) {
            cuts.onRequest(senderNodeId, request);
        } else if (leader != null && message instanceof ControlMessage control) {
            leader.onControlMessage(senderNodeId, control);
        }
    }

    /** Reports that the process {@code nodeId} runs, although one long task occupies its event loop. */
    public void onProcessStalled(int nodeId) {
        if (leader != null) {
            leader.onProcessStalled(nodeId);
        }
    }

    /** Reports that this node cannot take an append now, which is no failure of its sender. */
    public void onAppendDropped(int shardId) {
        ShardSession session = leader == null ? null : leader.findSession(shardId);
        if (session != null) {
            session.getStream().onAppendDropped();
        }
    }

    public GroupSnapshot createSnapshot() {
        return state.createSnapshot();
    }

    /** Returns what this replica has recorded of the latest repairs, whether or not it still leads. */
    public List<RepairTimeline> listTimelines() {
        return timelines.listTimelines();
    }

    /** Returns whether and why the group has stopped. */
    public LineageState getLineage() {
        return state.getLineage();
    }

    /** Returns whether this replica leads after a restart, and may yet stop for a loss. Any thread may call. */
    public boolean isAwaitingCheck() {
        return !checkedAsLeader && log.getLeaderReplica() == NodeIds.getReplica(node.nodeId());
    }

    /** Returns the time of the last append or heartbeat that this instance has applied, or 0. Any thread may call. */
    public long getLastAppendMillis() {
        return lastAppendMillis;
    }

    /** Returns the time of the last step that this instance has applied, or 0. Any thread may call. */
    public long getLastStepMillis() {
        return state.getLastStepMillis();
    }

    /** Returns a time that no request id in the history exceeds, or {@link Long#MAX_VALUE} if this replica has none. */
    public long getLatestRequestMillis() {
        return leader == null ? Long.MAX_VALUE : leader.getLatestRequestMillis();
    }

    public boolean isLeader() {
        return leader != null;
    }

    /** Returns the last term in which this replica has led, or 0. */
    public long getLeaderTerm() {
        return leaderTerm;
    }

    /** Returns whether this replica leads, and no run, repair, resubmission or layout transfer is in progress. */
    public boolean isLeaderIdle() {
        return leader != null && leader.isIdle();
    }

    /** Calls back with true once this replica is known to hold everything that was acknowledged before the call. */
    public void confirmLeadership(Consumer<Boolean> callback) {
        if (leader == null) {
            callback.accept(false);
        } else {
            leader.confirmLeadership(callback);
        }
    }

    @Override
    public Topology getTopology() {
        return state.getLayout().getTopology();
    }

    @Override
    public History getHistory() {
        return state.getHistory();
    }

    /** Returns the history that the constructor got, which also has copies that are incomplete or have moved away. */
    public History getStoredHistory() {
        return state.getStoredHistory();
    }

    @Override
    public long getExpiredBeforeMillis() {
        return state.getExpiredBeforeMillis();
    }

    /** Returns the epoch of the last committed repair. */
    public int getEpoch() {
        return state.getEpoch();
    }

    public RetainedWorklists getRetainedWorklists() {
        return state.getWorklists();
    }

    @Override
    public long getLossMillis() {
        return state.getLineage().getAcceptance().timeMillis();
    }

    public List<Fork> getForks() {
        return state.getPolicy().forks();
    }

    /** Returns whether expiry or an accepted loss may have removed records of the worklist of {@code epoch}. */
    public boolean mayLackWorklistRecords(int epoch) {
        long lossMillis = getLossMillis();
        return epoch <= state.getWorklists().incompleteEpoch()
                || state.getSavedClosures().stream()
                        .anyMatch(closure -> closure.epoch() == epoch && state.mayHaveLostMemberSteps(closure))
                || state.getCommitsAfter(epoch - 1).stream()
                        .limit(1)
                        .anyMatch(commit -> commit.selectorEndMillis() < lossMillis);
    }

    @Override
    public List<Closure> getSavedClosures() {
        return state.getSavedClosures();
    }

    /** Returns null unless the group holds all of the stream of {@code shardId}. */
    public @Nullable ChangeSource openChanges(int shardId) {
        if (!state.getLayout().holdsStream(shardId)) {
            return null;
        }
        return new ChangeSource(
                getHistory(),
                getTopology(),
                state.getLayout().getStoredStream(shardId).basePosition(),
                state.getStream(shardId).endPosition(),
                state.getStreamLineages().getLossMillis(shardId));
    }

    public List<StreamState> getStreams() {
        return List.copyOf(state.getStreams());
    }

    /** Returns whether the leader knows that a shard of its group cannot serve. */
    public boolean isShardDown(int shardId) {
        ShardSession session = leader == null ? null : leader.findSession(shardId);
        return session != null && session.isDown();
    }

    /** Returns whether the stream is closed. If not, the leader proposes to close it once its owner has no lease. */
    public boolean tryCloseStream(int shardId) {
        ShardSession session = leader == null ? null : leader.findSession(shardId);
        if (session != null) {
            session.closeIfLeaseExpired();
        }
        return !state.getStream(shardId).open();
    }

    @Override
    public boolean hasCommitted(long repairId) {
        return state.getCommitsAfter(0).stream().anyMatch(commit -> commit.repairId() == repairId);
    }

    @Override
    public List<Closure> getClosuresBefore(int epoch) {
        return state.getClosuresBefore(epoch);
    }

    @Override
    public @Nullable Closure findClosure(long repairId) {
        Stream<Closure> traced = leader == null
                ? Stream.of()
                : leader.getRuns().stream()
                        .filter(run -> run.getRepairId() == repairId)
                        .map(TraceRun::createPlanClosure)
                        .filter(Objects::nonNull);
        return Stream.concat(
                        state.getSavedClosures().stream()
                                .filter(closure -> closure.repairId() == repairId)
                                .map(state.getLayout().getRanges()::widenClosure),
                        traced)
                .findFirst()
                .orElse(null);
    }
}
