package dev.untaint.simulator.environment;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.lineage.LossAcceptance;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.environment.ReplicatedLog;
import dev.untaint.protocol.environment.ReplicatedStateMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The contract of {@link ReplicatedLog}, modelled without a consensus protocol: one list of committed entries, which
 * only the leader of the current term extends, and only while it reaches a majority. A new leader keeps an arbitrary
 * prefix of the uncommitted proposals. A deposed leader finds out late.
 */
public final class ReplicaSet<M extends ReplicatedStateMachine> {
    private static final long HEARTBEAT_MICROS = 100_000;
    private static final double CHECKPOINT_PROBABILITY = 0.03;
    private static final double SNAPSHOT_TRANSFER_PROBABILITY = 0.02;
    private static final double PARTIAL_BATCH_PROBABILITY = 0.2;

    public record Entry(long term, List<byte[]> commands) {}

    record SavedState<M extends ReplicatedStateMachine>(int entryCount, Checkpoint<M> checkpoint) {}

    private final String name;
    private final EventQueue events;
    private final SimulatedNetwork network;
    private final Function<M, Checkpoint<M>> checkpointer;
    private final Consumer<List<byte[]>> onCommit;
    private final SavedState<M> emptyState;
    private final List<SavedState<M>> savedStates;
    private final List<Replica<M>> replicas = new ArrayList<>();
    private final List<Entry> entries = new ArrayList<>();
    private final List<byte[]> proposals = new ArrayList<>();
    private @Nullable Replica<M> leader;
    private LossAcceptance lossAcceptance = LossAcceptance.NONE;
    private final long[] fsyncDelaysMicros = new long[NodeIds.REPLICA_COUNT];
    private final long[] durableIndexes = new long[NodeIds.REPLICA_COUNT];

    /** The time of each of {@link #proposals}. */
    private final List<Long> proposalMicros = new ArrayList<>();

    /** When the last command was proposed that its own leader has committed. */
    private long committedProposalMicros;

    private long proposalCount;
    private int transferCount;
    private long term;
    private long electionMicros;
    private boolean isCommitScheduled;
    private boolean isStalled;

    /** {@code onCommit} gets the commands of each entry at the instant at which it becomes durable. */
    public ReplicaSet(
            String name,
            EventQueue events,
            SimulatedNetwork network,
            Checkpoint<M> empty,
            Function<M, Checkpoint<M>> checkpointer,
            Consumer<List<byte[]>> onCommit) {
        this.name = name;
        this.events = events;
        this.network = network;
        this.checkpointer = checkpointer;
        this.onCommit = onCommit;
        emptyState = new SavedState<>(0, empty);
        savedStates = new ArrayList<>(Collections.nCopies(NodeIds.REPLICA_COUNT, emptyState));
        events.schedule(events.drawMicros(1, 100), this::runHeartbeat);
    }

    /** Creates a replica from its node's newest checkpoint, or from nothing if its disk {@code isWiped}. */
    public Replica<M> startReplica(LogNodeContext node, SimulatedProcess process, boolean isWiped) {
        int index = NodeIds.getReplica(node.nodeId());
        if (isWiped) {
            savedStates.set(index, emptyState);
        }
        Replica<M> replica = new Replica<>(this, node, process, savedStates.get(index));
        replicas.removeIf(old -> old.getProcess().isCrashed());
        replicas.add(replica);
        return replica;
    }

    /** Returns the replica that was elected for the current term, unless it has stepped down. */
    public @Nullable Replica<M> findLeader() {
        return leader;
    }

    /** While the disks are stalled, the leader stays in office but commits nothing. */
    public void setStalled(boolean isStalled) {
        this.isStalled = isStalled;
    }

    /** Starts a new term if any replica reaches a majority. */
    public void electLeader() {
        List<Replica<M>> candidates = replicas.stream().filter(this::hasQuorum).toList();
        if (!candidates.isEmpty()) {
            startTerm(events.drawElement(candidates));
        }
    }

