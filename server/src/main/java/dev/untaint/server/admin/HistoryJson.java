package dev.untaint.server.admin;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.record.Value;
import tools.jackson.core.JsonGenerator;

/** Writes the records of a history as JSON Lines. */
final class HistoryJson {
    private final JsonGenerator json;
    private final Topology topology;
    private long formattedMillis = -1;
    private String formattedTime = "";

    HistoryJson(JsonGenerator json, Topology topology) {
        this.json = json;
        this.topology = topology;
    }

    /** Writes a line for a step with ops and for an activation, and nothing for other records. */
    void writeRecord(StoredRecord stored) {
        if (stored.record() instanceof StreamRecord.Step step && !step.ops().isEmpty()) {
            writeStep(stored, step);
        } else if (stored.record() instanceof StreamRecord.Activation activation) {
            startLine("activation", stored);
            json.writeStringProperty("repair_id", Long.toString(activation.repairId()));
            json.writeNumberProperty("epoch", activation.epoch());
            Json.endLine(json);
        }
    }

    private void startLine(String type, StoredRecord stored) {
        ShardInfo shard = topology.getShard(stored.shardId());
        json.writeStartObject();
        json.writeStringProperty("type", type);
        json.writeStringProperty("service", shard.service());
        json.writeNumberProperty("shard", shard.index());
        json.writeNumberProperty("position", stored.position());
    }

    private void writeStep(StoredRecord stored, StreamRecord.Step step) {
        RequestInfo request = step.request();
        if (step.timeMillis() != formattedMillis) {
            formattedMillis = step.timeMillis();
            formattedTime = Json.formatTime(formattedMillis);
        }
        startLine("step", stored);
        json.writeStringProperty("request_id", Ids.formatRequestId(request.id()));
        json.writeStringProperty(
                "parent_request_id", request.parentId() == Ids.NONE ? null : Ids.formatRequestId(request.parentId()));
        json.writeStringProperty("call_path", step.callPath());
        json.writeStringProperty(
                "trace_id",
                request.traceId().equals(TraceId.NONE)
                        ? null
                        : request.traceId().toString());
        json.writeStringProperty("principal", request.principal());
        json.writeStringProperty("key", step.key());
        json.writeStringProperty("handler", step.handler());
        json.writeStringProperty("time", formattedTime);
        json.writeArrayPropertyStart("ops");
        for (Op op : step.ops()) {
            json.writeStartObject();
            writeOp(op);
            json.writeEndObject();
        }
        json.writeEndArray();
        Json.endLine(json);
    }

    private void writeOp(Op op) {
        switch (op) {
            case Op.Get get -> startOp("get", get).writeNumberProperty("version", get.version());
            case Op.GetAll _ -> json.writeStringProperty("op", "get_all");
            case Op.AtLeast check ->
                startOp("at_least", check)
                        .writeNumberProperty("value", check.threshold())
                        .writeBooleanProperty("result", check.result());
            case Op.Put put when put.after() instanceof Value.Absent -> startOp("delete", put);
            case Op.Put put -> Json.writeValue(startOp("set", put), "value", put.after());
            case Op.Add add -> startOp("add", add).writeNumberProperty("delta", add.delta());
            case Op.Apply apply -> {
                startOp("apply", apply).writeStringProperty("operation", apply.operation());
                Json.writeValue(json, "argument", apply.argument());
                Json.writeValue(json, "result", apply.after());
            }
            case Op.Send send ->
                json.writeStringProperty("op", "send")
                        .writeStringProperty("request_id", Ids.formatRequestId(send.childId()));
            case Op.Emit emit ->
                json.writeStringProperty("op", "emit")
                        .writeStringProperty("effect_id", Ids.formatEffectId(emit.effectId()))
                        .writeStringProperty("type", emit.type());
        }
    }

    private JsonGenerator startOp(String name, Op.FieldOp op) {
        return json.writeStringProperty("op", name).writeStringProperty("field", op.field());
    }
}
