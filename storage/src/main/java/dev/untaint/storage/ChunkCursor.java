package dev.untaint.storage;

import dev.untaint.analysis.history.CounterSummary;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.IdCodec;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.FieldEvent;
import dev.untaint.model.record.RecordView;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a chunk: consecutive events of a timeline. Reusable, and not thread-safe. Numbers are differences from the
 * previous event, or from 0. The first event has a name, and a later one only after a collision of terms.
 *
 * <pre>
 * event: | flags | [key, field] | [stream id, epoch] | offset | {@link IdCodec request id} | position |
 *        | [operation count, if it is at least 7] | operations |
 * flags: | min(operation count, 7) (3) | has stream | has name | writes field | record writes | compensated |
 * </pre>
 */
final class ChunkCursor {
    private static final int COMPENSATED = 1;
    private static final int RECORD_WRITES = 2;
    private static final int WRITES_FIELD = 4;
    private static final int HAS_NAME = 8;
    private static final int HAS_STREAM = 16;
    private static final int OP_COUNT_SHIFT = 5;
    private static final int LONG_OP_COUNT = 7;

    /** The encoded chunk, which starts its array. */
    final ByteSlice content = new ByteSlice();
    /** The current event. */
    final FieldEvent event = new FieldEvent();
    /** The name of the events of the last summary. */
    final ByteSlice summarizedKey = new ByteSlice();

    final ByteSlice summarizedField = new ByteSlice();

    private final ByteReader reader = new ByteReader(new byte[0]);
    private final RecordView view = new RecordView();
    private int flags;

    /** Appends {@code event}, and copies its numbers to {@code previous}. */
    static void writeEvent(ByteWriter chunk, FieldEvent event, FieldEvent previous, boolean hasName) {
        if (chunk.size() == 0) {
            clearNumbers(previous);
        }
        boolean hasStream = event.streamId != previous.streamId || event.epoch != previous.epoch;
        chunk.writeByte((Math.min(event.opCount, LONG_OP_COUNT) << OP_COUNT_SHIFT)
                | (hasStream ? HAS_STREAM : 0)
                | (hasName ? HAS_NAME : 0)
                | (event.writesField ? WRITES_FIELD : 0)
                | (event.recordWrites ? RECORD_WRITES : 0)
                | (event.compensated ? COMPENSATED : 0));
        if (hasName) {
            event.key.writeTo(chunk);
            event.field.writeTo(chunk);
        }
        if (hasStream) {
            chunk.writeUnsigned(event.streamId);
            chunk.writeUnsigned(event.epoch);
        }
        chunk.writeUnsigned(event.offset - previous.offset);
        IdCodec.writeId(chunk, event.requestId, previous.requestId);
        chunk.writeSigned(event.position - previous.position);
        if (event.opCount >= LONG_OP_COUNT) {
            chunk.writeUnsigned(event.opCount);
        }
        event.ops.writeTo(chunk);
        previous.streamId = event.streamId;
        previous.epoch = event.epoch;
        previous.offset = event.offset;
        previous.requestId = event.requestId;
        previous.position = event.position;
    }

    private static void clearNumbers(FieldEvent event) {
        event.streamId = 0;
        event.epoch = 0;
        event.offset = -1;
        event.requestId = 0;
        event.position = 0;
    }

    void reset(byte[] bytes, int length) {
        content.wrap(bytes, 0, length);
        reader.reset(bytes, 0, length);
        clearNumbers(event);
    }

    /** Moves before the first event, where the offset is negative. */
    void rewind() {
        reader.seek(0);
        clearNumbers(event);
    }

    boolean next() {
        if (!reader.hasRemaining()) {
            return false;
        }
        flags = reader.readByte();
        if ((flags & HAS_NAME) != 0) {
            event.key.read(reader);
            event.field.read(reader);
        }
        if ((flags & HAS_STREAM) != 0) {
            event.streamId = (int) reader.readUnsigned();
            event.epoch = (int) reader.readUnsigned();
        }
        event.offset += reader.readUnsigned();
        event.requestId = IdCodec.readId(reader, event.requestId);
        event.position += reader.readSigned();
        int opCount = flags >>> OP_COUNT_SHIFT;
        event.opCount = opCount == LONG_OP_COUNT ? (int) reader.readUnsigned() : opCount;
        event.ops.read(reader);
        event.writesField = (flags & WRITES_FIELD) != 0;
        event.recordWrites = (flags & RECORD_WRITES) != 0;
        event.compensated = (flags & COMPENSATED) != 0;
        return true;
    }

    /** Moves to the first event at {@code offset} or later, and returns false if there is none. */
    boolean seek(long offset) {
        if (event.offset > offset) {
            rewind();
        }
        boolean found = true;
        while (found && event.offset < Math.max(0, offset)) {
            found = next();
        }
        return found;
    }

    /** Returns null unless the range has events, and they all are a counter's, of one name and in one stream. */
    @Nullable CounterSummary summarize(long fromOffset, long toOffset) {
        if (!seek(fromOffset) || event.offset >= toOffset) {
            return null;
        }
        summarizedKey.wrap(event.key);
        summarizedField.wrap(event.field);
        CounterSummary summary = new CounterSummary();
        summary.addEvent(event, view);
        while (summary.isCounter && next() && event.offset < toOffset) {
            summary.isCounter = (flags & HAS_NAME) == 0 && event.streamId == summary.lastShardId;
            summary.addEvent(event, view);
        }
        return summary.isCounter ? summary : null;
    }
}
