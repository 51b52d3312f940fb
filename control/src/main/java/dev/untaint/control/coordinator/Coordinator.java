package dev.untaint.control.coordinator;

import dev.untaint.control.backup.CutDriver;
import dev.untaint.control.backup.CutParticipant;
import dev.untaint.control.lineage.LineageCommand;
import dev.untaint.control.lineage.LineageState;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.control.lineage.LossGuard;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.ReplacementTable;
import dev.untaint.model.repair.Policy;
import dev.untaint.model.topology.LayoutState;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.environment.ReplicatedLog;
import dev.untaint.protocol.environment.ReplicatedStateMachine;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.LineageMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.PlacementMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One replica of the metadata group. It runs on the log node's owner thread, and coordinates repairs while it leads.
 *
 * <p>This class is the one place that changes the role. A new leader knows every commit record, so it aborts all other
 * attempts simply by not naming them, and traces the uncommitted repairs again.
 */
public final class Coordinator implements ReplicatedStateMachine {
    /** What a repair is blocked on while the metadata group cannot commit. */
    public static final String METADATA_GROUP_NAME = "metadata group";

    static {
        // These are first used while commands are held.
        Codecs.generateCodecs(MetadataCommand.Commit.class);
    }

    private final LogNodeContext node;
    private final ReplicatedLog log;
    private final MetadataState state;
    private final Map<Long, RepairProgress> progressByRepair = new HashMap<>();
    private final CutParticipant cuts;
    private @Nullable CutDriver cutDriver;
    private @Nullable LossGuard guard;
    private @Nullable MetadataResumption resumption;
    private @Nullable CoordinatorLeader leader;

    /** The leader roles, as the term's {@link LossGuard} starts and stops them. */
    private final class GuardedRole implements LossGuard.Machine, CutParticipant.Machine {
        @Override
        public byte[] encodeCommand(LineageCommand command) {
            return MetadataCommand.CODEC.encode(new MetadataCommand.ChangeLineage(command));
        }

        @Override
        public List<Integer> listWitnessLogIds() {
            return IntStream.range(0, state.getLayout().getTopology().getGroupCount())
                    .boxed()
                    .toList();
        }

        @Override
        public void startLeader(ReplicatedLog termLog, long term) {
            stopLeader();
            if (state.getLineage().isResuming()) {
                resumption = new MetadataResumption(
                        new CoordinatorTerm(node, state, termLog, term),
                        Objects.requireNonNull(guard),
                        () -> startLeader(termLog, term));
            } else {
                leader = new CoordinatorLeader(node, state, termLog, term, progressByRepair);
                cutDriver = new CutDriver(node, term, Coordinator.this::getRequiredGroupCount);
            }
        }

        @Override
        public boolean isServing() {
            return leader != null && guard != null && guard.isConfirmed();
        }

        @Override
        public void confirmLeadership(Consumer<Boolean> callback) {
            submit(new MetadataCommand.Barrier(), result -> callback.accept(result instanceof CommandResult.Accepted));
        }

        @Override
        public void stopLeader() {
            CutDriver previousDriver = cutDriver;
            cutDriver = null;
            if (previousDriver != null) {
                previousDriver.stop();
            }
            if (resumption != null) {
                resumption.stop();
                resumption = null;
            }
            CoordinatorLeader previous = leader;
            leader = null;
            if (previous != null) {
                previous.stop();
            }
        }
    }

    public Coordinator(LogNodeContext node, ReplicatedLog log, MetadataSnapshot snapshot) {
        this.node = node;
        this.cuts = new CutParticipant(node, LogIds.METADATA, log, new GuardedRole());
        this.log = cuts.getGatedLog();
        this.state = new MetadataState(node.topology().get(), snapshot);
    }

    @Override
    public void apply(List<byte[]> commands) {
        for (byte[] encoded : commands) {
            MetadataCommand command = MetadataCommand.CODEC.decode(encoded);
            CommandResult result = state.apply(command);
            if (command instanceof MetadataCommand.ChangeLineage(LineageCommand.StartBranch _)) {
                ProgressMonitor.recordCoordinatorChange(state, progressByRepair, node.getMonotonicMillis());
            }
            if (guard != null && command instanceof MetadataCommand.ChangeLineage(LineageCommand change)) {
                guard.onApplied(change);
            } else if (resumption != null) {
                resumption.onApplied(result);
            } else if (leader != null) {
                leader.onApplied(result);
            }
        }
        cuts.onApplied();
    }

