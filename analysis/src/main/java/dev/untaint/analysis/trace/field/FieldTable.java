package dev.untaint.analysis.trace.field;

import dev.untaint.analysis.trace.collection.NameTable;
import dev.untaint.analysis.trace.collection.PageAllocator;
import dev.untaint.analysis.trace.read.FieldName;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.Terms;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;

/**
 * The fields that members wrote within one partition, and their keys. A field is a row of about 90 bytes and its name,
 * and is no object. Not thread-safe, except as {@link NameTable} allows.
 */
public final class FieldTable {
    /** The columns of a field. */
    public enum Column {
        /** Where a fold starts: the first tainted write, or the clean offset before it. */
        START_OFFSET,
        LAST_TAINT_OFFSET,
        /** The previous field of the key plus 1, and in the upper half the records read for transient timelines. */
        LINK,
        /** See {@link Compensations}. */
        COMPENSATION_ADDRESS,
        FEED_STATE
    }

    private static final int KEY_TERM = 0;
    /** The last field of the key plus 1, and in the upper half its field count. */
    private static final int KEY_LINK = 1;

    private static final long UPPER_UNIT = 1L << Integer.SIZE;

    private final NameTable keys;
    private final NameTable fields;

    public FieldTable() {
        this(PageAllocator.HEAP);
    }

    FieldTable(PageAllocator allocator) {
        keys = new NameTable(2, allocator);
        fields = new NameTable(Column.values().length, allocator);
    }

    public int getFieldCount() {
        return fields.getRowCount();
    }

    public int getKeyCount() {
        return keys.getRowCount();
    }

    /** Announces lookups of keys and fields, so that their cache misses overlap. */
    void prefetch(LongArrayList keyTerms, LongArrayList fieldTerms) {
        keys.prefetch(keyTerms);
        fields.prefetch(fieldTerms);
    }

    /** Visits the keys with {@code keyTerms}, and rarely others. */
    public void visitKeys(LongArrayList keyTerms, NameTable.RowVisitor visitor) {
        keys.visitRows(keyTerms, visitor);
    }

    /** Visits the fields with {@code fieldTerms}, and rarely others. */
    void visitFields(LongArrayList fieldTerms, NameTable.RowVisitor visitor) {
        fields.visitRows(fieldTerms, visitor);
    }

    public int findKey(long keyTerm, long serviceHash, byte[] key) {
        return keys.find(keyTerm, serviceHash, key);
    }

    public int findOrAddKey(long keyTerm, long serviceHash, byte[] key) {
        int keyRow = keys.findOrAdd(keyTerm, serviceHash, key);
        keys.set(keyRow, KEY_TERM, keyTerm);
        return keyRow;
    }

    public int findField(int keyRow, String field) {
        return fields.find(
                Terms.ofField(keys.get(keyRow, KEY_TERM), field), keyRow, field.getBytes(StandardCharsets.UTF_8));
    }

    public int findOrAddField(int keyRow, long fieldTerm, byte[] field) {
        int fieldCount = getFieldCount();
        int row = fields.findOrAdd(fieldTerm, keyRow, field);
        if (row == fieldCount) {
            set(row, Column.START_OFFSET, Long.MAX_VALUE);
            set(row, Column.LINK, getLastField(keyRow) + 1L);
            keys.set(keyRow, KEY_LINK, (getKeyFieldCount(keyRow) + 1) * UPPER_UNIT + row + 1);
        }
        return row;
    }

    public long get(int row, Column column) {
        return fields.get(row, column.ordinal());
    }

    public void set(int row, Column column, long value) {
        fields.set(row, column.ordinal(), value);
    }

    int getKeyRow(int row) {
        return (int) fields.getParent(row);
    }

    long getKeyTerm(int keyRow) {
        return keys.get(keyRow, KEY_TERM);
    }

    long computeFieldTerm(int row) {
        return Terms.ofField(getKeyTerm(getKeyRow(row)), fields.getName(row));
    }

    int getKeyFieldCount(int keyRow) {
        return (int) (keys.get(keyRow, KEY_LINK) >>> Integer.SIZE);
    }

    /** Returns the start of the list of a key's fields, which ends with {@link NameTable#NOT_FOUND}. */
    public int getLastField(int keyRow) {
        return (int) keys.get(keyRow, KEY_LINK) - 1;
    }

    public int getPreviousField(int row) {
        return (int) get(row, Column.LINK) - 1;
    }

    /** Adds to the count of records that were read for the field, and returns the total. */
    long addReadCount(int row, long recordCount) {
        set(row, Column.LINK, get(row, Column.LINK) + recordCount * UPPER_UNIT);
        return get(row, Column.LINK) >>> Integer.SIZE;
    }

    public FieldName getName(int row) {
        int keyRow = getKeyRow(row);
        return new FieldName(
                keys.getParent(keyRow), keys.getName(keyRow), fields.getName(row), keys.get(keyRow, KEY_TERM));
    }

    /** Writes the key and the field as two strings. */
    void writeNames(int row, ByteWriter writer) {
        keys.writeName(getKeyRow(row), writer);
        fields.writeName(row, writer);
    }

    public long getAllocatedBytes() {
        return keys.getAllocatedBytes() + fields.getAllocatedBytes();
    }
}
