package dev.untaint.server.admin;

import dev.untaint.core.record.Ids;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.RequestRows;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.function.Consumer;
import tools.jackson.databind.node.ObjectNode;

/**
 * The members of a closure from the {@link MemberScan} of every group, each once. A group that lacks a member's origin
 * cannot know whether another has it, as after the split of a shard, so those members are listed last if none has.
 *
 * @param writeCounts receives the groups' counts of the members' writes
 */
record MemberList(GroupCalls groups, long repairId, String part, Consumer<Activity.Cell> writeCounts)
        implements Lists.RowSource {
    @Override
    public void forEachRow(Consumer<ObjectNode> sink) throws Exception {
        LongOpenHashSet listedIds = new LongOpenHashSet();
        Long2LongLinkedOpenHashMap undescribedCauses = new Long2LongLinkedOpenHashMap();
        groups.merge(GroupReportEndpoints.getPath(repairId, part)).forEachRow(row -> {
            long id = Json.getRequestId(row, "request_id");
            if (id == Ids.NONE) {
                writeCounts.accept(Json.MAPPER.treeToValue(row, Activity.Cell.class));
            } else if (!RequestRows.hasRootCall(row)) {
                undescribedCauses.put(id, Json.getRequestId(row, "cause_request_id"));
            } else if (listedIds.add(id)) {
                sink.accept(row);
            }
        });
        undescribedCauses
                .keySet()
                .longStream()
                .filter(id -> !listedIds.contains(id))
                .forEach(id ->
                        sink.accept(RequestRows.addCause(RequestRows.createUnknown(id), undescribedCauses.get(id))));
    }
}
