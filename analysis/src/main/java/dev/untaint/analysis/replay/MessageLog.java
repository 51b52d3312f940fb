package dev.untaint.analysis.replay;

import com.github.luben.zstd.Zstd;
import dev.untaint.analysis.trace.collection.ByteArena;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.ObjIntConsumer;

/** An append-only sequence of encoded messages, in compressed chunks that may spill to disk. Not thread-safe. */
final class MessageLog {
    private static final int CHUNK_BYTES = 16 << 10;
    private static final int COMPRESSION_LEVEL = 1;

    private final ByteArena arena;
    private final LongArrayList chunkAddresses = new LongArrayList();
    private ByteWriter tail = new ByteWriter();

    MessageLog(ByteArena arena) {
        this.arena = arena;
    }

    void add(int slot, byte[] content) {
        tail.writeByte(slot);
        tail.writeBytes(content);
        if (tail.size() >= CHUNK_BYTES) {
            closeChunk();
        }
    }

    private void closeChunk() {
        byte[] frame = Zstd.compress(tail.toByteArray(), COMPRESSION_LEVEL);
        chunkAddresses.add(arena.add(frame, frame.length));
        if (tail.getArray().length > 4 * CHUNK_BYTES) {
            tail = new ByteWriter();
        }
        tail.clear();
    }

    /** Excludes the arena. */
    long getAllocatedBytes() {
        return tail.getArray().length + (long) Long.BYTES * chunkAddresses.size();
    }

    /** Reads the log from its start, including the messages that are added meanwhile. */
    final class Cursor {
        private int chunkIndex;

        boolean hasNext() {
            return chunkIndex < chunkAddresses.size() || tail.size() > 0;
        }

        /** Passes the content and the slot of each message of the next chunk to {@code visitor}. */
        void visitChunk(ObjIntConsumer<byte[]> visitor) {
            if (chunkIndex == chunkAddresses.size()) {
                closeChunk();
            }
            byte[] frame = arena.getBytes(chunkAddresses.getLong(chunkIndex++));
            var reader = new ByteReader(Zstd.decompress(frame, Math.toIntExact(Zstd.getFrameContentSize(frame))));
            while (reader.hasRemaining()) {
                int slot = reader.readByte();
                visitor.accept(reader.readBytes(), slot);
            }
        }
    }
}
