package dev.untaint.storage;

import dev.untaint.storage.DirectReads.Mode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Finds the entries of a batch of terms in all runs, partition by partition. A lookup is a chain of dependent reads:
 * filter, slot, entry, nodes and chunks. Each stage requests one of them for all lookups before the next stage waits
 * for any, so the disk works at the depth of the whole batch. A partition with many entries of the batch is read whole
 * instead. Not thread-safe.
 */
final class TimelinePrefetcher {
    /** Most entries fit. */
    private static final int ENTRY_BYTES = 512;

    /** A fold may end early, so it gets only this much of each run in advance. */
    private static final int MAX_FOLDED_BYTES = 64 << 10;

    /** A filter is requested whole if the batch has a term for every so many of its words. */
    private static final int DENSE_FILTER_WORDS_PER_TERM = 256;

    /** The terms of the batch that fall into one partition. */
    private static final class Range {
        final int runIndex;
        final MappedFile file;
        final TimelinePartition partition;
        final IntArrayList termIndexes = new IntArrayList();
        Mode mode = Mode.PAGES;

        Range(int runIndex, MappedFile file, TimelinePartition partition) {
            this.runIndex = runIndex;
            this.file = file;
            this.partition = partition;
        }

        long getEndPosition() {
            return partition.getSlotPosition(partition.getSlotCount());
        }
    }

    /** A requested node, whose children from {@code fromOffset} are needed. */
    private record Node(MappedFile file, long position, int length, long fromOffset) {}

    private final TimelineEntries batch;
    private final boolean summarizes;
    private final BooleanSupplier keepsCopies;
    private final List<Range> ranges = new ArrayList<>();
    private final ArrayDeque<Node> nodes = new ArrayDeque<>();
    private final TimelineCursor cursor = new TimelineCursor();

    /** Direct reads are useless once {@code keepsCopies} returns false. */
    TimelinePrefetcher(TimelineEntries batch, boolean summarizes, BooleanSupplier keepsCopies) {
        this.batch = batch;
        this.summarizes = summarizes;
        this.keepsCopies = keepsCopies;
    }

    /** Fills the batch. It does not wait for the reads of chunks. */
    void runStages() {
        long minOffset = Arrays.stream(batch.fromOffsets).min().orElseThrow();
        for (int run = batch.runs.size() - 1; run >= 0 && batch.runs.get(run).getEndOffset() > minOffset; run--) {
            Columns columns = batch.runs.get(run).getColumns();
            if (columns != null) {
                addRanges(run, columns);
            }
        }
        ranges.forEach(this::requestFilter);
        ranges.forEach(this::requestSlots);
        ranges.forEach(this::requestEntries);
        for (Mode mode : Mode.values()) {
            for (Range range : ranges) {
                if (range.mode == mode) {
                    readEntries(range);
                }
            }
        }
        NodeCursor child = new NodeCursor();
        for (Node node; (node = nodes.poll()) != null; ) {
            child.buffer.load(node.file, node.position, node.length);
            if (child.next()) {
                requestChildren(node.file, child, node.fromOffset);
            }
        }
    }

    private void addRanges(int runIndex, Columns columns) {
        batch.addRun(runIndex, columns);
        IndexRun run = batch.runs.get(runIndex);
        Range range = null;
        for (int index = 0; index < batch.terms.length; index++) {
            if (!batch.needsRun(index, run)) {
                continue;
            }
            if (range == null || batch.terms[index] > range.partition.lastTerm()) {
                TimelinePartition partition = columns.findTimelinePartition(batch.terms[index]);
                if (partition == null) {
                    continue;
                }
                range = new Range(runIndex, columns.file, partition);
                ranges.add(range);
            }
            range.termIndexes.add(index);
        }
    }

    private void requestFilter(Range range) {
        TimelinePartition partition = range.partition;
        if (range.termIndexes.size() * DENSE_FILTER_WORDS_PER_TERM >= partition.getFilterWordCount()) {
            range.file.prefetch(partition.getFilterPosition(0), partition.getSlotPosition(0));
            return;
        }
        for (int index = 0; index < range.termIndexes.size(); index++) {
            long position = partition.getFilterPosition(partition.getFilterWord(computeHash(range, index)));
            range.file.prefetch(position, position + Long.BYTES);
        }
    }

    private void requestSlots(Range range) {
        TimelinePartition partition = range.partition;
        int count = 0;
        for (int index = 0; index < range.termIndexes.size(); index++) {
            if (partition.mayContain(range.file, computeHash(range, index))) {
                range.termIndexes.set(count++, range.termIndexes.getInt(index));
            }
        }
        range.termIndexes.size(count);
        range.mode = range.file.selectReadMode(partition.position(), range.getEndPosition(), count);
        if (range.mode == Mode.DIRECT && !keepsCopies.getAsBoolean()) {
            range.mode = Mode.PAGES;
        }
        for (int index = 0; range.mode == Mode.PAGES && index < count; index++) {
            long position = partition.getSlotPosition(partition.getFirstSlot(computeHash(range, index)));
            range.file.prefetch(position, position + Integer.BYTES);
        }
    }

    private void requestEntries(Range range) {
        TimelinePartition partition = range.partition;
        for (int index = 0; range.mode == Mode.PAGES && index < range.termIndexes.size(); index++) {
            long hash = computeHash(range, index);
            int slot = partition.findSlot(range.file, hash, partition.getFirstSlot(hash));
            if (slot >= 0) {
                long position = partition.getEntryPosition(range.file, slot);
                range.file.prefetch(position, position + ENTRY_BYTES);
            }
        }
    }

    private void readEntries(Range range) {
        if (range.mode == Mode.DIRECT && !keepsCopies.getAsBoolean()) {
            requestSlots(range);
            requestEntries(range);
            // The range must not be read again with those of its new mode.
            range.mode = Mode.RESIDENT;
        }
        if (range.mode == Mode.DIRECT) {
            range.file.readDirect(range.partition.position(), range.getEndPosition());
        }
        for (int index = 0; index < range.termIndexes.size(); index++) {
            int termIndex = range.termIndexes.getInt(index);
            if (cursor.search(range.file, range.partition, batch.terms[termIndex])) {
                batch.addEntry(termIndex, range.runIndex, cursor, range.mode == Mode.DIRECT);
                NodeCursor child = cursor.nextChild();
                if (child != null) {
                    requestChildren(range.file, child, batch.fromOffsets[termIndex]);
                }
            }
        }
    }

    /** {@code child} is at the first child of a node. */
    private void requestChildren(MappedFile file, NodeCursor child, long fromOffset) {
        while (child.lastOffset < fromOffset) {
            if (!child.next()) {
                return;
            }
        }
        long position = child.position;
        int length = child.length;
        long descendantBytes = child.descendantBytes;
        boolean isFolded = !summarizes;
        long limit;
        do {
            isFolded |= !child.hasSummary();
            limit = child.position + child.length;
        } while (child.next());
        if (isFolded && descendantBytes < MAX_FOLDED_BYTES) {
            file.prefetch(position - descendantBytes, Math.min(limit, position + MAX_FOLDED_BYTES));
        } else if (isFolded) {
            file.prefetch(position, position + length);
            nodes.add(new Node(file, position, length, fromOffset));
        }
    }

    private long computeHash(Range range, int index) {
        return TimelinePartition.computeHash(batch.terms[range.termIndexes.getInt(index)]);
    }
}
