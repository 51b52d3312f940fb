package dev.untaint.core.coordinator;

import java.util.List;

/** The immutable state of the metadata group at a checkpoint. */
public record MetadataSnapshot(
        List<Repair> repairs,
        long lastRepairId,
        long lastOrder,
        LayoutSnapshot layout,
        PolicyState.Snapshot policies,
        AdminRecords.Snapshot adminRecords) {
    public static final MetadataSnapshot EMPTY = new MetadataSnapshot(
            List.of(), 0, 0, LayoutSnapshot.EMPTY, PolicyState.Snapshot.EMPTY, AdminRecords.Snapshot.EMPTY);
}
