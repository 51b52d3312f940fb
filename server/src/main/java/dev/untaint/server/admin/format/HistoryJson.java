package dev.untaint.server.admin.format;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import java.io.ByteArrayOutputStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/** Writes the records of a history as JSON Lines. */
public final class HistoryJson {
    private final JsonGenerator json;
    private final Topology topology;
    private final boolean detailed;
    private long formattedMillis = -1;
    private String formattedTime = "";

    /** {@code detailed} adds steps without ops, implicit ops, compensations, earlier values, and the targets of sends and effects. */
    public HistoryJson(JsonGenerator json, Topology topology, boolean detailed) {
        this.detailed = detailed;
        this.json = json;
        this.topology = topology;
    }

    /** Returns one op of a step, with its details. */
    public static ObjectNode describeOp(Topology topology, Op op) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonGenerator json = Json.MAPPER.createGenerator(bytes)) {
            new HistoryJson(json, topology, true).writeOpObject(op);
        }
        return Json.parseRow(bytes.toByteArray());
    }

    /** Writes a line for a step with ops and for an activation, and nothing for other records. */
    public void writeRecord(StoredRecord stored) {
        if (stored.record() instanceof StreamRecord.Step step
                && (detailed || !step.ops().isEmpty())) {
            writeStep(stored, step);
        } else if (stored.record() instanceof StreamRecord.Activation activation) {
            startLine("activation", stored);
            json.writeStringProperty("repair_id", Long.toString(activation.repairId()));
            json.writeNumberProperty("epoch", activation.epoch());
            Json.endLine(json);
        } else if (detailed && stored.record() instanceof StreamRecord.Compensated compensated) {
            writeCompensation(stored, compensated);
        }
    }

    private void writeCompensation(StoredRecord stored, StreamRecord.Compensated compensated) {
        startLine("compensation", stored);
        json.writeStringProperty("key", compensated.key());
        json.writeNumberProperty("epoch", compensated.epoch());
        json.writeArrayPropertyStart("changes");
        for (StreamRecord.FieldChange change : compensated.changes()) {
            json.writeStartObject().writeStringProperty("field", change.field());
            Json.writeValue(json, "before", change.before());
            Json.writeValue(json, "after", change.after());
            json.writeEndObject();
        }
        json.writeEndArray();
        Json.endLine(json);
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
        json.writeStringProperty("parent_request_id", Json.formatRequestId(request.parentId()));
        json.writeStringProperty("call_path", step.callPath());
        json.writeStringProperty("trace_id", Json.formatTraceId(request.traceId()));
        json.writeStringProperty("principal", request.principal());
        json.writeStringProperty("key", step.key());
        json.writeStringProperty("handler", step.handler());
        json.writeStringProperty("time", formattedTime);
        if (detailed && step.outcome() != null) {
            json.writeStringProperty("outcome", Json.formatConstant(step.outcome()));
        }
        json.writeArrayPropertyStart("ops");
        for (Op op : step.ops()) {
            if (detailed || !(op instanceof Op.AtLeast check && check.implicit())) {
                writeOpObject(op);
            }
        }
        json.writeEndArray();
        Json.endLine(json);
    }

    private void writeOpObject(Op op) {
        json.writeStartObject();
        writeOp(op);
        if (detailed) {
            writeOpDetails(op);
        }
        json.writeEndObject();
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

    private void writeOpDetails(Op op) {
        if (op instanceof Op.Write write) {
            Json.writeValue(json, "before", write.before());
        } else if (op instanceof Op.AtLeast check && check.implicit()) {
            json.writeBooleanProperty("implicit", true);
        } else if (op instanceof Op.Send send) {
            json.writeStringProperty("service", send.service())
                    .writeStringProperty("key", send.key())
                    .writeStringProperty("handler", send.handler());
        } else if (op instanceof Op.Emit emit) {
            json.writePOJOProperty("payload", Json.parseDocument(emit.payload()));
        }
    }

    private JsonGenerator startOp(String name, Op.FieldOp op) {
        return json.writeStringProperty("op", name).writeStringProperty("field", op.field());
    }
}
