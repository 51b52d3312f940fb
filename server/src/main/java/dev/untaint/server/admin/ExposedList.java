package dev.untaint.server.admin;

import dev.untaint.core.trace.BudgetedIdSet;
import dev.untaint.core.trace.ReportMemory;
import java.util.List;
import java.util.function.Consumer;

/** The exposed queries of all log groups, each once. The groups may report a query several times. */
final class ExposedList {
    private final GroupCalls groups;
    private final long repairId;
    private boolean incomplete;

    private ExposedList(GroupCalls groups, long repairId, boolean incomplete) {
        this.groups = groups;
        this.repairId = repairId;
        this.incomplete = incomplete;
    }

    /** Has the shards flush their query records first. */
    static ExposedList prepare(GroupCalls groups, long repairId) throws InterruptedException {
        List<Boolean> gaps = groups.getFromAll(
                GroupReportEndpoints.getPath(repairId, "query-gaps"), Boolean.class, LeaderClient.LONG_TIMEOUT);
        return new ExposedList(groups, repairId, gaps.contains(true));
    }

    /** Returns whether rows may be missing. Reading the rows can still reveal that they are. */
    boolean isIncomplete() {
        return incomplete;
    }

    /** Passes the JSON of each row to {@code sink}. */
    void forEachLine(ReportMemory memory, Consumer<byte[]> sink) throws Exception {
        try (BudgetedIdSet listedIds = new BudgetedIdSet(memory)) {
            groups.mergeBlocks(repairId, "exposed").forEachBlock(block -> {
                incomplete |= block.getKind() == RowBlock.Kind.INCOMPLETE;
                block.forEachLine(index -> listedIds.add(block.requestIds()[index]), sink);
            });
        }
    }
}
