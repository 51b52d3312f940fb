package dev.untaint.storage;

import dev.untaint.analysis.history.RecordIndexer;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.FieldEvent;
import dev.untaint.model.record.FieldSplitter;
import dev.untaint.model.record.RecordTemplate;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StepColumn;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.WriteProjection;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Derives the events and the rows of consecutive frames, and sorts them. Not thread-safe. */
final class FrameColumns implements Columns.Input {
    /** Larger rows are not copied into the write column, because every merge would rewrite them. */
    private static final int MAX_ROW_BYTES = 2 << 10;

    private static final int TOUCHED_ENTRY_COUNT = 64;

    // The columns of a record.
    private static final int OFFSET = 0;
    private static final int REQUEST_ID = 1;
    private static final int POSITION = 2;
    private static final int STREAM_AND_EPOCH = 3;
    private static final int KEY_RANGE = 4;
    private static final int FLAGS = 5;
    private static final int COMPENSATED = 1;
    private static final int RECORD_WRITES = 2;

    private static final List<StepColumn> COLUMNS = List.of(StepColumn.values());

    /** Terms or request ids, and for each the index in {@link #records}, packed with that in {@link #payloads}. */
    private record Entries(LongArrayList keys, LongArrayList indexes) {
        Entries() {
            this(new LongArrayList(), new LongArrayList());
        }

        void add(long key, int recordIndex, int payloadIndex) {
            keys.add(key);
            indexes.add(pack(recordIndex, payloadIndex));
        }

        void sortByKey() {
            RadixSort.sortByKey(keys.elements(), indexes.elements(), 0, keys.size());
        }
    }

    /** The sum of what was loaded as a prefetch. Storing it keeps the compiler from removing the loads. */
    long touchedSum;

    private final byte[] frames;
    private final LongArrayList records = new LongArrayList();
    /** What an event or a row has besides the columns of its record. */
    private final ByteWriter payloads;

    private final Entries events = new Entries();
    /** By {@link StepColumn}. */
    private final List<Entries> rows = COLUMNS.stream().map(_ -> new Entries()).toList();

    private final FieldSplitter splitter = new FieldSplitter();
    private final FieldEvent event = new FieldEvent();
    private final RecordTemplate projection = new RecordTemplate();

    /** The first {@code length} bytes of {@code frames} are whole frames, from {@code startOffset}. */
    FrameColumns(byte[] frames, int length, long startOffset, IntToLongFunction serviceHashes) {
        this.frames = frames;
        payloads = new ByteWriter(length / 2);
        RecordView record = new RecordView();
        for (ByteReader reader = new ByteReader(frames, 0, length); reader.hasRemaining(); ) {
            event.offset = startOffset + reader.getPosition();
            int recordLength = (int) reader.readUnsigned();
            event.streamId = (int) reader.readUnsigned();
            event.position = reader.readUnsigned();
            record.wrap(frames, reader.getPosition(), recordLength);
            reader.seek(reader.getPosition() + recordLength);
            if (record.isStep() || record.isCompensated()) {
                addRecord(record, Terms.ofKey(serviceHashes.applyAsLong(event.streamId), record.getKey()));
            }
        }
        events.sortByKey();
        rows.forEach(Entries::sortByKey);
    }

    @Override
    public void writeEvents(TimelineWriter writer) throws IOException {
        int count = events.keys.size();
        ByteReader payload = new ByteReader(payloads.getArray());
        long[] columns = records.elements();
        for (int index = 0; index < count; index++) {
            touchEntries(events, index);
            int base = getHigh(events.indexes.getLong(index));
            payload.seek((int) events.indexes.getLong(index));
            event.offset = columns[base + OFFSET];
            event.requestId = columns[base + REQUEST_ID];
            event.position = columns[base + POSITION];
            event.streamId = getHigh(columns[base + STREAM_AND_EPOCH]);
            event.epoch = (int) columns[base + STREAM_AND_EPOCH];
            event.key.wrap(frames, getHigh(columns[base + KEY_RANGE]), (int) columns[base + KEY_RANGE]);
            event.compensated = (columns[base + FLAGS] & COMPENSATED) != 0;
            event.recordWrites = (columns[base + FLAGS] & RECORD_WRITES) != 0;
            event.writesField = payload.readBoolean();
            event.opCount = payload.readByte();
            event.field.read(payload);
            event.ops.read(payload);
            writer.addEvent(events.keys.getLong(index), event);
        }
    }

