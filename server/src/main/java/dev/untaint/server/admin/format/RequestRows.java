package dev.untaint.server.admin.format;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.MemberBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Builds the rows that describe a request by its root call, from the records of one log group. */
public final class RequestRows {
    public static final List<String> COLUMNS =
            List.of("request_id", "parent_request_id", "principal", "trace_id", "time", "service", "key", "handler");

    private RequestRows() {}

    /** Returns a row with all that an id says of its request. */
    public static ObjectNode createUnknown(long requestId) {
        ObjectNode row = Json.createObject();
        COLUMNS.forEach(row::putNull);
        return row.put("request_id", Ids.formatRequestId(requestId))
                .put("time", Json.formatTime(Ids.getTimeMillis(requestId)));
    }

    /** Returns a row with what every step says of its request, and with the root call if {@code step} starts it. */
    public static ObjectNode describeStep(ShardInfo shard, StreamRecord.Step step, boolean withInput) {
        ObjectNode row = describeRequest(step.request());
        byte[] input = step.input();
        return input == null
                ? row
                : addRootCall(row, shard.service(), step.key(), step.handler(), withInput ? input : null);
    }

    public static ObjectNode describeChild(RequestInfo sender, Op.Send send, boolean withInput) {
        return addRootCall(
                describeRequest(getChild(sender, send)),
                send.service(),
                send.key(),
                send.handler(),
                withInput ? send.input() : null);
    }

    public static RequestInfo getChild(RequestInfo sender, Op.Send send) {
        return sender.createChild(send.childId());
    }

    /** Makes {@code row} that of a member of a closure. */
    public static ObjectNode addCause(ObjectNode row, long cause) {
        return row.put("marked", cause == MemberBatch.MARKED).put("cause_request_id", Json.formatRequestId(cause));
    }

    public static boolean hasRootCall(JsonNode row) {
        return row.hasNonNull("handler");
    }

    private static ObjectNode describeRequest(RequestInfo request) {
        return createUnknown(request.id())
                .put("parent_request_id", Json.formatRequestId(request.parentId()))
                .put("principal", request.principal())
                .put("trace_id", Json.formatTraceId(request.traceId()));
    }

    private static ObjectNode addRootCall(
            ObjectNode row, String service, String key, String handler, byte @Nullable [] input) {
        row.put("service", service).put("key", key).put("handler", handler);
        return input == null ? row : row.set("input", Json.parseDocument(input));
    }
}
