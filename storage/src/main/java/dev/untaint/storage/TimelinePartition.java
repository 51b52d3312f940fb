package dev.untaint.storage;

import dev.untaint.model.record.Terms;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * The timelines of a range of terms within a run. Its four parts follow each other from {@code position}, and the
 * chunks and nodes of its long timelines precede them.
 *
 * <pre>
 * entries  in term order: | term (7) | length of the rest * 2, plus 1 for a tree | a chunk, or: key, field, root node |
 * filter   64-bit words of a Bloom filter, aligned. It is much smaller than the slots, and excludes most later runs.
 * slots    a hash table with linear probing: | fingerprint (10 bits) | position within the entries + 1 (22 bits) |
 * revisits a Bloom filter of all timelines but those whose only write is a creation, and is their last event.
 *          It is aligned. Earlier releases wrote none.
 * </pre>
 */
record TimelinePartition(long firstTerm, long lastTerm, long position, int entryBytes, int entryCount) {
    static final int TERM_BYTES = Terms.FIELD_TERM_BITS / Byte.SIZE;
    static final int POSITION_MASK = (1 << 22) - 1;

    private static final int FILTER_BITS_PER_ENTRY = 12;
    private static final int REVISIT_BITS_PER_ENTRY = 16;

    static long computeHash(long term) {
        return HashCommon.murmurHash3(term);
    }

    static int getFingerprint(long hash) {
        return (int) hash & ~POSITION_MASK;
    }

    int getFilterWordCount() {
        return Math.ceilDiv(entryCount * FILTER_BITS_PER_ENTRY, Long.SIZE);
    }

    int getFilterWord(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, getFilterWordCount());
    }

    long getFilterPosition(int word) {
        return SectionHeader.alignToLong(position + entryBytes) + (long) word * Long.BYTES;
    }

    /** Returns false only if the partition lacks the term with {@code hash}. */
    boolean mayContain(MappedFile file, long hash) {
        long mask = SectionHeader.getFilterMask(hash);
        return (file.getLong(getFilterPosition(getFilterWord(hash))) & mask) == mask;
    }

    int getSlotCount() {
        return entryCount + entryCount / 3 + 1;
    }

    int getFirstSlot(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, getSlotCount());
    }

    int getNextSlot(int slot) {
        return slot + 1 == getSlotCount() ? 0 : slot + 1;
    }

    long getSlotPosition(int slot) {
        return getFilterPosition(getFilterWordCount()) + (long) slot * Integer.BYTES;
    }

    /** Returns the first slot from {@code fromSlot} with the fingerprint of {@code hash}, or -1. */
    int findSlot(MappedFile file, long hash, int fromSlot) {
        for (int slot = fromSlot; ; slot = getNextSlot(slot)) {
            int content = file.getInt(getSlotPosition(slot));
            if (content == 0) {
                return -1;
            }
            if ((content & ~POSITION_MASK) == getFingerprint(hash)) {
                return slot;
            }
        }
    }

    static int getRevisitWordCount(int revisitCount) {
        return Math.ceilDiv(revisitCount * REVISIT_BITS_PER_ENTRY, Long.SIZE);
    }

    static int getRevisitWord(long hash, int revisitCount) {
        return (int) Math.unsignedMultiplyHigh(hash, getRevisitWordCount(revisitCount));
    }

    /** Returns false only if {@code term} is not among the partition's revisits. */
    boolean mayHaveRevisit(MappedFile file, long term, int revisitCount) {
        if (revisitCount == 0) {
            return false;
        }
        long hash = computeHash(term);
        long mask = SectionHeader.getFilterMask(hash);
        long position = SectionHeader.alignToLong(getSlotPosition(getSlotCount()))
                + (long) getRevisitWord(hash, revisitCount) * Long.BYTES;
        return (file.getLong(position) & mask) == mask;
    }

    long getEntryPosition(MappedFile file, int slot) {
        return position + (file.getInt(getSlotPosition(slot)) & POSITION_MASK) - 1;
    }
}
