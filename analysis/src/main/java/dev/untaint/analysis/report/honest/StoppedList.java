package dev.untaint.analysis.report.honest;

import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.block.RowBlock;
import dev.untaint.analysis.report.block.RowBlockWriter;
import dev.untaint.analysis.report.scan.BudgetedIdSet;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.model.id.Ids;
import dev.untaint.model.replay.StopReason;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Completes the stopped requests of all groups with those whose root call no group has. */
public final class StoppedList {
    private StoppedList() {}

    /** Returns {@code blocks} with further rows in place of the blocks that have only the ids of stopped requests. */
    public static ReportBlock.Source addUndescribed(
            ReportBlock.Source blocks, ReportRow.Encoder encoder, ReportMemory memory) {
        return sink -> {
            List<RowBlock> idBlocks = new ArrayList<>();
            long[] idBytes = {0};
            boolean[] mayLackRevisions = {false};
            try (BudgetedIdSet listedIds = new BudgetedIdSet(memory);
                    ReportMemory.Allocation allocation = memory.createAllocation()) {
                blocks.forEachBlock(block -> {
                    if (block instanceof RowBlock rows && rows.getKind() == RowBlock.Kind.UNDESCRIBED_STOPPED) {
                        idBlocks.add(rows);
                        idBytes[0] += (long) Long.BYTES * rows.requestIds().length;
                        allocation.growTo(idBytes[0]);
                        return;
                    } else if (block instanceof RowBlock rows && rows.getKind() == RowBlock.Kind.EXPIRED_REVISIONS) {
                        mayLackRevisions[0] = true;
                        return;
                    } else if (block instanceof RowBlock rows && rows.getKind() == RowBlock.Kind.STOPPED) {
                        Arrays.stream(rows.requestIds()).forEach(listedIds::add);
                    }
                    sink.accept(block);
                });
                RowBlockWriter writer = new PartOutput(encoder, sink).createWriter();
                // An id can be in several blocks, and RECORD_INCOMPLETE is only the default reason.
                idBlocks.sort(Comparator.comparing(block -> getReason(block) == StopReason.RECORD_INCOMPLETE));
                // The list is incomplete then, and the default would replace an expired reason with a false one.
                idBlocks.removeIf(block -> mayLackRevisions[0] && getReason(block) == StopReason.RECORD_INCOMPLETE);
                for (RowBlock block : idBlocks) {
                    StopReason reason = getReason(block);
                    for (long id : block.requestIds()) {
                        if (listedIds.add(id)) {
                            writer.addStopped(
                                    RowBlock.Category.of(RowBlock.Kind.STOPPED, "", "", reason.name(), ""),
                                    Ids.isDerived(id) ? 0 : Ids.getTimeMillis(id),
                                    new ReportRow.Stopped(id, null, reason, 0, null));
                        }
                    }
                }
                writer.flush();
            }
        };
    }

    private static StopReason getReason(RowBlock idBlock) {
        return StopReason.valueOf(idBlock.getLabel(0));
    }
}
