package dev.untaint.simulator.cluster;

import dev.untaint.analysis.history.ChangeSource;
import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.MemoryHistory;
import dev.untaint.analysis.history.StreamState;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.MetadataSnapshot;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.control.group.GroupSnapshot;
import dev.untaint.control.group.LogGroup;
import dev.untaint.control.group.RetainedWorklists;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Move;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.LayoutState;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.environment.ReplicatedLog;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.environment.ReplicaSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the logs have committed. It applies each entry, at the instant of its commit, to a follower that no fault
 * reaches, and keeps every record even after it has expired.
 */
public final class DurableState {
    /** The timestamp of something that has not happened. */
    public static final long NEVER = Long.MAX_VALUE;

    private final EventQueue events;
    private final LogNodeContext node;
    private final List<LogGroup> groups = new ArrayList<>();
    private Coordinator coordinator;
    private final List<DurableRecord> records = new ArrayList<>();
    private final Map<Integer, Long> firstEndPositions = new HashMap<>();
    private final List<Long> commitTimestamps = new ArrayList<>();
    private final List<Long> doneTimestamps = new ArrayList<>();
    private final List<Long> sweptTimestamps = new ArrayList<>();
    private final List<Consumer<DurableRecord>> listeners = new ArrayList<>();

    private final Map<Long, Selector> createdSelectors = new HashMap<>();
    private final Map<Long, RepairTimes> repairTimes = new HashMap<>();
    private final Map<Long, Long> cancelledMillis = new HashMap<>();

    /** The simulated time and the logical time at which a repair's creation became durable. */
    public record RepairTimes(long createdMillis, long createdTimestamp) {}

    /** The followers never lead, so they never propose. */
    private static final class UnusedLog implements ReplicatedLog {
        @Override
        public void propose(long term, byte[] command) {
            throw new IllegalStateException("a follower proposed a command for term " + term);
        }

        @Override
        public long getPendingBytes() {
            return 0;
        }

        @Override
        public int getLeaderReplica() {
            return -1;
        }

        @Override
        public String getError() {
            return "";
        }

        @Override
        public void reportCorruption(String reason) {
            throw new IllegalStateException("a follower reported corruption: " + reason);
        }
    }

    DurableState(EventQueue events, LogNodeContext node) {
        this.events = events;
        this.node = node;
        coordinator = new Coordinator(node, new UnusedLog(), MetadataSnapshot.EMPTY);
    }

    void addGroup() {
        groups.add(createFollower(groups.size()));
    }

    /** Replaces the state of {@code group}, whose log now consists of {@code entries}. */
    void restoreGroup(int group, List<ReplicaSet.Entry> entries) {
        groups.set(group, createFollower(group));
        entries.forEach(entry -> groups.get(group).apply(entry.commands()));
    }

    void restoreMetadata(List<ReplicaSet.Entry> entries) {
        coordinator = new Coordinator(node, new UnusedLog(), MetadataSnapshot.EMPTY);
        entries.forEach(entry -> coordinator.apply(entry.commands()));
    }

    private LogGroup createFollower(int group) {
        var follower = new LogNodeContext(
                NodeIds.ofLogNode(group, 0),
                node.topology(),
                node.fileGroupCount(),
                node.environment(),
                node.clusterClock(),
                node.retentionMillis(),
                node.maxClosureSize(),
                node.tracerBudget());
        return new LogGroup(follower, new UnusedLog(), GroupSnapshot.EMPTY, new MemoryHistory(node.topology()));
    }

    public void addListener(Consumer<DurableRecord> listener) {
        listeners.add(listener);
    }

    void applyGroupEntry(int group, List<byte[]> commands) {
        long timestamp = events.createTimestamp();
        commands.forEach(command -> applyGroupCommand(group, command, timestamp));
    }

