package dev.untaint.simulator.cluster;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.lineage.LossAcceptance;
import dev.untaint.simulator.environment.ReplicaSet;
import dev.untaint.simulator.environment.SimulatedStore;
import java.util.List;

/** A copy of the disks of a log group's three nodes. That of group 0 includes the metadata group. */
public final class GroupBackup {
    private final Cluster cluster;
    private final int group;
    private final List<ReplicaSet.Entry> groupEntries;
    private final List<ReplicaSet.Entry> metadataEntries;
    private final long lastRecordTimestamp;

    private GroupBackup(
            Cluster cluster, int group, List<ReplicaSet.Entry> groupEntries, List<ReplicaSet.Entry> metadataEntries) {
        this.cluster = cluster;
        this.group = group;
        this.groupEntries = groupEntries;
        this.metadataEntries = metadataEntries;
        List<DurableRecord> records = cluster.getDurableState().getRecords();
        lastRecordTimestamp = groupEntries.isEmpty() || records.isEmpty()
                ? -1
                : records.getLast().timestamp();
    }

    public static GroupBackup create(Cluster cluster, int group) {
        return new GroupBackup(
                cluster,
                group,
                cluster.getGroupLog(group).copyEntries(),
                cluster.getMetadataLog().copyEntries());
    }

    public static GroupBackup createEmpty(Cluster cluster, int group) {
        return new GroupBackup(cluster, group, List.of(), List.of());
    }

    /**
     * Restarts the group's nodes on this copy, so that every later entry is lost. {@link DurableState#getRecords} keeps
     * the lost records.
     */
    public void restore() {
        restoreNodes(cluster.getLogNodes().stream()
                .filter(node -> NodeIds.getGroup(node.getNodeId()) == group)
                .toList());
    }

    /** Returns whether {@code durable} is of this group, and was committed after this copy. */
    public boolean lacksRecord(DurableRecord durable) {
        return durable.shard().group() == group && durable.timestamp() > lastRecordTimestamp;
    }

    /** Restarts only {@code nodes}. The others must have crashed, or have applied nothing beyond this copy. */
    public void restoreNodes(List<LogNode> nodes) {
        nodes.forEach(node -> node.getProcess().crash());
        cluster.getGroupLog(group).replaceEntries(groupEntries);
        cluster.getDurableState().restoreGroup(group, groupEntries);
        if (group == NodeIds.METADATA_GROUP) {
            cluster.getMetadataLog().replaceEntries(metadataEntries);
            cluster.getDurableState().restoreMetadata(metadataEntries);
        }
        nodes.forEach(node -> node.restart(SimulatedStore.Recovery.INTACT));
    }

    /** Does what {@code untaint cluster accept-loss} does for this group. The cluster time must be known. */
    public void acceptLoss() {
        long timeMillis =
                cluster.getMetadataNodes().getFirst().findAgreedTimeMillis().orElseThrow();
        var acceptance = new LossAcceptance(timeMillis, "root", "the simulator restored a backup");
        cluster.getGroupLog(group).setLossAcceptance(acceptance);
        if (group == NodeIds.METADATA_GROUP) {
            cluster.getMetadataLog().setLossAcceptance(acceptance);
        }
    }
}