    /** Delays each fsync of {@code replica}. As in Ratis, a commit needs the leader's fsync and one follower's. */
    public void setFsyncDelay(int replica, long delayMicros) {
        fsyncDelaysMicros[replica] = delayMicros;
    }

    /** Returns how often a leader has passed on its leadership for a verdict. */
    public int getTransferCount() {
        return transferCount;
    }

    /** Indexes count proposals, whether or not they commit. */
    long getLastIndex() {
        return proposalCount;
    }

    long getDurableIndex(int replica) {
        return durableIndexes[replica];
    }

    /** A replica that the leader reaches has fsynced a proposal after its delay. */
    private void scheduleFsyncs(Replica<M> current) {
        long index = proposalCount;
        for (Replica<M> replica : replicas) {
            int replicaIndex = replica.getIndex();
            if (!isStalled && durableIndexes[replicaIndex] < index && isConnected(current, replica)) {
                events.schedule(
                        fsyncDelaysMicros[replicaIndex],
                        () -> durableIndexes[replicaIndex] = Math.max(durableIndexes[replicaIndex], index));
            }
        }
    }

    private long getCommitDelayMicros() {
        Replica<M> current = leader;
        if (current == null) {
            return 0;
        }
        int index = current.getIndex();
        return Math.max(
                fsyncDelaysMicros[index],
                Math.min(
                        fsyncDelaysMicros[(index + 1) % NodeIds.REPLICA_COUNT],
                        fsyncDelaysMicros[(index + 2) % NodeIds.REPLICA_COUNT]));
    }

    private void followVerdict(Replica<M> current) {
        current.getSuccessors().stream()
                .flatMap(successor -> replicas.stream().filter(replica -> replica.getIndex() == successor))
                .filter(replica -> isConnected(current, replica) && !replica.isUnfit(replica.getIndex()))
                .findFirst()
                .ifPresent(successor -> {
                    transferCount++;
                    startTerm(successor);
                });
    }

    private void startTerm(Replica<M> elected) {
        long electedTerm = ++term;
        events.log(() -> name + " elects " + elected.getNodeId() + " for term " + electedTerm);
        commitProposals(events.getRandom().nextInt(proposals.size() + 1));
        clearProposals();
        leader = elected;
        postponeElection();
        int entryCount = entries.size();
        elected.getProcess().executeAfter(events.drawMicros(1, 20), () -> {
            if (term == electedTerm) {
                elected.becomeLeader(electedTerm, entryCount);
            }
        });
    }

    public List<Entry> copyEntries() {
        return List.copyOf(entries);
    }

    /**
     * Breaks the contract: the log, and its term, become those of {@code copy}. Each replica must have crashed, or be a
     * follower that has applied no entry beyond {@code copy}.
     */
    public void replaceEntries(List<Entry> copy) {
        entries.clear();
        entries.addAll(copy);
        clearProposals();
        Collections.fill(savedStates, emptyState);
        leader = null;
        term = copy.isEmpty() ? 0 : copy.getLast().term();
    }

    /** Delivers the heartbeat and entries that have waited in the socket of a replica that was paused. */
    public void deliverDelayedEntries() {
        for (Replica<M> replica : replicas) {
            if (replica.getProcess().isRunning() && replica.getAppliedCount() > 0) {
                replica.onHeartbeat(term, replica.getLeaderReplica(), events.getMicros());
                replica.applyUpTo(entries.size());
            }
        }
    }

    public void setLossAcceptance(LossAcceptance lossAcceptance) {
        this.lossAcceptance = lossAcceptance;
    }

    LossAcceptance getLossAcceptance() {
        return lossAcceptance;
    }

    boolean hasCurrentReplica() {
        return replicas.stream().anyMatch(replica -> !replica.getProcess().isCrashed() && replica.hasBeenCurrent());
    }

    Entry getEntry(int index) {
        return entries.get(index);
    }

