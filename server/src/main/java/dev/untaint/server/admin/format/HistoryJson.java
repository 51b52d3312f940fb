package dev.untaint.server.admin.format;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/** Writes the records of a history as JSON Lines. */
public final class HistoryJson {
    /** A detailed row is parsed and relayed as a whole, so it has about this many bytes at most. */
    private static final long MAX_DETAILED_BYTES = 4 << 20;

    /** Values beyond this length leave the last part of a row to the other ops. */
    private static final int MAX_SHORT_VALUE_BYTES = 256;

    private static final int OP_BYTES = 64;

    private final JsonGenerator json;
    private final Topology topology;
    private final boolean detailed;
    private @Nullable ExecutionJson execution;
    private long rowBytes;
    private long formattedMillis = -1;
    private String formattedTime = "";

    /**
     * {@code detailed} adds steps without ops, implicit ops, compensations, earlier values, and the targets of sends
     * and effects. It has a deferred emit in the step that releases it, and not in its handler's.
     */
    public HistoryJson(JsonGenerator json, Topology topology, boolean detailed) {
        this.detailed = detailed;
        this.json = json;
        this.topology = topology;
    }

    /** Returns a writer of the export that also has all steps without ops, and what {@link ExecutionJson} adds. */
    public static HistoryJson createWithExecutions(
            JsonGenerator json, Topology topology, IntFunction<Optional<Closure>> findClosure) {
        HistoryJson lines = new HistoryJson(json, topology, false);
        lines.execution = new ExecutionJson(json, findClosure);
        return lines;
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
        if (stored.record() instanceof StreamRecord.Step step) {
            List<Op> ops = detailed ? step.ops() : step.details().omitRepetitions(step.listProgramOps());
            if (detailed
                    || !((ops.isEmpty() && execution == null)
                            || step.callPath().equals(StreamRecord.EmitsDeferred.EMIT_PATH))) {
                writeStep(stored, step, ops);
            }
        } else if (stored.record() instanceof StreamRecord.Activation activation) {
            startLine("activation", stored);
            json.writeStringProperty("repair_id", Long.toString(activation.repairId()));
            json.writeNumberProperty("epoch", activation.epoch());
            if (execution != null) {
                execution.writeCutover(activation.epoch());
            }
            Json.endLine(json);
        } else if (execution != null && stored.record() instanceof StreamRecord.EffectAttempted(long effectId)) {
            startLine("effect_attempt", stored);
            json.writeStringProperty("effect_id", Ids.formatEffectId(effectId));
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
        writeElements(compensated.changes(), "omitted_changes", change -> {
            json.writeStartObject().writeStringProperty("field", countText(change.field()));
            writeValue("before", change.before());
            writeValue("after", change.after());
            json.writeEndObject();
        });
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

    private void writeStep(StoredRecord stored, StreamRecord.Step step, List<Op> ops) {
        RequestInfo request = step.request();
        if (step.timeMillis() != formattedMillis) {
            formattedMillis = step.timeMillis();
            formattedTime = Json.formatTime(formattedMillis);
        }
        startLine("step", stored);
        json.writeStringProperty("request_id", Ids.formatRequestId(request.id()));
        json.writeStringProperty("parent_request_id", Json.formatRequestId(request.parentId()));
        if (step.details().findConsequenceCause() != null) {
            json.writePOJOProperty(
                    RequestRows.CAUSE_MEMBER,
                    RequestRows.describeCause(step.details().findConsequenceCause()));
        }
        json.writeStringProperty("call_path", step.callPath());
        json.writeStringProperty("trace_id", Json.formatTraceId(request.traceId()));
        json.writeStringProperty("principal", request.principal());
        json.writeStringProperty("key", step.key());
        json.writeStringProperty("handler", step.handler());
        json.writeStringProperty("time", formattedTime);
        if (detailed && step.outcome() != null) {
            json.writeStringProperty("outcome", Json.formatConstant(step.outcome()));
        }
        if (execution != null) {
            execution.writeStep(step);
        }
        json.writeArrayPropertyStart("ops");
        writeElements(ops, "omitted_ops", op -> {
            if (detailed || !isImplicit(op)) {
                writeOpObject(op);
            }
        });
        if (!detailed && ops.stream().anyMatch(HistoryJson::isImplicit)) {
            json.writeArrayPropertyStart("implicit_ops");
            ops.stream().filter(HistoryJson::isImplicit).forEach(this::writeOpObject);
            json.writeEndArray();
        }
        Json.endLine(json);
    }

    private static boolean isImplicit(Op op) {
        return (op instanceof Op.AtLeast check && check.implicit())
                || (op instanceof Op.DerivedRead read && read.updates().isEmpty());
    }

    /** Ends the open array. The member {@code omittedName} counts the elements for which a detailed row has no room. */
    private <T> void writeElements(List<T> elements, String omittedName, Consumer<T> writer) {
        rowBytes = 0;
        writeNestedElements(elements, omittedName, writer);
    }

    /** Like {@link #writeElements}, but continues the byte count of the current row. */
    private <T> void writeNestedElements(List<T> elements, String omittedName, Consumer<T> writer) {
        int count = 0;
        while (count < elements.size() && (!detailed || rowBytes < MAX_DETAILED_BYTES)) {
            rowBytes += OP_BYTES;
            writer.accept(elements.get(count++));
        }
        json.writeEndArray();
        if (count < elements.size()) {
            json.writeNumberProperty(omittedName, elements.size() - count);
        }
    }

    private void writeValue(String name, Value value) {
        if (!(value instanceof Value.Bytes(byte[] bytes)) || reserveBytes(name, bytes)) {
            Json.writeValue(json, name, value);
        }
    }

    /** Returns false, after it has written their count as the member {@code name}, if the row has no room for them. */
    private boolean reserveBytes(String name, byte[] bytes) {
        long escapedBytes = detailed ? Json.countEscapedBytes(bytes) : 0;
        if (bytes.length > MAX_SHORT_VALUE_BYTES && detailed && rowBytes + escapedBytes > MAX_DETAILED_BYTES * 7 / 8) {
            json.writeObjectPropertyStart(name)
                    .writeNumberProperty("omitted_bytes", bytes.length)
                    .writeEndObject();
            return false;
        }
        rowBytes += escapedBytes;
        return true;
    }

    private String countText(String text) {
        rowBytes += detailed ? Json.countEscapedBytes(text.getBytes(StandardCharsets.UTF_8)) : 0;
        return text;
    }

    private void writeOpObject(Op op) {
        json.writeStartObject();
        writeOp(op);
        if (detailed) {
            writeOpDetails(op);
        } else if (execution != null) {
            execution.writeOp(op);
        }
        json.writeEndObject();
    }

    private void writeOp(Op op) {
        switch (op) {
            case Op.Get get -> startOp("get", get).writeNumberProperty("version", get.version());
            case Op.DerivedRead read -> {
                startOp("get", read)
                        .writeNumberProperty("version", read.version())
                        .writeBooleanProperty("derived", true)
                        .writeArrayPropertyStart("updates");
                writeNestedElements(read.updates(), "omitted_updates", this::writeUpdate);
            }
            case Op.GetAll _ -> json.writeStringProperty("op", "get_all");
            case Op.AtLeast check ->
                startOp("at_least", check)
                        .writeNumberProperty("value", check.threshold())
                        .writeBooleanProperty("result", check.result());
            case Op.Put put when put.after() instanceof Value.Absent -> startOp("delete", put);
            case Op.Put put -> {
                startOp("set", put);
                writeValue("value", put.after());
            }
            case Op.Add add -> startOp("add", add).writeNumberProperty("delta", add.delta());
            case Op.Apply apply -> {
                startOp("apply", apply).writeStringProperty("operation", apply.operation());
                writeValue("argument", apply.argument());
                writeValue("result", apply.after());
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

    private void writeUpdate(Op.DiscardedUpdate update) {
        json.writeStartObject();
        String operation = update.operation();
        json.writeStringProperty("operation", operation == null ? null : countText(operation));
        writeValue("argument", update.argument());
        json.writeArrayPropertyStart("checks");
        writeNestedElements(
                update.checks(),
                "omitted_checks",
                check -> json.writeStartObject()
                        .writeNumberProperty("value", check.threshold())
                        .writeBooleanProperty("result", check.result())
                        .writeEndObject());
        Value readValue = update.readValue();
        if (readValue != null) {
            writeValue("read_value", readValue);
        }
        json.writeEndObject();
    }

    private void writeOpDetails(Op op) {
        if (op instanceof Op.Write write) {
            writeValue("before", write.before());
        } else if (isImplicit(op)) {
            json.writeBooleanProperty("implicit", true);
        } else if (op instanceof Op.Send send) {
            json.writeStringProperty("service", send.service())
                    .writeStringProperty("key", countText(send.key()))
                    .writeStringProperty("handler", send.handler());
        } else if (op instanceof Op.Emit emit && reserveBytes("payload", emit.payload())) {
            json.writePOJOProperty("payload", Json.parseDocument(emit.payload()));
        }
    }

    private JsonGenerator startOp(String name, Op.FieldOp op) {
        return json.writeStringProperty("op", name).writeStringProperty("field", countText(op.field()));
    }
}
