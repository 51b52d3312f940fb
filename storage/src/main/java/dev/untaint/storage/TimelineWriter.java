package dev.untaint.storage;

import dev.untaint.analysis.history.CounterSummary;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.FieldEvent;
import dev.untaint.model.record.RecordView;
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
    /** A merge joins smaller chunks with their neighbours. */
    private static final int MIN_COPIED_CHUNK_BYTES = 384;

    private static final int MAX_INLINE_EVENTS = 32;
    private static final int MAX_CHUNK_EVENTS = 64;
    private static final int FULL_CHUNK_BYTES = 2 << 10;
    private static final int FULL_PARTITION_BYTES = 1 << 20;
    private static final int NODE_CHILD_COUNT = 16;

    private final FileOutput.Section output;
    private final List<TimelinePartition> partitions = new ArrayList<>();
    private final ByteWriter entries = new ByteWriter();
    private final LongArrayList terms = new LongArrayList();
    private final IntArrayList entryPositions = new IntArrayList();

    /** The terms of the present partition that may revisit a creation: see {@link #endsWithCreation}. */
    private final LongArrayList revisitedTerms = new LongArrayList();

    private final IntArrayList revisitCounts = new IntArrayList();
    private final RecordView view = new RecordView();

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
        startEntry(eventTerm);
        if (chunkEventCount == MAX_CHUNK_EVENTS || chunk.size() >= FULL_CHUNK_BYTES) {
            writeChunk();
        }
        if (chunkEventCount++ == 0) {
            chunkFirstOffset = event.offset;
        }
        boolean hasName = chunkEventCount == 1 || !previousName.matches(event.key, event.field);
        if (hasName) {
            previousName.copyFrom(event.key, event.field);
        }
        lastWriteOffset = event.writesField ? event.offset : lastWriteOffset;
        ChunkCursor.writeEvent(chunk, event, previous, hasName);
    }

    /**
     * Adds the events of a timeline of another run. It copies what it can without decoding.
     *
     * @param isLast whether no later call has the same term
     */
    void addTimeline(TimelineCursor source, boolean isLast) throws IOException {
        boolean isFirst = source.getTerm() != term;
        startEntry(source.getTerm());
        if (!source.isTree() && isFirst && isLast) {
            addEntry(source.chunk.content.getArray(), source.chunk.content.getLength(), false);
            return;
        }
        addEvents(source.chunk);
        for (NodeCursor child; (child = source.nextChild()) != null; ) {
            if (source.enterChild()) {
                if (child.length >= MIN_COPIED_CHUNK_BYTES) {
                    copyChunk(source, child);
                } else {
                    addEvents(source.chunk);
                }
            }
        }
    }

    List<TimelinePartition> finish() throws IOException {
        finishEntry();
        if (!terms.isEmpty()) {
            writePartition();
        }
        return partitions;
    }

    /** Returns the number of revisited timelines of each partition. Requires {@link #finish}. */
    List<Integer> getRevisitCounts() {
        return revisitCounts;
    }

    private void startEntry(long newTerm) throws IOException {
        if (newTerm != term) {
            finishEntry();
            term = newTerm;
            lastWriteOffset = HistoryReader.NONE;
        }
    }

    private void addEvents(ChunkCursor source) throws IOException {
        while (source.next()) {
            addEvent(term, source.event);
        }
    }

    private void copyChunk(TimelineCursor source, NodeCursor child) throws IOException {
        writeChunk();
        if (children.isEmpty()) {
            entryName.copyFrom(source.key, source.field);
        }
        lastWriteOffset = Math.max(lastWriteOffset, child.lastWriteOffset);
        boolean hasSummary = child.hasSummary() && entryName.matches(source.key, source.field);
        addChunk(source.chunk.content, child.firstOffset, child.lastOffset, hasSummary ? child.readSummary() : null);
    }

    private void writeChunk() throws IOException {
        if (chunkEventCount == 0) {
            return;
        }
        chunkCursor.reset(chunk.getArray(), chunk.size());
        if (children.isEmpty() && chunkCursor.next()) {
            entryName.copyFrom(chunkCursor.event.key, chunkCursor.event.field);
        }
        CounterSummary summary = chunkCursor.summarize(0, Long.MAX_VALUE);
        if (summary != null && !entryName.matches(chunkCursor.summarizedKey, chunkCursor.summarizedField)) {
            summary = null;
        }
        addChunk(chunkCursor.content, chunkFirstOffset, previous.offset, summary);
        clearChunk();
    }

    private void addChunk(ByteSlice content, long firstOffset, long lastOffset, @Nullable CounterSummary summary)
            throws IOException {
        children.add(new NodeCursor.Child(
                0, firstOffset, lastOffset, lastWriteOffset, output.getPosition(), content.getLength(), 0, summary));
        output.getWriter().writeRaw(content.getArray(), 0, content.getLength());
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
        if (chunkEventCount == 0 && children.isEmpty()) {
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
        addEntry(body.getArray(), body.size(), isTree);
        clearChunk();
    }

    private void addEntry(byte[] body, int length, boolean isTree) throws IOException {
        terms.add(term);
        if (isTree || !endsWithCreation(body, length)) {
            revisitedTerms.add(term);
        }
        entryPositions.add(entries.size());
        entries.writeFixed(term, TimelinePartition.TERM_BYTES);
        entries.writeUnsigned(2L * length + (isTree ? 1 : 0));
        entries.writeRaw(body, 0, length);
        if (entries.size() >= FULL_PARTITION_BYTES) {
            writePartition();
        }
    }

    /** Returns whether the last event is a creation, and the only one that writes. */
    private boolean endsWithCreation(byte[] events, int length) {
        chunkCursor.reset(events, length);
        while (chunkCursor.next()) {
            if (chunkCursor.event.writesField) {
                return chunkCursor.event.isCreation(view) && !chunkCursor.next();
            }
        }
        return false;
    }

    private void writeRevisitFilter() throws IOException {
        int revisitCount = revisitedTerms.size();
        long[] filter = new long[TimelinePartition.getRevisitWordCount(revisitCount)];
        for (int index = 0; index < revisitCount; index++) {
            long hash = TimelinePartition.computeHash(revisitedTerms.getLong(index));
            filter[TimelinePartition.getRevisitWord(hash, revisitCount)] |= SectionHeader.getFilterMask(hash);
        }
        output.padToLong();
        for (long word : filter) {
            output.writeLong(word);
        }
        revisitCounts.add(revisitCount);
        revisitedTerms.clear();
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
        writeRevisitFilter();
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

        void copyFrom(ByteSlice newKey, ByteSlice newField) {
            bytes.clear();
            bytes.writeRaw(newKey.getArray(), newKey.getOffset(), newKey.getLength());
            bytes.writeRaw(newField.getArray(), newField.getOffset(), newField.getLength());
            key.wrap(bytes.getArray(), 0, newKey.getLength());
            field.wrap(bytes.getArray(), newKey.getLength(), newField.getLength());
        }

        boolean matches(ByteSlice otherKey, ByteSlice otherField) {
            return key.contentEquals(otherKey) && field.contentEquals(otherField);
        }
    }
}
