package dev.untaint.storage;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Traverses the chunks of one timeline of a run. Reusable, and not thread-safe. */
final class TimelineCursor {
    private static final int MAX_ENTRY_HEADER_BYTES = TimelinePartition.TERM_BYTES + 5;

    /** The current chunk. */
    final ChunkCursor chunk = new ChunkCursor();
    /** The name that the summaries of a tree refer to. */
    final ByteSlice key = new ByteSlice();

    final ByteSlice field = new ByteSlice();

    /** The entry without its header, which starts its array. */
    final ByteSlice entryBody = new ByteSlice();

    /** Its buffer holds the entry. */
    private final NodeCursor root = new NodeCursor();
    /** The nodes from the root down. Those after {@link #depth} are unused. */
    private final List<NodeCursor> path = new ArrayList<>(List.of(root));

    private final ReadBuffer chunkBuffer = new ReadBuffer();

    private @Nullable MappedFile file;
    private long term;
    private long entryPosition;
    private long entryEndPosition;
    private boolean isTree;
    private int rootPosition;
    private int depth;

    /** Moves to the start of the timeline of {@code expectedTerm}, or returns false if the run has none. */
    boolean open(Columns columns, long expectedTerm) {
        if (isOpen(columns, expectedTerm)) {
            rewind();
            return true;
        }
        TimelinePartition partition = columns.findTimelinePartition(expectedTerm);
        return partition != null
                && partition.mayContain(columns.file, TimelinePartition.computeHash(expectedTerm))
                && search(columns.file, partition, expectedTerm);
    }

    /** Like {@link #open}, without the filter. */
    boolean search(MappedFile source, TimelinePartition partition, long expectedTerm) {
        long hash = TimelinePartition.computeHash(expectedTerm);
        int slot = partition.findSlot(source, hash, partition.getFirstSlot(hash));
        for (; slot >= 0; slot = partition.findSlot(source, hash, partition.getNextSlot(slot))) {
            openEntry(source, partition.getEntryPosition(source, slot));
            if (term == expectedTerm) {
                return true;
            }
        }
        return false;
    }

    /** Moves to the start of the timeline whose entry is at {@code position}. */
    void openEntry(MappedFile source, long position) {
        file = null;
        ByteReader header = root.buffer.load(source, position, MAX_ENTRY_HEADER_BYTES);
        term = header.readFixedLong() & ((1L << Terms.FIELD_TERM_BITS) - 1);
        header.seek(TimelinePartition.TERM_BYTES);
        long code = header.readUnsigned();
        int length = (int) (code >>> 1);
        isTree = (code & 1) != 0;
        entryEndPosition = position + header.getPosition() + length;
        entryPosition = position;
        root.buffer.load(source, entryEndPosition - length, length);
        openBody(source, length);
    }

    /** Like {@link #openEntry}, with a copy of an {@link #entryBody}. The entry's positions are then unknown. */
    void openCopy(MappedFile source, long entryTerm, byte[] body, boolean isTreeEntry) {
        file = null;
        term = entryTerm;
        isTree = isTreeEntry;
        root.buffer.reader.reset(body, 0, body.length);
        openBody(source, body.length);
    }

    private void openBody(MappedFile source, int length) {
        ByteReader body = root.buffer.reader;
        entryBody.wrap(body.getArray(), 0, length);
        if (isTree) {
            key.read(body);
            field.read(body);
        }
        chunk.reset(body.getArray(), isTree ? 0 : length);
        rootPosition = body.getPosition();
        depth = 0;
        file = source;
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isOpen(Columns columns, long expectedTerm) {
        return file == columns.file && term == expectedTerm;
    }

    long getTerm() {
        return term;
    }

    long getEntryPosition() {
        return entryPosition;
    }

    long getEntryEndPosition() {
        return entryEndPosition;
    }

    /** If not, {@link #chunk} is the whole timeline. */
    boolean isTree() {
        return isTree;
    }

    /** Returns the next child in offset order, or null at the end. It skips the children that were not entered. */
    @Nullable NodeCursor nextChild() {
        if (!isTree) {
            return null;
        }
        while (!path.get(depth).next()) {
            if (depth == 0) {
                return null;
            }
            depth--;
        }
        return path.get(depth);
    }

    /** Loads the last result of {@link #nextChild}, and returns whether it is a chunk. */
    boolean enterChild() {
        MappedFile source = Objects.requireNonNull(file);
        // A failed read leaves the buffers in an unknown state.
        file = null;
        NodeCursor child = path.get(depth);
        if (child.height == 0) {
            chunk.reset(chunkBuffer.load(source, child.position, child.length).getArray(), child.length);
        } else {
            if (++depth == path.size()) {
                path.add(new NodeCursor());
            }
            path.get(depth).buffer.load(source, child.position, child.length);
        }
        file = source;
        return child.height == 0;
    }

    /** Loads a tree's next chunk that ends at {@code fromOffset} or later, or returns false if there is none. */
    boolean nextChunk(long fromOffset) {
        for (NodeCursor child; (child = nextChild()) != null; ) {
            if (child.lastOffset >= fromOffset && enterChild()) {
                return true;
            }
        }
        return false;
    }

    /** Moves before the first child. A tree keeps its current chunk. */
    void rewind() {
        root.buffer.reader.seek(rootPosition);
        depth = 0;
    }
}
