package dev.untaint.model.record;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.StreamRecord.Compensated;
import dev.untaint.model.record.StreamRecord.Step;
import java.util.ArrayList;
import java.util.List;

/**
 * The encoding of a {@link StreamRecord}. Steps and compensation records are frequent, so they have the layouts below,
 * which {@link RecordView} reads. The other types have the encoding that {@link Codecs} derives.
 *
 * <pre>
 * step:        | 1 | outcome + 1, or 0 (3) | due time | input | trace | parent |   one byte, the last four are flags
 *              [outcome, if its three bits are all set], request id (8 bytes), [id - parent id],
 *              [trace id (16 bytes)], time - the id's time, [time - due time],
 *              epoch, principal, call path, key, handler, [input], operations
 *              With a rerun, [id - parent id] is replaced by: 0, the rerun, id - parent id.
 * version 2:   127, the step above without its operations, the timestamp's time - time, its low 23 bits,
 *              the length of the details, {@link StepDetailsCodec details}, operations
 * compensated: 7, epoch, changed field total, key, changes as puts
 * </pre>
 */
final class StreamRecordCodec implements Codec<StreamRecord> {
    static final int STEP = 0x80;
    static final int STEP_VERSION_2 = 0x7F;
    static final int HAS_PARENT = 1;
    static final int HAS_TRACE = 2;
    static final int HAS_INPUT = 4;
    static final int HAS_DUE_TIME = 8;
    static final int OUTCOME_SHIFT = 4;
    static final int EXTENDED_OUTCOME_CODE = 7;
    static final Codec<Outcome> OUTCOME_CODEC = Codecs.get(Outcome.class);
    static final int COMPENSATED_TAG = 7;

    static final Codec<Rerun> RERUN_CODEC = Codecs.get(Rerun.class);

    private static final Codec<StreamRecord> DERIVED = Codecs.get(StreamRecord.class);

    static StreamRecord readDerived(ByteReader reader) {
        StreamRecord record = DERIVED.read(reader);
        if (record instanceof Step) {
            throw new MalformedDataException("a step before position " + reader.getPosition() + " has no header");
        }
        return record;
    }

    @Override
    public void write(ByteWriter writer, StreamRecord record) {
        switch (record) {
            case Step step -> writeStep(writer, step);
            case Compensated compensated -> writeCompensated(writer, compensated);
            default -> DERIVED.write(writer, record);
        }
    }

    @Override
    public StreamRecord read(ByteReader reader) {
        RecordView view = new RecordView(reader);
        view.readHeader();
        return view.decode();
    }

    private static void writeStep(ByteWriter writer, Step step) {
        RequestInfo request = step.request();
        int header = createHeader(step);
        if (step.timestamp() != Timestamps.NONE) {
            writer.writeByte(STEP_VERSION_2);
        }
        writer.writeByte(header);
        if (step.outcome() != null && getOutcomeCode(step) == EXTENDED_OUTCOME_CODE) {
            OUTCOME_CODEC.write(writer, step.outcome());
        }
        writer.writeFixedLong(request.id());
        if (request.rerun() != null) {
            writer.writeSigned(0);
            RERUN_CODEC.write(writer, request.rerun());
        }
        if ((header & HAS_PARENT) != 0) {
            writer.writeSigned(request.id() - request.parentId());
        }
        if ((header & HAS_TRACE) != 0) {
            writer.writeFixedLong(request.traceId().high());
            writer.writeFixedLong(request.traceId().low());
        }
        writer.writeSigned(step.timeMillis() - Ids.getTimeMillis(request.id()));
        if ((header & HAS_DUE_TIME) != 0) {
            writer.writeSigned(step.timeMillis() - step.childDueMillis());
        }
        writer.writeUnsigned(step.epoch());
        writer.writeString(request.principal());
        writer.writeString(step.callPath());
        writer.writeString(step.key());
        writer.writeString(step.handler());
        if (step.input() != null) {
            writer.writeBytes(step.input());
        }
        if (step.timestamp() != Timestamps.NONE) {
            writer.writeSigned(Timestamps.getTimeMillis(step.timestamp()) - step.timeMillis());
            writer.writeUnsigned(step.timestamp() & Timestamps.SUFFIX_MASK);
            int start = writer.size();
            StepDetailsCodec.write(writer, request.id(), step.details());
            writer.insertLength(start);
        }
        OpCursor.writeOps(writer, request.id(), step.ops());
    }

    private static int createHeader(Step step) {
        return STEP
                | (step.request().parentId() == Ids.NONE && step.request().rerun() == null ? 0 : HAS_PARENT)
                | (step.request().traceId().equals(TraceId.NONE) ? 0 : HAS_TRACE)
                | (step.input() == null ? 0 : HAS_INPUT)
                | (step.childDueMillis() == 0 ? 0 : HAS_DUE_TIME)
                | getOutcomeCode(step) << OUTCOME_SHIFT;
    }

    private static int getOutcomeCode(Step step) {
        return step.outcome() == null ? 0 : Math.min(step.outcome().ordinal() + 1, EXTENDED_OUTCOME_CODE);
    }

    private static void writeCompensated(ByteWriter writer, Compensated compensated) {
        writer.writeByte(COMPENSATED_TAG);
        writer.writeUnsigned(compensated.epoch());
        writer.writeUnsigned(compensated.changedFieldTotal());
        writer.writeString(compensated.key());
        List<Op> puts = new ArrayList<>(compensated.changes().size());
        for (StreamRecord.FieldChange change : compensated.changes()) {
            puts.add(new Op.Put(change.field(), change.before(), change.after()));
        }
        OpCursor.writeOps(writer, Ids.NONE, puts);
    }
}
