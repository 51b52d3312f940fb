package dev.untaint.control.coordinator;

import dev.untaint.control.lineage.LineageState;
import dev.untaint.model.codec.Evolvable;
import dev.untaint.model.codec.Since;
import dev.untaint.model.placement.ReplacementTable;
import dev.untaint.model.record.Cause;
import dev.untaint.model.repair.Pin;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The immutable state of the metadata group at a checkpoint. */
@Evolvable
public record MetadataSnapshot(
        List<Repair> repairs,
        long lastRepairId,
        long lastOrder,
        LayoutSnapshot layout,
        PolicyState.Snapshot policies,
        AdminRecords.Snapshot adminRecords,
        @Since(4) LineageState.@Nullable Snapshot lineage,
        @Since(4) PlacementState.@Nullable Snapshot placement,
        @Since(4) @Nullable ReplacementTable replacements,
        @Since(9) List<Pin> servicePins,
        @Since(10) long backupMillis,
        @Since(12) List<Cause.DeclaredType> declaredTypes) {
    public static final MetadataSnapshot EMPTY = new MetadataSnapshot(
            List.of(),
            0,
            0,
            LayoutSnapshot.EMPTY,
            PolicyState.Snapshot.EMPTY,
            AdminRecords.Snapshot.EMPTY,
            null,
            null,
            null,
            List.of(),
            0,
            List.of());
}