    @Override
    public void writeRows(StepColumn column, WriteColumnWriter writer) throws IOException {
        Entries entries = rows.get(column.ordinal());
        int count = entries.keys.size();
        ByteReader payload = new ByteReader(payloads.getArray());
        long[] columns = records.elements();
        WriteRow row = new WriteRow();
        for (int index = 0; index < count; index++) {
            touchEntries(entries, index);
            int base = getHigh(entries.indexes.getLong(index));
            payload.seek((int) entries.indexes.getLong(index));
            row.offset = columns[base + OFFSET];
            row.requestId = columns[base + REQUEST_ID];
            row.minPosition = columns[base + POSITION];
            row.streamId = getHigh(columns[base + STREAM_AND_EPOCH]);
            row.template.read(payload);
            row.values.read(payload);
            writer.addRow(row);
        }
    }

    /** Loads the cache lines of a batch of entries at its start. The loops are short, so that their misses overlap. */
    private void touchEntries(Entries entries, int fromIndex) {
        if (fromIndex % TOUCHED_ENTRY_COUNT != 0) {
            return;
        }
        int toIndex = Math.min(entries.keys.size(), fromIndex + TOUCHED_ENTRY_COUNT);
        long[] indexes = entries.indexes.elements();
        long[] columns = records.elements();
        byte[] payloadBytes = payloads.getArray();
        long sum = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            int base = getHigh(indexes[index]);
            sum += columns[base + OFFSET] + columns[base + FLAGS] + payloadBytes[(int) indexes[index]];
        }
        for (int index = fromIndex; index < toIndex; index++) {
            sum += frames[getHigh(columns[getHigh(indexes[index]) + KEY_RANGE])];
        }
        touchedSum += sum;
    }

    private void addRecord(RecordView record, long keyTerm) {
        int base = records.size();
        splitter.reset(record, field -> Terms.ofField(keyTerm, field), Terms.ofKeyScans(keyTerm), event);
        records.add(event.offset);
        records.add(event.requestId);
        records.add(event.position);
        records.add(pack(event.streamId, event.epoch));
        records.add(pack(event.key.getOffset(), event.key.getLength()));
        records.add((event.compensated ? COMPENSATED : 0) | (RecordIndexer.isWrite(record) ? RECORD_WRITES : 0));
        while (splitter.hasNext()) {
            events.add(splitter.readNext(event), base, payloads.size());
            payloads.writeBoolean(event.writesField);
            payloads.writeByte(event.opCount);
            event.field.writeTo(payloads);
            event.ops.writeTo(payloads);
        }
        for (StepColumn column : COLUMNS) {
            if (!column.contains(record)) {
                continue;
            }
            if (WriteProjection.projectStep(record, column, projection)) {
                projection.getValues().writeUnsigned(event.position);
            }
            rows.get(column.ordinal()).add(event.requestId, base, payloads.size());
            boolean fits =
                    projection.getTemplate().size() + projection.getValues().size() <= MAX_ROW_BYTES;
            addPayload(projection.getTemplate(), fits);
            addPayload(projection.getValues(), fits);
        }
    }

    private void addPayload(ByteWriter content, boolean fits) {
        int length = fits ? content.size() : 0;
        payloads.writeUnsigned(length);
        payloads.writeRaw(content.getArray(), 0, length);
    }

    private static long pack(int high, int low) {
        return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
    }

    private static int getHigh(long packed) {
        return (int) (packed >>> Integer.SIZE);
    }
}
