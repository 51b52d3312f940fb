package dev.untaint.core.coordinator;

import dev.untaint.core.codec.Evolvable;
import dev.untaint.core.codec.Since;
import dev.untaint.core.loss.LineageState;
import dev.untaint.core.repair.Pin;
import dev.untaint.core.replacement.ReplacementTable;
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
        @Since(9) List<Pin> servicePins) {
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
            List.of());
}
