package dev.untaint.model.record;

import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.Ids;
import dev.untaint.model.topology.ShardInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes steps and activations in the binary format that the oracle reads, which has only what decides a closure.
 * One thread uses it. Numbers are varints, in zigzag form after the section's header. Strings have a length prefix.
 *
 * <pre>
 * page       | format version | section... |
 * section    | service | shard index | byte count | record... |     one per shard, in position order
 * record     | position - the previous one | epoch | step, if the epoch is 0; otherwise it is an activation |
 * step       | id's time - the previous one | id's low 23 bits | parent id, 0 if none | key | principal | trace id |
 *            | op... | 0 |
 * op         1 get: field, version          2 get_all          3, 4 at_least (true, false): field, threshold
 *            5 set: field, value            6 add: field, delta
 *            7 apply: field, operation, argument, result       8 send: child id - the step's id
 *            9 derived read: field, version, update count, update...
 * update     | 0 for an add, or 1 and the operation | argument | check count | check... | 0, or 1 and the value read |
 * check      | threshold | result, 0 or 1 |                          each 0 or 1 in these two rows is one byte
 * value      0 absent                       1 integer          2 bytes with a length prefix
 * </pre>
 *
 * <p>The first step of a consequence has the emitter of its cause as the parent.
 *
 * <p>Format 2 has no causes, and is for the oracle of a replay. In it, the epoch -1 and an effect id stand for an
 * attempt of that effect. Each step has its details before its ops. An input or a body that the record lacks is absent.
 *
 * <pre>
 * details    | call path | handler | step index | epoch | timestamp - id | time - the id's time | input, as a value |
 *            | 0, or 1 and the seed of random() | wait count, -1 if incomplete | wait... |
 *            | 0, or 1 and the call's own reply |
 * wait       | reply count | reply... |
 * reply      | 0 ok, 1 invalid_request, 2 handler_failed, 3 any other outcome | body, as a value |
 * op         8 send: also service, key, handler, input, delay   10 emit: id - the step's id, type, payload, delay
 * </pre>
 */
public final class HistoryPageWriter {
    private static final int FORMAT_VERSION = 1;
    private static final int DETAILED_FORMAT_VERSION = 2;
    private static final int EFFECT_ATTEMPT = -1;
    private static final int ID_LOW_BITS = 23;

    private static final int END_OF_STEP = 0;
    private static final int GET = 1;
    private static final int GET_ALL = 2;
    private static final int AT_LEAST_TRUE = 3;
    private static final int AT_LEAST_FALSE = 4;
    private static final int SET = 5;
    private static final int ADD = 6;
    private static final int APPLY = 7;
    private static final int SEND = 8;
    private static final int DERIVED_READ = 9;
    private static final int EMIT = 10;

    private static final int ABSENT = 0;
    private static final int INTEGER = 1;
    private static final int BYTES = 2;

    private static final class Section {
        final ByteWriter out = new ByteWriter();
        long lastPosition;
        long lastIdTime;
    }

    private final boolean includesTraceIds;
    private final boolean includesDetails;
    private final Map<ShardInfo, Section> sections = new LinkedHashMap<>();

    /** Trace ids do not compress. Unless {@code includesTraceIds}, they are empty. */
    public HistoryPageWriter(boolean includesTraceIds) {
        this(includesTraceIds, false);
    }

    /** {@code includesDetails} selects format 2. */
    public HistoryPageWriter(boolean includesTraceIds, boolean includesDetails) {
        this.includesTraceIds = includesTraceIds;
        this.includesDetails = includesDetails;
    }

    /** Ignores a record that the format does not have. */
    public void addRecord(ShardInfo shard, long position, StreamRecord record) {
        if (record instanceof StreamRecord.Step step) {
            writeStep(startRecord(shard, position, 0), step);
        } else if (record instanceof StreamRecord.Activation activation) {
            startRecord(shard, position, activation.epoch());
        } else if (includesDetails && record instanceof StreamRecord.EffectAttempted(long effectId)) {
            startRecord(shard, position, EFFECT_ATTEMPT).out.writeSigned(effectId);
        }
    }

    public byte[] toByteArray() {
        var page = new ByteWriter();
        page.writeByte(includesDetails ? DETAILED_FORMAT_VERSION : FORMAT_VERSION);
        sections.forEach((shard, section) -> {
            page.writeString(shard.service());
            page.writeUnsigned(shard.index());
            page.writeUnsigned(section.out.size());
            page.writeRaw(section.out.getArray(), 0, section.out.size());
        });
        return page.toByteArray();
    }

    private Section startRecord(ShardInfo shard, long position, int epoch) {
        Section section = sections.computeIfAbsent(shard, _ -> new Section());
        section.out.writeSigned(position - section.lastPosition);
        section.out.writeSigned(epoch);
        section.lastPosition = position;
        return section;
    }

