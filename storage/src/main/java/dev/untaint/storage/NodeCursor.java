package dev.untaint.storage;

import dev.untaint.analysis.history.CounterSummary;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a node of the tree of a long timeline: its children, in offset order. Reusable, and not thread-safe.
 *
 * <pre>
 * child: | height | first offset | last - first offset | last offset - that of the last write + 1, or 0 |
 *        | position | length | length of its descendants | summary |
 * </pre>
 *
 * <p>A child of height 0 is a chunk, and any other is a node. The file has a child's descendants right before it. Its
 * summary is an empty string unless all its events are a counter's, have the entry's name and are in one stream.
 */
final class NodeCursor {
    /** A child that is being written. */
    record Child(
            int height,
            long firstOffset,
            long lastOffset,
            long lastWriteOffset,
            long position,
            int length,
            long descendantBytes,
            @Nullable CounterSummary summary) {
        void writeTo(ByteWriter node, ByteWriter buffer) {
            node.writeByte(height);
            node.writeUnsigned(firstOffset);
            node.writeUnsigned(lastOffset - firstOffset);
            node.writeUnsigned(lastWriteOffset < firstOffset ? 0 : lastOffset - lastWriteOffset + 1);
            node.writeUnsigned(position);
            node.writeUnsigned(length);
            node.writeUnsigned(descendantBytes);
            buffer.clear();
            if (summary != null) {
                summary.writeTo(buffer);
            }
            node.writeUnsigned(buffer.size());
            node.writeRaw(buffer.getArray(), 0, buffer.size());
        }
    }

    final ReadBuffer buffer = new ReadBuffer();

    int height;
    long firstOffset;
    long lastOffset;
    /** {@link HistoryReader#NONE} if no event of the child writes. */
    long lastWriteOffset;

    long position;
    int length;
    long descendantBytes;

    private int summaryLength;

    /** Moves to the child at the position of the buffer's reader, or returns false after the last. */
    boolean next() {
        ByteReader reader = buffer.reader;
        if (!reader.hasRemaining()) {
            return false;
        }
        height = reader.readByte();
        firstOffset = reader.readUnsigned();
        lastOffset = firstOffset + reader.readUnsigned();
        long writeCode = reader.readUnsigned();
        lastWriteOffset = writeCode == 0 ? HistoryReader.NONE : lastOffset - writeCode + 1;
        position = reader.readUnsigned();
        length = (int) reader.readUnsigned();
        descendantBytes = reader.readUnsigned();
        summaryLength = reader.skipBytes();
        return true;
    }

    boolean hasSummary() {
        return summaryLength > 0;
    }

    CounterSummary readSummary() {
        buffer.reader.seek(buffer.reader.getPosition() - summaryLength);
        return CounterSummary.readFrom(buffer.reader, firstOffset, lastOffset);
    }
}
