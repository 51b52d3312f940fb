package dev.untaint.server.admin;

import dev.untaint.core.trace.BudgetedIdSet;
import dev.untaint.core.trace.ReportMemory;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RequestRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.node.ObjectNode;

/**
 * The members of a closure from the {@link MemberScan} of every group, each once. A group that lacks a member's origin
 * cannot know whether another has it, as after the split of a shard, so those members are listed last if none has.
 */
final class MemberList {
    /** Receives what a summary counts. */
    interface Observer {
        /** {@code service} and {@code handler} are those of the root call, and are empty if that is unknown. */
        default void addMember(long requestId, long cause, String service, String handler) {}

        default void addWrites(Activity.Cell writes) {}
    }

    private final Observer observer;
    private final Consumer<byte[]> sink;
    private final BudgetedIdSet listedIds;
    private final ReportMemory.Allocation undescribedAllocation;
    private final List<RowBlock> undescribedBlocks = new ArrayList<>();
    private long undescribedCount;

    private MemberList(
            Observer observer,
            Consumer<byte[]> sink,
            BudgetedIdSet listedIds,
            ReportMemory.Allocation undescribedAllocation) {
        this.observer = observer;
        this.sink = sink;
        this.listedIds = listedIds;
        this.undescribedAllocation = undescribedAllocation;
    }

    /** Passes the JSON of each member in {@code blocks} to {@code sink}. */
    static void forEachLine(RowBlock.Source blocks, ReportMemory memory, Observer observer, Consumer<byte[]> sink)
            throws Exception {
        try (BudgetedIdSet listedIds = new BudgetedIdSet(memory);
                ReportMemory.Allocation allocation = memory.createAllocation()) {
            MemberList list = new MemberList(observer, sink, listedIds, allocation);
            blocks.forEachBlock(list::addBlock);
            list.undescribedBlocks.forEach(list::listUndescribed);
        }
    }

    private void addBlock(RowBlock block) {
        switch (block.getKind()) {
            case MEMBER ->
                block.forEachLine(index -> addMember(block, index, block.getLabel(0), block.getLabel(1)), sink);
            case WRITE_COUNT ->
                block.forEachLine(line -> observer.addWrites(Json.MAPPER.readValue(line, Activity.Cell.class)));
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
                ObjectNode row = RequestRows.createUnknown(block.requestIds()[index]);
                sink.accept(Json.MAPPER.writeValueAsBytes(RequestRows.addCause(row, block.causes()[index])));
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