    @Override
    public void onLeadershipGained(long term) {
        onLeadershipLost();
        cuts.onLeadershipGained(term);
        guard = new LossGuard(node, state.getLineage(), log, term, new GuardedRole());
        guard.start();
    }

    @Override
    public void onLeadershipLost() {
        cuts.onLeadershipLost();
        LossGuard previous = guard;
        guard = null;
        if (previous != null) {
            previous.stop();
        }
    }

    /** Returns whether {@code message} is for the metadata group, and not for the node's log group. */
    public static boolean isReceiver(Message message) {
        return message instanceof ControlMessage.GroupReport
                || message instanceof PlacementMessage.Heartbeat
                || message instanceof ControlMessage.CutReply
                || (message instanceof ControlMessage.CutRequest request && request.logId() == LogIds.METADATA)
                || (message instanceof ControlMessage.LineageEnvelope envelope
                        && envelope.receiverLogId() == LogIds.METADATA);
    }

    public void onMessage(int senderNodeId, Message message) {
        if (leader != null && message instanceof ControlMessage.GroupReport report) {
            leader.onReport(senderNodeId, report);
        } else if (message instanceof PlacementMessage.Heartbeat heartbeat) {
            onHeartbeat(senderNodeId, heartbeat);
        } else if (message instanceof ControlMessage.CutRequest request) {
            cuts.onRequest(senderNodeId, request);
        } else if (cutDriver != null && message instanceof ControlMessage.CutReply reply) {
            cutDriver.onReply(senderNodeId, reply);
        } else if (guard != null && message instanceof ControlMessage.LineageEnvelope envelope) {
            guard.onMessage(senderNodeId, envelope);
            if (leader != null && envelope.body() instanceof LineageMessage.StateRequest request) {
                guard.send(envelope.senderLogId(), MetadataResumption.createReply(state, request));
            } else if (resumption != null && envelope.body() instanceof LineageMessage.StateReply reply) {
                resumption.onReply(envelope.senderLogId(), reply);
            }
        }
    }

    /** Reports that the process {@code nodeId} runs, although one long task occupies its event loop. */
    public void onProcessStalled(int nodeId) {
        if (leader != null) {
            leader.getPlacementControl().onProcessStalled(nodeId);
        }
    }

    /** Followers answer too, so that nodes find each other while this group has no leader. */
    private void onHeartbeat(int senderNodeId, PlacementMessage.Heartbeat heartbeat) {
        CoordinatorLeader confirmedLeader = guard != null && guard.isConfirmed() ? leader : null;
        if (confirmedLeader != null) {
            confirmedLeader.getPlacementControl().onHeartbeat(senderNodeId, heartbeat);
        }
        Topology topology = state.getLayout().getTopology();
        node.send(
                senderNodeId,
                new PlacementMessage.Update(
                        state.getPlacement().getTable().createDelta(heartbeat.tableVersion()),
                        topology.getVersion() > heartbeat.layoutVersion() ? topology.getChanges() : List.of(),
                        confirmedLeader != null));
    }

    public PlacementStatus getPlacementStatus() {
        return new PlacementStatus(
                state.getLayout().getTopology(),
                state.getPlacement().createSnapshot(),
                leader == null ? Map.of() : leader.getPlacementControl().listReports(),
                leader != null && leader.getPlacementControl().awaitsHeartbeats());
    }

    public boolean hasMember(int nodeId) {
        return state.getPlacement().getTable().findMember(nodeId) != null;
    }

    /** Returns null only if no process has had {@code name}. */
    public Member.@Nullable State findMemberState(String name) {
        return state.getPlacement().findMemberState(name);
    }

    /** Returns why {@code member} cannot be saved, or an empty string. */
    public String findMemberConflict(Member member) {
        return state.getPlacement().findConflict(member);
    }

    /** Returns whether and why the metadata group has stopped. */
    public LineageState getLineage() {
        return state.getLineage();
    }

