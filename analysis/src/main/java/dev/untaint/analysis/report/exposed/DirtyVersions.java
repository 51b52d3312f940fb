package dev.untaint.analysis.report.exposed;

import dev.untaint.analysis.fold.FoldState;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/** For a field or a key, what differs without the closure after each position of its stream. Not thread-safe. */
final class DirtyVersions {
    private static final int CLEAN = 0;
    /** The clean value differs, and is an integer or absent. */
    private static final int NUMBER = 1;

    private static final int BYTES = 2;
    private static final int SYMBOLIC = 3;

    /** With the entry of a cache. */
    private static final int FIXED_BYTES = 480;
    /** With the lists' spare capacity, and the copy while one of them grows. */
    private static final int BYTES_PER_VERSION = 38;

    private final LongArrayList positions = new LongArrayList();
    private final IntArrayList kinds = new IntArrayList();
    private final LongArrayList numbers = new LongArrayList();
    private final boolean withNumbers;

    /** Without {@code withNumbers}, the versions answer {@link #isDirty} only. */
    DirtyVersions(boolean withNumbers) {
        this.withNumbers = withNumbers;
    }

    /** Returns versions that are dirty wherever one of {@code fields} is. They answer {@link #isDirty} only. */
    static DirtyVersions merge(List<DirtyVersions> fields) {
        LongArrayList positions = new LongArrayList();
        LongArrayList changes = new LongArrayList();
        for (DirtyVersions field : fields) {
            boolean wasDirty = false;
            for (int index = 0; index < field.size(); index++) {
                if (wasDirty != (field.kinds.getInt(index) != CLEAN)) {
                    wasDirty = !wasDirty;
                    positions.add(field.positions.getLong(index));
                    changes.add(wasDirty ? 1 : -1);
                }
            }
        }
        LongArrays.quickSort(positions.elements(), changes.elements(), 0, positions.size());
        DirtyVersions merged = new DirtyVersions(false);
        long dirtyCount = 0;
        for (int index = 0; index < positions.size(); index++) {
            dirtyCount += changes.getLong(index);
            if (index + 1 == positions.size() || positions.getLong(index + 1) != positions.getLong(index)) {
                merged.addVersion(positions.getLong(index), dirtyCount > 0 ? SYMBOLIC : CLEAN, 0);
            }
        }
        return merged;
    }

    /** Adds the state after the write at {@code position}, which follows those added before. */
    void addState(long position, FoldState state) {
        if (!state.isDirty()) {
            addVersion(position, CLEAN, 0);
        } else if (!withNumbers || state.isSymbolic()) {
            addVersion(position, SYMBOLIC, 0);
        } else if (state.getClean() instanceof Value.Bytes) {
            addVersion(position, BYTES, 0);
        } else {
            addVersion(position, NUMBER, state.getClean() instanceof Value.Int(long value) ? value : 0);
        }
    }

    long getAllocatedBytes() {
        return FIXED_BYTES + (long) size() * BYTES_PER_VERSION;
    }

    private int size() {
        return positions.size();
    }

    /** {@code index} is a result of {@link #findIndex}. */
    boolean isDirty(int index) {
        return index >= 0 && kinds.getInt(index) != CLEAN;
    }

    boolean changesAtLeast(int index, Op.AtLeast observation) {
        return switch (index < 0 ? CLEAN : kinds.getInt(index)) {
            case CLEAN -> false;
            case NUMBER -> observation.result() != (numbers.getLong(index) >= observation.threshold());
            case BYTES -> observation.result();
            default -> true;
        };
    }

    private void addVersion(long position, int kind, long number) {
        if (kind == NUMBER || kind != (kinds.isEmpty() ? CLEAN : kinds.topInt())) {
            positions.add(position);
            kinds.add(kind);
            numbers.add(number);
        }
    }

    /** Returns the index of the version at {@code position}, or -1 before the first. It tries {@code hint} first. */
    int findIndex(long position, int hint) {
        if (hint < size()
                && (hint < 0 || positions.getLong(hint) <= position)
                && (hint + 1 == size() || position < positions.getLong(hint + 1))) {
            return hint;
        }
        int index = Arrays.binarySearch(positions.elements(), 0, size(), position);
        return index >= 0 ? index : ~index - 1;
    }
}