    /** The history from before the command hides copied records, so each record is taken once, when it is appended. */
    @SuppressWarnings("ReferenceEquality")
    private void applyGroupCommand(int group, byte[] command, long timestamp) {
        History history = getHistory(group);
        Topology topology = groups.get(group).getTopology();
        long fromOffset = history.getEndOffset();
        int closureCount = getClosures(group).size();
        groups.get(group).apply(List.of(command));
        if (getHistory(group) != history) {
            events.log(() -> "durable: log group " + group + " has "
                    + groups.get(group).getTopology().getChanges());
            groups.get(group)
                    .getStreams()
                    .forEach(stream -> firstEndPositions.putIfAbsent(stream.shardId(), stream.endPosition()));
        }
        getClosures(group).stream().skip(closureCount).forEach(closure -> events.log(() -> describeClosure(closure)));
        history.scan(fromOffset, history.getEndOffset(), stored -> {
            var record = new DurableRecord(
                    timestamp, topology.getShard(stored.shardId()), stored.position(), stored.record());
            events.log(() -> "durable on " + stored.shardId() + " at " + stored.position() + ": " + stored.record());
            records.add(record);
            listeners.forEach(listener -> listener.accept(record));
            return true;
        });
    }

    private static String describeClosure(Closure closure) {
        return "durable: closure " + closure.epoch() + " with causes:"
                + closure.batches().stream()
                        .flatMap(batch -> IntStream.range(0, batch.size())
                                .mapToObj(index -> " " + batch.ids()[index] + "<-" + batch.causes()[index]))
                        .collect(Collectors.joining());
    }

    void applyMetadataEntry(List<byte[]> commands) {
        coordinator.apply(commands);
        events.log(() -> "durable: transfer " + coordinator.getLayoutStatus().transfer());
        for (Repair repair : getRepairs()) {
            events.log(() -> "durable: repair " + repair.id() + " is " + repair.state());
            repairTimes.computeIfAbsent(
                    repair.id(), _ -> new RepairTimes(events.getMillis(), events.createTimestamp()));
            createdSelectors.putIfAbsent(repair.id(), repair.selector());
            if (repair.state() instanceof Repair.Cancelled) {
                cancelledMillis.putIfAbsent(repair.id(), events.getMillis());
            }
            Repair.Committed commit = repair.findCommit();
            if (commit != null && commit.epoch() > commitTimestamps.size()) {
                commitTimestamps.add(events.createTimestamp());
            }
            if (commit != null && repair.findSettlement() != null && commit.epoch() > doneTimestamps.size()) {
                doneTimestamps.add(events.createTimestamp());
            }
            if (repair.state() instanceof Repair.Done done && done.commit().epoch() > sweptTimestamps.size()) {
                sweptTimestamps.add(events.createTimestamp());
            }
        }
    }

    /** Returns the records of all streams in commit order, without query batches. */
    public List<DurableRecord> getRecords() {
        return records;
    }

    public List<Repair> getRepairs() {
        return coordinator.listStatuses().stream().map(RepairStatus::repair).toList();
    }

    /** Returns the selector with its id lists, which a repair drops when it ends. */
    public Selector getCreatedSelector(long repairId) {
        return Objects.requireNonNull(createdSelectors.get(repairId));
    }

    public RepairTimes getRepairTimes(long repairId) {
        return Objects.requireNonNull(repairTimes.get(repairId));
    }

    /** Returns the simulated time at which the cancellation became durable. */
    public long getCancelledMillis(long repairId) {
        return Objects.requireNonNull(cancelledMillis.get(repairId));
    }

    /** Returns the number of committed repairs. */
    public int getEpoch() {
        return commitTimestamps.size();
    }

    /** Returns the last epoch whose repair is done, and has ended its sweep. */
    public int getDoneEpoch() {
        return sweptTimestamps.size();
    }

    public long getCommitTimestamp(int epoch) {
        return epoch <= commitTimestamps.size() ? commitTimestamps.get(epoch - 1) : NEVER;
    }

