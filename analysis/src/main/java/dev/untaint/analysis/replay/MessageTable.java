package dev.untaint.analysis.replay;

import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.message.MessageSubjects;
import dev.untaint.analysis.trace.collection.ByteArena;
import dev.untaint.analysis.trace.collection.PageAllocator;
import dev.untaint.model.record.ByteSlice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The last message about each {@linkplain MessageSubjects subject}. Rows are numbered in the order of their creation,
 * and their contents may spill to disk. Not thread-safe.
 */
final class MessageTable {
    static final int NOT_FOUND = -1;

    /** With the copies while the collections grow, and the columns that users of the table add. */
    private static final int BYTES_PER_ROW = 80;

    private final ByteArena arena;

    /** A subject whose hash belongs to another takes the next free one. */
    private final Long2IntOpenHashMap rowsByHash = new Long2IntOpenHashMap();

    private final LongArrayList subjectAddresses = new LongArrayList();
    private final LongArrayList messageAddresses = new LongArrayList();
    private final IntArrayList messageCounts = new IntArrayList();

    MessageTable(PageAllocator allocator) {
        arena = new ByteArena(allocator);
        rowsByHash.defaultReturnValue(NOT_FOUND);
    }

    int getRowCount() {
        return subjectAddresses.size();
    }

    int findRow(byte[] subject) {
        return rowsByHash.get(findHash(subject));
    }

    int findOrAddRow(byte[] subject) {
        return rowsByHash.computeIfAbsent(findHash(subject), (long _) -> {
            subjectAddresses.add(arena.add(subject, subject.length));
            messageAddresses.add(ByteArena.NONE);
            messageCounts.add(0);
            return getRowCount() - 1;
        });
    }

    private long findHash(byte[] subject) {
        for (long hash = ByteSlice.computeHash(0, subject); ; hash++) {
            int row = rowsByHash.get(hash);
            if (row == NOT_FOUND || arena.contentEquals(subjectAddresses.getLong(row), subject, subject.length)) {
                return hash;
            }
        }
    }

    /** {@code row} must be that of the subject of {@code message}, and {@code content} its encoding. */
    void put(int row, EngineMessage message, byte[] content) {
        int count = getMessageCount(row);
        if (message instanceof EngineMessage.Obstacle obstacle) {
            messageCounts.set(row, count + (obstacle.present() ? 1 : -1));
            if (!obstacle.present()) {
                return;
            }
        } else {
            messageCounts.set(row, 1);
        }
        byte[] merged = count > 0 ? encodeMerged(row, message, content) : content;
        messageAddresses.set(row, arena.replace(messageAddresses.getLong(row), merged, merged.length));
    }

    /** Returns whether the row has a message, which {@code message} with the encoding {@code content} repeats. */
    boolean isRepetition(int row, EngineMessage message, byte[] content) {
        return getMessageCount(row) > 0 && Arrays.equals(getContent(row), encodeMerged(row, message, content));
    }

    private byte[] encodeMerged(int row, EngineMessage message, byte[] content) {
        return message instanceof EngineMessage.Bind || message instanceof EngineMessage.BindChild
                ? EngineMessage.CODEC.encode(MessageSubjects.merge(getMessage(row), message))
                : content;
    }

    /** Returns how often the row's message is in effect. That is above 1 only for an obstacle of several calls. */
    int getMessageCount(int row) {
        return row == NOT_FOUND ? 0 : messageCounts.getInt(row);
    }

    void decrementMessageCount(int row) {
        messageCounts.set(row, getMessageCount(row) - 1);
    }

    byte[] getContent(int row) {
        return arena.getBytes(messageAddresses.getLong(row));
    }

    EngineMessage getMessage(int row) {
        return EngineMessage.CODEC.decode(getContent(row));
    }

    long getAllocatedBytes() {
        return (long) BYTES_PER_ROW * getRowCount() + arena.getAllocatedBytes();
    }
}