    void propose(long proposalTerm, byte[] command) {
        if (proposalTerm == term) {
            proposals.add(command);
            proposalMicros.add(events.getMicros());
            proposalCount++;
            scheduleCommit();
        }
    }

    private void clearProposals() {
        proposals.clear();
        proposalMicros.clear();
    }

    long getMicros() {
        return events.getMicros();
    }

    /** A real replica receives a command later than this, and also counts those that were never acknowledged. */
    long getCommittedProposalMicros() {
        return committedProposalMicros;
    }

    void onStepDown(long formerTerm) {
        if (formerTerm == term) {
            leader = null;
        }
    }

    private void scheduleCommit() {
        if (!isCommitScheduled && !proposals.isEmpty()) {
            isCommitScheduled = true;
            events.schedule(getCommitDelayMicros() + events.getRandom().nextLong(300, 3_000), this::commitBatch);
        }
    }

    private void commitBatch() {
        isCommitScheduled = false;
        Replica<M> current = leader;
        if (current == null || isStalled || proposals.isEmpty() || !hasQuorum(current)) {
            return;
        }
        boolean isPartial = events.drawBoolean(PARTIAL_BATCH_PROBABILITY);
        int count = isPartial ? 1 + events.getRandom().nextInt(proposals.size()) : proposals.size();
        committedProposalMicros = proposalMicros.get(count - 1);
        commitProposals(count);
        int entryCount = entries.size();
        current.getProcess().executeAfter(events.getRandom().nextLong(50, 1_000), () -> current.applyUpTo(entryCount));
        scheduleCommit();
    }

    private void commitProposals(int count) {
        List<byte[]> batch = proposals.subList(0, count);
        Entry entry = new Entry(term, List.copyOf(batch));
        batch.clear();
        proposalMicros.subList(0, count).clear();
        entries.add(entry);
        onCommit.accept(entry.commands());
    }

    private void runHeartbeat() {
        events.schedule(HEARTBEAT_MICROS, this::runHeartbeat);
        Replica<M> current = leader;
        if (current != null && hasQuorum(current)) {
            postponeElection();
            scheduleCommit();
            for (Replica<M> replica : replicas) {
                if (isConnected(current, replica)) {
                    replicate(current, replica);
                }
            }
            scheduleFsyncs(current);
            followVerdict(current);
        } else if (events.getMicros() >= electionMicros) {
            electLeader();
        }
        replicas.forEach(replica -> replica.checkStepDownTimeout(events.getMicros()));
    }

    private void postponeElection() {
        electionMicros = events.getMicros() + events.drawMicros(300, 1_500);
    }

    private void replicate(Replica<M> current, Replica<M> replica) {
        replica.onHeartbeat(term, current.getIndex(), events.getMicros() + events.drawMicros(400, 6_000));
        if (!current.equals(replica)) {
            SavedState<M> snapshot = savedStates.get(current.getIndex());
            if (snapshot.entryCount() > replica.getAppliedCount()
                    && events.drawBoolean(SNAPSHOT_TRANSFER_PROBABILITY)) {
                replica.restore(snapshot);
            }
            replica.applyUpTo(entries.size());
        }
        if (events.drawBoolean(CHECKPOINT_PROBABILITY)) {
            Checkpoint<M> checkpoint = checkpointer.apply(replica.getStateMachine());
            savedStates.set(replica.getIndex(), new SavedState<>(replica.getAppliedCount(), checkpoint));
        }
    }

    private boolean hasQuorum(Replica<M> replica) {
        for (Replica<M> peer : replicas) {
            if (!peer.equals(replica) && isConnected(replica, peer)) {
                return true;
            }
        }
        return false;
    }

    private boolean isConnected(Replica<M> first, Replica<M> second) {
        return first.getProcess().isResponsive()
                && second.getProcess().isResponsive()
                && network.isReachable(first.getNodeId(), second.getNodeId())
                && network.isReachable(second.getNodeId(), first.getNodeId());
    }
}