    private void writeStep(Section section, StreamRecord.Step step) {
        ByteWriter out = section.out;
        RequestInfo request = step.request();
        long idTime = request.id() >> ID_LOW_BITS;
        out.writeSigned(idTime - section.lastIdTime);
        section.lastIdTime = idTime;
        out.writeSigned(request.id() & ((1 << ID_LOW_BITS) - 1));
        Cause cause = includesDetails ? null : step.details().findConsequenceCause();
        out.writeSigned(cause == null ? request.parentId() : cause.requestId());
        out.writeString(step.key());
        out.writeString(request.principal());
        out.writeString(includesTraceIds ? request.traceId().toString() : "");
        if (includesDetails) {
            writeDetails(out, step);
        }
        for (Op op : step.ops()) {
            writeOp(out, op, request.id());
        }
        out.writeByte(END_OF_STEP);
    }

    private static void writeDetails(ByteWriter out, StreamRecord.Step step) {
        StepDetails details = step.details();
        out.writeString(step.callPath());
        out.writeString(step.handler());
        out.writeSigned(details.stepIndex());
        out.writeSigned(step.epoch());
        out.writeSigned(step.timestamp() - step.request().id());
        out.writeSigned(step.timeMillis() - Ids.getTimeMillis(step.request().id()));
        writeOptionalBytes(out, step.input() != null ? step.input() : details.calleeInput());
        long randomSeed = details.randomSeed();
        out.writeBoolean(randomSeed != 0);
        if (randomSeed != 0) {
            out.writeSigned(randomSeed);
        }
        out.writeSigned(details.incomplete() ? -1 : details.suspensions().size());
        for (Suspension wait : details.incomplete() ? List.<Suspension>of() : details.suspensions()) {
            out.writeSigned(wait.replies().size());
            wait.replies().forEach(reply -> writeReply(out, reply.outcome(), reply.body()));
        }
        out.writeBoolean(details.callOutcome() != null);
        if (details.callOutcome() != null) {
            writeReply(out, details.callOutcome(), details.output());
        }
    }

    private static void writeReply(ByteWriter out, Outcome outcome, byte @Nullable [] body) {
        out.writeByte(
                switch (outcome) {
                    case OK -> 0;
                    case INVALID_REQUEST -> 1;
                    case HANDLER_FAILED -> 2;
                    default -> 3;
                });
        writeOptionalBytes(out, body);
    }

    private static void writeOptionalBytes(ByteWriter out, byte @Nullable [] bytes) {
        writeValue(out, bytes == null ? Value.ABSENT : new Value.Bytes(bytes));
    }

    private void writeOp(ByteWriter out, Op op, long requestId) {
        switch (op) {
            case Op.Get get -> startOp(out, GET, get).writeSigned(get.version());
            case Op.DerivedRead read -> writeDerivedRead(out, read);
            case Op.GetAll _ -> out.writeByte(GET_ALL);
            case Op.AtLeast check ->
                startOp(out, check.result() ? AT_LEAST_TRUE : AT_LEAST_FALSE, check)
                        .writeSigned(check.threshold());
            case Op.Put put -> writeValue(startOp(out, SET, put), put.after());
            case Op.Add add -> startOp(out, ADD, add).writeSigned(add.delta());
            case Op.Apply apply -> {
                startOp(out, APPLY, apply).writeString(apply.operation());
                writeValue(out, apply.argument());
                writeValue(out, apply.after());
            }
            case Op.Send send -> {
                out.writeByte(SEND);
                out.writeSigned(send.childId() - requestId);
                if (includesDetails) {
                    out.writeString(send.service());
                    out.writeString(send.key());
                    out.writeString(send.handler());
                    out.writeBytes(send.input());
                    out.writeSigned(send.delayMillis());
                }
            }
            case Op.Emit emit -> {
                if (includesDetails) {
                    out.writeByte(EMIT);
                    out.writeSigned(emit.effectId() - requestId);
                    out.writeString(emit.type());
                    out.writeBytes(emit.payload());
                    out.writeSigned(emit.delayMillis());
                }
            }
        }
    }

    private static void writeDerivedRead(ByteWriter out, Op.DerivedRead read) {
        startOp(out, DERIVED_READ, read).writeSigned(read.version());
        out.writeSigned(read.updates().size());
        for (Op.DiscardedUpdate update : read.updates()) {
            String operation = update.operation();
            out.writeByte(operation == null ? 0 : 1);
            if (operation != null) {
                out.writeString(operation);
            }
            writeValue(out, update.argument());
            out.writeSigned(update.checks().size());
            for (Op.AtLeast check : update.checks()) {
                out.writeSigned(check.threshold());
                out.writeByte(check.result() ? 1 : 0);
            }
            Value readValue = update.readValue();
            out.writeByte(readValue == null ? 0 : 1);
            if (readValue != null) {
                writeValue(out, readValue);
            }
        }
    }

    private static ByteWriter startOp(ByteWriter out, int code, Op.FieldOp op) {
        out.writeByte(code);
        out.writeString(op.field());
        return out;
    }

    private static void writeValue(ByteWriter out, Value value) {
        switch (value) {
            case Value.Absent _ -> out.writeByte(ABSENT);
            case Value.Int(long number) -> {
                out.writeByte(INTEGER);
                out.writeSigned(number);
            }
            case Value.Bytes(byte[] bytes) -> {
                out.writeByte(BYTES);
                out.writeBytes(bytes);
            }
        }
    }
}