    /** Passes each record to {@code action} in commit order, with the epoch that its stream has activated by then. */
    public void forEachRecordWithEpoch(ObjIntConsumer<DurableRecord> action) {
        Map<Integer, Integer> epochsByShard = new HashMap<>();
        for (DurableRecord durable : records) {
            if (durable.record() instanceof StreamRecord.Activation activation) {
                findInheritingShards(durable).forEach(shard -> epochsByShard.put(shard.id(), activation.epoch()));
            }
            action.accept(durable, epochsByShard.getOrDefault(durable.shard().id(), 0));
        }
    }

    public long getSweptTimestamp(int epoch) {
        return epoch <= sweptTimestamps.size() ? sweptTimestamps.get(epoch - 1) : NEVER;
    }

    /** Returns when an administrator could first see the repair as done, which may precede its sweep. */
    public long getDoneTimestamp(int epoch) {
        return epoch <= doneTimestamps.size() ? doneTimestamps.get(epoch - 1) : NEVER;
    }

    /** Returns the committed closures that {@code group} has saved, in epoch order. */
    public List<Closure> getClosures(int group) {
        return groups.get(group).getSavedClosures();
    }

    public List<StreamState> getStreams() {
        return groups.stream().flatMap(group -> group.getStreams().stream()).toList();
    }

    /** Returns the time from which no log group has expired a record. */
    public long getExpiredBeforeMillis() {
        return groups.stream()
                .mapToLong(group -> group.createSnapshot().expiredBeforeMillis())
                .max()
                .orElse(0);
    }

    public @Nullable ChangeSource openChanges(ShardInfo shard) {
        return groups.get(shard.group()).openChanges(shard.id());
    }

    /** Returns the layout that all log groups have, or null if they differ. */
    public @Nullable Topology findCommonTopology() {
        Topology topology = groups.getFirst().getTopology();
        return groups.stream()
                        .limit(topology.getGroupCount())
                        .allMatch(group -> group.getTopology().getVersion() == topology.getVersion())
                ? topology
                : null;
    }

    public History getHistory(int group) {
        return groups.get(group).getHistory();
    }

    public RetainedWorklists getRetainedWorklists(int group) {
        return groups.get(group).getRetainedWorklists();
    }

    /** Returns the layout of a log group, which has a split before the metadata group does. */
    public Topology getTopology(int group) {
        return groups.get(group).getTopology();
    }

    /** Returns the layout that the metadata group has committed. */
    public Topology getTopology() {
        return coordinator.getLayoutStatus().topology();
    }

    /** Returns whether each group of the layout has all of its changes. */
    public boolean isLayoutFollowed() {
        Topology topology = getTopology();
        return groups.stream()
                .limit(topology.getGroupCount())
                .allMatch(group -> group.getTopology().getVersion() >= topology.getVersion());
    }

    public boolean hasMember(int nodeId) {
        return coordinator.hasMember(nodeId);
    }

    public List<Move> getMoves() {
        return coordinator.getPlacementStatus().state().moves();
    }

    public boolean isHandingOver() {
        LayoutState.Transfer transfer = coordinator.getLayoutStatus().transfer();
        return transfer != null && transfer.handingOver();
    }

    public boolean hasTransfer() {
        return coordinator.getLayoutStatus().transfer() != null;
    }

    /** Returns the shard of {@code durable}, and the shards that were later split from a stream with that record. */
    public List<ShardInfo> findInheritingShards(DurableRecord durable) {
        Set<Integer> shardIds = new TreeSet<>(List.of(durable.shard().id()));
        for (LayoutChange change : getTopology().getChanges()) {
            if (change instanceof LayoutChange.SplitShard split
                    && shardIds.contains(split.sourceShardId())
                    && durable.position() <= firstEndPositions.getOrDefault(split.shardId(), 0L)) {
                shardIds.add(split.shardId());
            }
        }
        return shardIds.stream().map(getTopology()::getShard).toList();
    }
}