    public ReplacementTable getReplacements() {
        return state.getReplacements();
    }

    public MetadataSnapshot createSnapshot() {
        return state.createSnapshot();
    }

    public boolean isLeader() {
        return leader != null;
    }

    /** Returns whether this replica leads, and no run, repair, resubmission or layout transfer is in progress. */
    public boolean isLeaderIdle() {
        return leader != null && leader.isIdle();
    }

    /** Returns the log groups that must check this log before {@link #submit} accepts a command. */
    public List<Integer> listAwaitedGroups() {
        return guard == null ? List.of() : guard.listAwaitedLogIds();
    }

    /** Returns whether this replica leads, and {@code group} has a leader and has not stopped for a loss. */
    public boolean isGroupRunning(int group) {
        return guard != null && guard.isWitnessRunning(group);
    }

    /** Proposes an administrator's command, and calls back with its outcome. */
    public void submit(MetadataCommand command, Consumer<CommandResult> callback) {
        if (leader == null || guard == null || !guard.isConfirmed()) {
            callback.accept(new CommandResult.Unavailable());
        } else {
            leader.propose(command, callback);
        }
    }

    /** See {@link CutDriver#takeCut}. */
    public void takeCut(Consumer<CutDriver.Result> callback) {
        if (cutDriver == null) {
            callback.accept(new CutDriver.Result.Failed("this node is not the coordinator"));
        } else {
            cutDriver.takeCut(callback);
        }
    }

    /** This log has receipts of the cluster file's groups even before the layout has them. */
    private int getRequiredGroupCount() {
        LayoutState.Transfer transfer = state.getLayout().getState().transfer();
        return Math.max(
                Math.max(
                        node.fileGroupCount().getAsInt(),
                        state.getLayout().getTopology().getGroupCount()),
                transfer == null ? 0 : transfer.change().group() + 1);
    }

    /** Returns the age of the newest complete backup's cut, or null without a backup or the cluster time. */
    public @Nullable Double findBackupLagSeconds() {
        OptionalLong nowMillis = node.clusterClock().findMillis();
        return state.getBackupMillis() == 0 || nowMillis.isEmpty()
                ? null
                : Double.valueOf(Math.max(0, nowMillis.getAsLong() - state.getBackupMillis()) / 1e3);
    }

    /** Returns whether all effects wait, for the release after a restore or for a reapply. */
    public boolean isHoldingEffects() {
        return getPolicy().holdsAllEffects();
    }

    public Policy getPolicy() {
        return state.getPolicies().getPolicy();
    }

    /** Returns null if the repair is unknown. A follower knows only the durable part of a status. */
    public @Nullable RepairStatus findStatus(long repairId) {
        Repair repair = state.findRepair(repairId);
        return repair == null ? null : createStatus(repair);
    }

    /** Returns the number of committed repairs. */
    public int getEpoch() {
        return state.getEpoch();
    }

    public AdminRecords getAdminRecords() {
        return state.getAdminRecords();
    }

    public List<RepairStatus> listStatuses() {
        return state.getRepairs().stream().map(this::createStatus).toList();
    }

    /** Returns whether the groups' leaders hold the closure of an uncommitted repair, and has it traced if not. */
    public boolean requestClosure(long repairId) {
        return requestClosure(repairId, Long.MIN_VALUE);
    }

    /** Likewise for a closure with all that was durable at {@code afterMillis}, on this node's monotonic clock. */
    public boolean requestClosure(long repairId, long afterMillis) {
        return leader != null && leader.requestClosure(repairId, afterMillis);
    }

    /** A follower knows only the durable part of the status. */
    public LayoutStatus getLayoutStatus() {
        return leader != null
                ? leader.createLayoutStatus()
                : new LayoutStatus(
                        state.getLayout().getTopology(),
                        state.getLayout().getState().transfer(),
                        0,
                        METADATA_GROUP_NAME);
    }

    /** Returns the source of the statuses of containments and resubmissions, or null unless this replica leads. */
    public @Nullable PolicyControl findPolicyControl() {
        return leader == null ? null : leader.getPolicyControl();
    }

    private RepairStatus createStatus(Repair repair) {
        return leader == null ? RepairStatus.of(repair) : leader.createStatus(repair);
    }
}
