package dev.untaint.history;

import dev.untaint.core.codec.ByteWriter;
import dev.untaint.core.history.CounterSummary;
import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.record.ByteSlice;
import dev.untaint.core.record.FieldEvent;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the timelines of a run in one pass and in constant memory, in the layout of {@link TimelinePartition}. A short
 * timeline is one chunk within its entry, and a long one is a tree of chunks.
 */
final class TimelineWriter {
    static final int MAX_INLINE_EVENTS = 32;

    private static final int MAX_CHUNK_EVENTS = 64;
    private static final int FULL_CHUNK_BYTES = 2 << 10;
    private static final int FULL_PARTITION_BYTES = 1 << 20;
    private static final int NODE_CHILD_COUNT = 16;

    private final FileOutput.Section output;
    private final List<TimelinePartition> partitions = new ArrayList<>();
    private final ByteWriter entries = new ByteWriter();
    private final LongArrayList terms = new LongArrayList();
    private final IntArrayList entryPositions = new IntArrayList();

    /** The children of the present timeline's root. Their heights never increase. */
    private final List<NodeCursor.Child> children = new ArrayList<>();

    private final ByteWriter chunk = new ByteWriter();
    private final ByteWriter node = new ByteWriter();
    private final ByteWriter summaryBuffer = new ByteWriter();
    private final ChunkCursor chunkCursor = new ChunkCursor();
    private final FieldEvent previous = new FieldEvent();
    private final Name previousName = new Name();
    private final Name entryName = new Name();

    private long term = -1;
    private int chunkEventCount;
    private long chunkFirstOffset;
    private long lastWriteOffset;

    TimelineWriter(FileOutput.Section output) {
        this.output = output;
    }

    void addEvent(long eventTerm, FieldEvent event) throws IOException {
        if (eventTerm != term) {
            finishEntry();
            term = eventTerm;
            lastWriteOffset = HistoryReader.NONE;
        } else if (chunkEventCount == MAX_CHUNK_EVENTS || chunk.size() >= FULL_CHUNK_BYTES) {
            writeChunk();
        }
        if (chunkEventCount++ == 0) {
            chunkFirstOffset = event.offset;
        }
        boolean hasName = chunkEventCount == 1 || !previousName.matches(event.key, event.field);
        if (hasName) {
            previousName.copyFrom(event);
        }
        lastWriteOffset = event.writesField ? event.offset : lastWriteOffset;
        ChunkCursor.writeEvent(chunk, event, previous, hasName);
    }

    List<TimelinePartition> finish() throws IOException {
        finishEntry();
        if (!terms.isEmpty()) {
            writePartition();
        }
        return partitions;
    }

    private void writeChunk() throws IOException {
        chunkCursor.reset(chunk.getArray(), 0, chunk.size());
        if (children.isEmpty() && chunkCursor.next()) {
            entryName.copyFrom(chunkCursor.event);
        }
        CounterSummary summary = chunkCursor.summarize(0, Long.MAX_VALUE);
        if (summary != null && !entryName.matches(chunkCursor.summarizedKey, chunkCursor.summarizedField)) {
            summary = null;
        }
        children.add(new NodeCursor.Child(
                0, chunkFirstOffset, previous.offset, lastWriteOffset, output.getPosition(), chunk.size(), 0, summary));
        output.write(chunk);
        clearChunk();
        while (children.size() >= NODE_CHILD_COUNT
                && children.get(children.size() - NODE_CHILD_COUNT).height()
                        == children.getLast().height()) {
            writeNode(children.subList(children.size() - NODE_CHILD_COUNT, children.size()));
        }
    }

    /** Replaces {@code siblings} with their parent. */
    private void writeNode(List<NodeCursor.Child> siblings) throws IOException {
        node.clear();
        siblings.forEach(child -> child.writeTo(node, summaryBuffer));
        NodeCursor.Child first = siblings.getFirst();
        var parent = new NodeCursor.Child(
                first.height() + 1,
                first.firstOffset(),
                siblings.getLast().lastOffset(),
                lastWriteOffset,
                output.getPosition(),
                node.size(),
                output.getPosition() - first.position() + first.descendantBytes(),
                mergeSummaries(siblings));
        output.write(node);
        siblings.clear();
        siblings.add(parent);
    }

    private static @Nullable CounterSummary mergeSummaries(List<NodeCursor.Child> siblings) {
        CounterSummary merged = null;
        for (NodeCursor.Child child : siblings) {
            CounterSummary summary = child.summary();
            if (summary == null || (merged != null && summary.lastShardId != merged.lastShardId)) {
                return null;
            }
            merged = merged == null ? new CounterSummary() : merged;
            merged.addAll(summary);
        }
        return merged;
    }

    private void finishEntry() throws IOException {
        if (chunkEventCount == 0) {
            return;
        }
        boolean isTree = !children.isEmpty() || chunkEventCount > MAX_INLINE_EVENTS;
        if (isTree) {
            writeChunk();
            node.clear();
            entryName.key.writeTo(node);
            entryName.field.writeTo(node);
            children.forEach(child -> child.writeTo(node, summaryBuffer));
            children.clear();
        }
        ByteWriter body = isTree ? node : chunk;
        terms.add(term);
        entryPositions.add(entries.size());
        entries.writeFixed(term, TimelinePartition.TERM_BYTES);
        entries.writeUnsigned(2L * body.size() + (isTree ? 1 : 0));
        entries.writeRaw(body.getArray(), 0, body.size());
        clearChunk();
        if (entries.size() >= FULL_PARTITION_BYTES) {
            writePartition();
        }
    }

    private void clearChunk() {
        chunk.clear();
        chunkEventCount = 0;
    }

    private void writePartition() throws IOException {
        var partition = new TimelinePartition(
                terms.getLong(0), terms.topLong(), output.getPosition(), entries.size(), terms.size());
        long[] filter = new long[partition.getFilterWordCount()];
        int[] slots = new int[partition.getSlotCount()];
        for (int index = 0; index < terms.size(); index++) {
            long hash = TimelinePartition.computeHash(terms.getLong(index));
            filter[partition.getFilterWord(hash)] |= SectionHeader.getFilterMask(hash);
            int slot = partition.getFirstSlot(hash);
            while (slots[slot] != 0) {
                slot = partition.getNextSlot(slot);
            }
            slots[slot] = TimelinePartition.getFingerprint(hash) | (entryPositions.getInt(index) + 1);
        }
        output.write(entries);
        output.padToLong();
        for (long word : filter) {
            output.writeLong(word);
        }
        for (int slot : slots) {
            output.writeInt(slot);
        }
        partitions.add(partition);
        entries.clear();
        terms.clear();
        entryPositions.clear();
    }

    /** A copy of a key and a field. */
    private static final class Name {
        final ByteSlice key = new ByteSlice();
        final ByteSlice field = new ByteSlice();

        private final ByteWriter bytes = new ByteWriter();

        void copyFrom(FieldEvent event) {
            bytes.clear();
            bytes.writeRaw(event.key.getArray(), event.key.getOffset(), event.key.getLength());
            bytes.writeRaw(event.field.getArray(), event.field.getOffset(), event.field.getLength());
            key.wrap(bytes.getArray(), 0, event.key.getLength());
            field.wrap(bytes.getArray(), event.key.getLength(), event.field.getLength());
        }

        boolean matches(ByteSlice otherKey, ByteSlice otherField) {
            return key.contentEquals(otherKey) && field.contentEquals(otherField);
        }
    }
}
