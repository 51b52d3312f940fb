package dev.untaint.simulator.environment;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.lineage.LossAcceptance;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.environment.ReplicaControl;
import dev.untaint.protocol.environment.ReplicatedLog;
import dev.untaint.protocol.environment.ReplicatedStateMachine;
import java.util.List;
import java.util.Set;

/** One process's replica of a {@link ReplicaSet}, with its state machine. A crash discards both. */
public final class Replica<M extends ReplicatedStateMachine> implements ReplicatedLog, ReplicaControl {
    private static final long NOT_LEADING = 0;

    private final ReplicaSet<M> replicaSet;
    private final LogNodeContext node;
    private final SimulatedProcess process;
    private M stateMachine;
    private List<Integer> successors = List.of();
    private Set<Integer> unfitReplicas = Set.of();
    private int appliedCount;
    private boolean hasBeenCurrent;
    private long leaderTerm = NOT_LEADING;
    private long pendingBytes;

    /** The time of this replica's start, or of its last proposal. */
    private long proposalMicros;

    private int leaderReplica = -1;
    private long stepDownMicros = Long.MAX_VALUE;

    Replica(ReplicaSet<M> replicaSet, LogNodeContext node, SimulatedProcess process, ReplicaSet.SavedState<M> saved) {
        hasBeenCurrent = replicaSet.hasCurrentReplica();
        this.replicaSet = replicaSet;
        proposalMicros = replicaSet.getMicros();
        this.node = node;
        this.process = process;
        stateMachine = saved.checkpoint().restore(node, this);
        appliedCount = saved.entryCount();
    }

    public M getStateMachine() {
        return stateMachine;
    }

    public int getNodeId() {
        return node.nodeId();
    }

    int getIndex() {
        return NodeIds.getReplica(node.nodeId());
    }

    SimulatedProcess getProcess() {
        return process;
    }

    int getAppliedCount() {
        return appliedCount;
    }

    void restore(ReplicaSet.SavedState<M> saved) {
        stepDown();
        stateMachine = saved.checkpoint().restore(node, this);
        appliedCount = saved.entryCount();
    }

    void applyUpTo(int entryCount) {
        while (appliedCount < entryCount) {
            ReplicaSet.Entry entry = replicaSet.getEntry(appliedCount++);
            if (entry.term() > leaderTerm) {
                stepDown();
            } else {
                entry.commands().forEach(command -> pendingBytes -= command.length);
            }
            stateMachine.apply(entry.commands());
        }
    }

    void becomeLeader(long term, int entryCount) {
        applyUpTo(entryCount);
        leaderTerm = term;
        leaderReplica = getIndex();
        stateMachine.onLeadershipGained(term);
    }

    void onHeartbeat(long term, int currentLeaderReplica, long nextStepDownMicros) {
        if (term > leaderTerm) {
            stepDown();
        }
        hasBeenCurrent |=
                appliedCount > 0 && replicaSet.getEntry(appliedCount - 1).term() == term;
        leaderReplica = currentLeaderReplica;
        stepDownMicros = nextStepDownMicros;
    }

    void checkStepDownTimeout(long nowMicros) {
        if (process.isRunning() && nowMicros >= stepDownMicros) {
            stepDownMicros = Long.MAX_VALUE;
            leaderReplica = -1;
            stepDown();
        }
    }

    private void stepDown() {
        if (leaderTerm != NOT_LEADING) {
            replicaSet.onStepDown(leaderTerm);
            leaderTerm = NOT_LEADING;
            pendingBytes = 0;
            stateMachine.onLeadershipLost();
        }
    }

    @Override
    public void propose(long term, byte[] command) {
        if (term == leaderTerm) {
            pendingBytes += command.length;
            proposalMicros = replicaSet.getMicros();
            replicaSet.propose(term, command);
        }
    }

    @Override
    public long getPendingBytes() {
        return pendingBytes;
    }

    @Override
    public long getAppliedIndex() {
        return appliedCount - 1L;
    }

    @Override
    public long getCommandAgeMillis() {
        return (replicaSet.getMicros() - Math.max(proposalMicros, replicaSet.getCommittedProposalMicros()))
                / EventQueue.MICROS_PER_MILLI;
    }

    @Override
    public int getLeaderReplica() {
        return leaderReplica;
    }

    @Override
    public long getLastIndex() {
        return replicaSet.getLastIndex();
    }

    @Override
    public long getDurableIndex(int replica) {
        return replicaSet.getDurableIndex(replica);
    }

    @Override
    public void setVerdict(List<Integer> successors, Set<Integer> unfitReplicas) {
        this.successors = successors;
        this.unfitReplicas = unfitReplicas;
    }

    List<Integer> getSuccessors() {
        return successors;
    }

    public boolean isUnfit(int replica) {
        return unfitReplicas.contains(replica);
    }

    @Override
    public String getError() {
        return "";
    }

    @Override
    public void reportCorruption(String reason) {
        throw new IllegalStateException("node " + getNodeId() + " reports corruption of an intact history: " + reason);
    }

    @Override
    public LossAcceptance getLossAcceptance() {
        return replicaSet.getLossAcceptance();
    }

    @Override
    public boolean hasBeenCurrent() {
        return hasBeenCurrent;
    }
}
