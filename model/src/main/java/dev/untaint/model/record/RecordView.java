package dev.untaint.model.record;

import static dev.untaint.model.record.StreamRecordCodec.COMPENSATED_TAG;
import static dev.untaint.model.record.StreamRecordCodec.HAS_DUE_TIME;
import static dev.untaint.model.record.StreamRecordCodec.HAS_INPUT;
import static dev.untaint.model.record.StreamRecordCodec.HAS_PARENT;
import static dev.untaint.model.record.StreamRecordCodec.HAS_TRACE;
import static dev.untaint.model.record.StreamRecordCodec.OUTCOME_SHIFT;
import static dev.untaint.model.record.StreamRecordCodec.STEP;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.StreamRecord.Compensated;
import dev.untaint.model.record.StreamRecord.FieldChange;
import dev.untaint.model.record.StreamRecord.Step;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A flyweight over one record of {@link StreamRecord#CODEC}. It reads steps and compensation records without
 * allocation, and decodes the other types. Everything that it returns, except decoded objects, is valid until the next
 * {@link #wrap}. Invalid input throws {@link MalformedDataException}. Not thread-safe.
 */
public final class RecordView {
    private static final Outcome[] OUTCOMES = Outcome.values();

    private final ByteReader reader;
    private final OpCursor ops;
    private final ByteSlice principal = new ByteSlice();
    private final ByteSlice callPath = new ByteSlice();
    private final ByteSlice key = new ByteSlice();
    private final ByteSlice handler = new ByteSlice();
    private final ByteSlice input = new ByteSlice();
    private @Nullable StreamRecord otherRecord;
    private @Nullable ByteSlice eventField;
    private @Nullable Rerun rerun;
    private @Nullable Outcome outcome;
    private int wrappedLength;
    private int header;
    private int epoch;
    private int opCount;
    private int opsPosition;
    private long requestId;
    private long parentId;
    private long traceHigh;
    private long traceLow;
    private long timeMillis;
    private long timestamp;
    private int detailsPosition;
    private int detailsEnd;
    private long childDueMillis;
    private long changedFieldTotal;

    public RecordView() {
        this(new ByteReader(new byte[0]));
    }

    /** Creates a view whose {@link #readHeader} reads at the position of {@code reader}. */
    RecordView(ByteReader reader) {
        this.reader = reader;
        this.ops = new OpCursor(reader);
    }

    /**
     * Checks the {@code records} of an append message, so that neither indexing nor decoding them can fail.
     *
     * @return the latest time of a step's request id, or 0
     * @throws MalformedDataException unless they are exactly {@code recordCount} valid records
     */
    public static long validateRecords(byte[] records, int recordCount) {
        ByteReader frames = new ByteReader(records);
        RecordView view = new RecordView();
        int actualCount = 0;
        long latestRequestMillis = 0;
        for (; frames.hasRemaining(); actualCount++) {
            int length = frames.skipBytes();
            view.wrap(records, frames.getPosition() - length, length).validate();
            if (view.isStep()) {
                latestRequestMillis = Math.max(latestRequestMillis, Ids.getTimeMillis(view.getRequestId()));
            }
        }
        if (actualCount != recordCount) {
            throw new MalformedDataException("recordCount is " + recordCount + ", but there are " + actualCount);
        }
        return latestRequestMillis;
    }

    /** Returns whether the first {@code byteCount} bytes of {@code records}, each a byte string, have a step. */
    public static boolean containsStep(byte[] records, int byteCount) {
        ByteReader frames = new ByteReader(records, 0, byteCount);
        while (frames.hasRemaining()) {
            int length = frames.skipBytes();
            if (isStepHeader(records[frames.getPosition() - length])) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the encoded record that begins with {@code firstByte} is a step. */
    public static boolean isStepHeader(byte firstByte) {
        return Byte.toUnsignedInt(firstByte) >= STEP || firstByte == StreamRecordCodec.STEP_VERSION_2;
    }

    public RecordView wrap(byte[] bytes, int offset, int length) {
        reader.reset(bytes, offset, length);
        wrappedLength = length;
        readHeader();
        return this;
    }

    /**
     * Shows a record with only the operations of {@code event}. Its type, key, request id and epoch are valid, and it
     * cannot be decoded.
     */
    public RecordView wrapEvent(FieldEvent event) {
        header = event.compensated ? COMPENSATED_TAG : STEP;
        otherRecord = null;
        eventField = event.field;
        timestamp = Timestamps.NONE;
        requestId = event.requestId;
        epoch = event.epoch;
        key.wrap(event.key);
        opCount = event.opCount;
        opsPosition = event.ops.getOffset();
        reader.reset(event.ops.getArray(), opsPosition, event.ops.getLength());
        return this;
    }

    /** Returns the length that the last {@link #wrap} got. */
    public int getLength() {
        return wrappedLength;
    }

    public boolean isStep() {
        return header >= STEP;
    }

    public boolean isCompensated() {
        return header == COMPENSATED_TAG;
    }

    public boolean isQueryBatch() {
        return otherRecord instanceof StreamRecord.QueryBatch;
    }

    public boolean isReplayRecord() {
        return otherRecord instanceof StreamRecord.ReplayRecord;
    }

    /** Returns the pairing with which a release has replaced a changed effect, if this is its record. */
    public @Nullable EffectPairing findReplacedEffect() {
        return otherRecord instanceof StreamRecord.EffectsPaired(int _, List<EffectPairing> pairings)
                        && pairings.size() == 1
                        && pairings.getFirst().isReplacedByRelease()
                ? pairings.getFirst()
                : null;
    }

    public boolean isRepairRecord() {
        return isCompensated() || otherRecord instanceof StreamRecord.RepairRecord;
    }

    /** Returns whether the record is the first step of a child request. */
    public boolean isChildMarker() {
        return hasFlag(HAS_DUE_TIME);
    }

    /** Returns whether the record is a step that changes the store even if it only reads. It moves the cursor. */
    public boolean hasCallState() {
        if (isChildMarker() || timestamp == Timestamps.NONE) {
            return isChildMarker();
        }
        reader.seek(detailsPosition);
        return StepDetailsCodec.changesStore(reader);
    }

    /** Returns null unless the record is the first step of a consequence. It moves the cursor. */
    public @Nullable Cause findCause() {
        if (!hasInput() || timestamp == Timestamps.NONE) {
            return null;
        }
        reader.seek(detailsPosition);
        return StepDetailsCodec.findCause(reader);
    }

    /** Returns the timestamp of a step of format version 2, else {@link Timestamps#NONE}. */
    public long getTimestamp() {
        return timestamp;
    }

    /** Returns whether the record is the first step of a root call. */
    public boolean hasInput() {
        return hasFlag(HAS_INPUT);
    }

    /** Returns the epoch of a step or of a repair's record, else 0. */
    public int getEpoch() {
        return epoch;
    }

    /** Returns the id of a step's request, else {@link Ids#NONE}. */
    public long getRequestId() {
        return requestId;
    }

    /** Returns the key of a step, a compensation record or a replay record. */
    public ByteSlice getKey() {
        return key;
    }

    /** Only for steps, like the getters that follow. */
    public ByteSlice getPrincipal() {
        return principal;
    }

    public ByteSlice getCallPath() {
        return callPath;
    }

    public ByteSlice getHandler() {
        return handler;
    }

    public long getParentId() {
        return parentId;
    }

    public long getTimeMillis() {
        return timeMillis;
    }

    public long getChildDueMillis() {
        return childDueMillis;
    }

    public @Nullable Outcome getOutcome() {
        return outcome;
    }

    public @Nullable Rerun getRerun() {
        return rerun;
    }

    public TraceId getTraceId() {
        return hasFlag(HAS_TRACE) ? new TraceId(traceHigh, traceLow) : TraceId.NONE;
    }

    public RequestInfo decodeRequest() {
        return new RequestInfo(requestId, parentId, principal.toString(), getTraceId(), rerun);
    }

    public int getOpCount() {
        return opCount;
    }

    /** Returns the view's one cursor, before the first operation. Records of other types have no operations. */
    public OpCursor rewindOps() {
        reader.seek(opsPosition);
        ops.reset(requestId, opCount);
        if (eventField != null) {
            ops.setPreviousField(eventField);
        }
        return ops;
    }

    /** Decodes the whole record. This moves the cursor. */
    public StreamRecord decode() {
        if (otherRecord != null) {
            return otherRecord;
        }
        return isStep() ? decodeStep() : decodeCompensated();
    }

    void readHeader() {
        int start = reader.getPosition();
        header = reader.readByte();
        boolean version2 = header == StreamRecordCodec.STEP_VERSION_2;
        if (version2) {
            header = reader.readByte() | STEP;
        }
        timestamp = Timestamps.NONE;
        otherRecord = null;
        eventField = null;
        requestId = Ids.NONE;
        if (isStep()) {
            readStepHeader();
            if (version2) {
                readTimestamp();
            }
        } else if (isCompensated()) {
            epoch = (int) reader.readUnsigned();
            changedFieldTotal = reader.readUnsigned();
            key.read(reader);
        } else {
            reader.seek(start);
            otherRecord = StreamRecordCodec.readDerived(reader);
            epoch = otherRecord instanceof StreamRecord.RepairRecord repairRecord ? repairRecord.epoch() : 0;
            if (otherRecord instanceof StreamRecord.ReplayRecord replayed) {
                byte[] keyBytes = replayed.key().getBytes(StandardCharsets.UTF_8);
                key.wrap(keyBytes, 0, keyBytes.length);
            }
        }
        opCount = otherRecord == null ? reader.readLength() : 0;
        opsPosition = reader.getPosition();
    }

    private void readStepHeader() {
        outcome = readOutcome();
        requestId = reader.readFixedLong();
        parentId = hasFlag(HAS_PARENT) ? requestId - reader.readSigned() : Ids.NONE;
        rerun = null;
        if (hasFlag(HAS_PARENT) && parentId == requestId) {
            rerun = StreamRecordCodec.RERUN_CODEC.read(reader);
            parentId = requestId - reader.readSigned();
        }
        if (hasFlag(HAS_TRACE)) {
            traceHigh = reader.readFixedLong();
            traceLow = reader.readFixedLong();
        }
        timeMillis = Ids.getTimeMillis(requestId) + reader.readSigned();
        childDueMillis = hasFlag(HAS_DUE_TIME) ? timeMillis - reader.readSigned() : 0;
        epoch = (int) reader.readUnsigned();
        principal.read(reader);
        callPath.read(reader);
        key.read(reader);
        handler.read(reader);
        if (hasFlag(HAS_INPUT)) {
            input.read(reader);
        }
    }

    private void readTimestamp() {
        timestamp = Timestamps.createFirst(timeMillis + reader.readSigned()) | reader.readUnsigned();
        int length = reader.skipBytes();
        detailsEnd = reader.getPosition();
        detailsPosition = detailsEnd - length;
    }

    /** Moves the cursor. */
    private StepDetails decodeDetails() {
        if (timestamp == Timestamps.NONE) {
            return StepDetails.NONE;
        }
        reader.seek(detailsPosition);
        StepDetails details = StepDetailsCodec.read(reader, requestId);
        if (reader.getPosition() != detailsEnd) {
            throw new MalformedDataException(
                    "a step's details end at " + reader.getPosition() + ", expected " + detailsEnd);
        }
        return details;
    }

    private boolean hasFlag(int flag) {
        return isStep() && (header & flag) != 0;
    }

    private @Nullable Outcome readOutcome() {
        int code = (header - STEP) >>> OUTCOME_SHIFT;
        if (code == StreamRecordCodec.EXTENDED_OUTCOME_CODE) {
            return StreamRecordCodec.OUTCOME_CODEC.read(reader);
        }
        return code == 0 ? null : OUTCOMES[code - 1];
    }

    private void validate() {
        var _ = decodeDetails();
        for (OpCursor cursor = rewindOps(); cursor.next(); ) {
            if (isCompensated()) {
                requirePut(cursor);
            } else if (cursor.isDerivedRead()) {
                var _ = cursor.decode();
            }
        }
        if (reader.hasRemaining()) {
            throw new MalformedDataException("unexpected bytes after position " + reader.getPosition());
        }
    }

    private static void requirePut(OpCursor cursor) {
        if (cursor.getKind() != OpCursor.Kind.PUT) {
            throw new MalformedDataException("a compensation record has an operation of kind " + cursor.getKind());
        }
    }

    private Step decodeStep() {
        StepDetails details = decodeDetails();
        List<Op> decodedOps = new ArrayList<>(opCount);
        for (OpCursor cursor = rewindOps(); cursor.next(); ) {
            decodedOps.add(cursor.decode());
        }
        return new Step(
                decodeRequest(),
                callPath.toString(),
                key.toString(),
                handler.toString(),
                timeMillis,
                epoch,
                decodedOps,
                hasFlag(HAS_INPUT) ? input.toByteArray() : null,
                childDueMillis,
                outcome,
                timestamp,
                details);
    }

    private Compensated decodeCompensated() {
        List<FieldChange> changes = new ArrayList<>(opCount);
        for (OpCursor cursor = rewindOps(); cursor.next(); ) {
            requirePut(cursor);
            Op.Put put = (Op.Put) cursor.decode();
            changes.add(new FieldChange(put.field(), put.before(), put.after()));
        }
        return new Compensated(epoch, key.toString(), changes, changedFieldTotal);
    }
}
