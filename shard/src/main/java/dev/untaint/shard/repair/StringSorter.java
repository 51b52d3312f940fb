package dev.untaint.shard.repair;

import dev.untaint.model.codec.ByteReader;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Orders encoded strings by their bytes, length prefix included, without an object for each. It is a radix sort, from
 * the first byte on, whose digit is as many bytes as fit into a {@code long} beside the index.
 */
final class StringSorter {
    /** Gives access to the strings. */
    interface Source {
        /** Moves {@code reader} to the length prefix of string {@code index}. */
        void positionReader(int index, ByteReader reader);
    }

    private record Range(int from, int to, int depthBytes) {}

    private final Source source;
    private final ByteReader reader = new ByteReader(new byte[0]);
    private final long[] entries;
    private final int indexBits;
    private final int digitBytes;

    private StringSorter(int count, Source source) {
        this.source = source;
        entries = new long[count];
        Arrays.setAll(entries, index -> index);
        indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
        digitBytes = (Long.SIZE - 1 - indexBits) / Byte.SIZE;
    }

    /** Returns the indexes below {@code count}, in the unsigned order of their strings. */
    static int[] sort(int count, Source source) {
        StringSorter sorter = new StringSorter(count, source);
        ArrayDeque<Range> unsorted = new ArrayDeque<>();
        unsorted.add(new Range(0, count, 0));
        while (!unsorted.isEmpty()) {
            sorter.sortRange(unsorted.removeLast(), unsorted);
        }
        int[] order = new int[count];
        Arrays.setAll(order, sorter::getIndex);
        return order;
    }

    /** Sorts by one digit, and adds each run of equal digits to {@code unsorted}. */
    private void sortRange(Range range, ArrayDeque<Range> unsorted) {
        boolean hasMoreDigits = false;
        for (int entry = range.from(); entry < range.to(); entry++) {
            hasMoreDigits |= loadDigit(entry, range.depthBytes());
        }
        Arrays.sort(entries, range.from(), range.to());
        int runStart = range.from();
        for (int entry = runStart + 1; hasMoreDigits && entry <= range.to(); entry++) {
            if (entry == range.to() || entries[entry] >>> indexBits != entries[runStart] >>> indexBits) {
                if (entry - runStart > 1) {
                    unsorted.add(new Range(runStart, entry, range.depthBytes() + digitBytes));
                }
                runStart = entry;
            }
        }
    }

    /** Returns whether the string of {@code entry} continues after the digit. */
    private boolean loadDigit(int entry, int depthBytes) {
        int index = getIndex(entry);
        source.positionReader(index, reader);
        int start = reader.getPosition() + depthBytes;
        reader.skipBytes();
        long digit = 0;
        for (int offset = start; offset < start + digitBytes; offset++) {
            digit = digit << Byte.SIZE | (offset < reader.getPosition() ? reader.getArray()[offset] & 0xFF : 0);
        }
        entries[entry] = digit << indexBits | index;
        return start + digitBytes < reader.getPosition();
    }

    private int getIndex(int entry) {
        return (int) (entries[entry] & ((1L << indexBits) - 1));
    }
}
