package dev.untaint.server.admin;

import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.node.ObjectNode;

/** The exposed queries of all log groups, each once. A query that read in several groups is reported by each. */
final class ExposedList implements Lists.RowSource {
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

    @Override
    public void forEachRow(Consumer<ObjectNode> sink) throws Exception {
        LongOpenHashSet listedIds = new LongOpenHashSet();
        boolean singleGroup = groups.getGroupCount() == 1;
        groups.merge(GroupReportEndpoints.getPath(repairId, "exposed")).forEachRow(row -> {
            if (row.isEmpty()) {
                incomplete = true;
            } else if (singleGroup || listedIds.add(Json.getRequestId(row, "request_id"))) {
                sink.accept(row);
            }
        });
    }
}
