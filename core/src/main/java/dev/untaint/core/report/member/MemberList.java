package dev.untaint.core.report.member;

import dev.untaint.core.report.block.ActivityCell;
import dev.untaint.core.report.block.ReportBlock;
import dev.untaint.core.report.block.ReportRow;
import dev.untaint.core.report.block.RowBlock;
import dev.untaint.core.report.scan.BudgetedIdSet;
import dev.untaint.core.report.scan.ReportMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The members of a closure from the {@link MemberScan} of every group, each once. A group that lacks a member's origin
 * cannot know whether another has it, as after the split of a shard, so those members are listed last if none has.
 */
public final class MemberList {
    /** Receives what a summary counts. */
    public interface Observer {
        /** {@code service} and {@code handler} are those of the root call, and are empty if that is unknown. */
        default void addMember(long requestId, long cause, String service, String handler) {}

        default void addWrites(ActivityCell writes) {}
    }

    private final Observer observer;
    private final ReportRow.Encoder encoder;
    private final Consumer<byte[]> sink;
    private final BudgetedIdSet listedIds;
    private final ReportMemory.Allocation undescribedAllocation;
    private final List<RowBlock> undescribedBlocks = new ArrayList<>();
    private long undescribedCount;

    private MemberList(
            Observer observer,
            ReportRow.Encoder encoder,
            Consumer<byte[]> sink,
            BudgetedIdSet listedIds,
            ReportMemory.Allocation undescribedAllocation) {
        this.observer = observer;
        this.encoder = encoder;
        this.sink = sink;
        this.listedIds = listedIds;
        this.undescribedAllocation = undescribedAllocation;
    }

    /** Passes the line of each member in {@code blocks} to {@code sink}. */
    public static void forEachLine(
            ReportBlock.Source blocks,
            ReportMemory memory,
            Observer observer,
            ReportRow.Encoder encoder,
            Consumer<byte[]> sink)
            throws Exception {
        try (BudgetedIdSet listedIds = new BudgetedIdSet(memory);
                ReportMemory.Allocation allocation = memory.createAllocation()) {
            MemberList list = new MemberList(observer, encoder, sink, listedIds, allocation);
            blocks.forEachBlock(block -> {
                if (block instanceof ReportBlock.WriteCounts(List<ActivityCell> cells)) {
                    cells.forEach(observer::addWrites);
                } else if (block instanceof RowBlock rows) {
                    list.addBlock(rows);
                }
            });
            list.undescribedBlocks.forEach(list::listUndescribed);
        }
    }

    private void addBlock(RowBlock block) {
        switch (block.getKind()) {
            case MEMBER ->
                block.forEachLine(index -> addMember(block, index, block.getLabel(0), block.getLabel(1)), sink);
            case UNDESCRIBED_MEMBER -> {
                undescribedBlocks.add(block);
                undescribedCount += block.requestIds().length;
                undescribedAllocation.growTo(undescribedCount * 2 * Long.BYTES);
            }
            default -> throw new IllegalStateException("unexpected block of kind " + block.getKind());
        }
    }

    private void listUndescribed(RowBlock block) {
        for (int index = 0; index < block.requestIds().length; index++) {
            if (addMember(block, index, "", "")) {
                sink.accept(encoder.encodeRow(
                        new ReportRow.Member(block.requestIds()[index], block.causes()[index], null, false)));
            }
        }
    }

    /** Returns false if the member at {@code index} of {@code block} has been listed. */
    private boolean addMember(RowBlock block, int index, String service, String handler) {
        boolean isNew = listedIds.add(block.requestIds()[index]);
        if (isNew) {
            observer.addMember(block.requestIds()[index], block.causes()[index], service, handler);
        }
        return isNew;
    }
}
