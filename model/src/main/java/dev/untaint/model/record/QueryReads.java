package dev.untaint.model.record;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.MalformedDataException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The encoding of {@link StreamRecord.QueryBatch#compressedReads}: one zstd frame of a version, a count and columns.
 *
 * <p>Times, epochs and key versions are differences from the previous read. Principals, keys and op lists are
 * dictionary-coded: 0 for a new value, which follows in a column of its own, else its index plus 1. Thread-safe.
 */
public final class QueryReads {
    static final int FORMAT_VERSION = 1;
    private static final int COMPRESSION_LEVEL = 1;

    /** A shard's batch has at most 8,192 reads and operations, plus one step of up to 32 MiB. */
    private static final int MAX_DECODED_BYTES = 64 << 20;

    static final int MAX_READ_COUNT = 1 << 16;
    static final int MAX_OP_COUNT = (1 << 21) + MAX_READ_COUNT;

    /** A larger batch is at most {@link #MAX_EXPANSION} times its encoding, so a short one cannot take much memory. */
    private static final int MAX_UNPADDED_BYTES = 1 << 20;

    private static final int MAX_EXPANSION = 32;
    private static final int SKIPPABLE_FRAME_MAGIC = 0x184D2A50;
    static final int ID_SUFFIX_BITS = 23;
    static final int SEQUENCE_BITS = 9;
    static final Codec<List<Op>> OPS_CODEC = Codecs.createListCodec(Codecs.get(Op.class));

    private QueryReads() {}

    /**
     * Collects reads as bytes, so that no object outlives its step. They are rows until {@link #compress}, because each
     * column would cost a step two cache misses. Not thread-safe.
     */
    public static final class Builder {
        /** A row has time, shard, sequence, epoch and key version, and then principal and key. */
        private static final int NUMBER_COLUMN_COUNT = 5;

        private static final int STRING_COLUMN_COUNT = 2;

        private final ByteWriter rows = new ByteWriter();
        private final ByteWriter ops = new ByteWriter();
        private long previousTime;
        private long previousEpoch;
        private long previousKeyVersion;
        private int readCount;

        public int getReadCount() {
            return readCount;
        }

        public void add(QueryRead read) {
            long time = read.requestId() >>> ID_SUFFIX_BITS;
            rows.writeSigned(time - previousTime);
            rows.writeUnsigned((read.requestId() & ((1 << ID_SUFFIX_BITS) - 1)) >>> SEQUENCE_BITS);
            rows.writeUnsigned(read.requestId() & ((1 << SEQUENCE_BITS) - 1));
            rows.writeSigned(read.epoch() - previousEpoch);
            rows.writeSigned(read.keyVersion() - previousKeyVersion);
            rows.writeString(read.principal());
            rows.writeString(read.key());
            OPS_CODEC.write(ops, read.ops());
            previousTime = time;
            previousEpoch = read.epoch();
            previousKeyVersion = read.keyVersion();
            readCount++;
        }

        /** Codes every value as new: zstd finds the repetitions for less CPU time than a dictionary. */
        public byte[] compress() {
            List<ByteWriter> numbers = createColumns(NUMBER_COLUMN_COUNT, 2 * readCount);
            List<ByteWriter> strings = createColumns(STRING_COLUMN_COUNT, rows.size() / 2);
            for (ByteReader row = new ByteReader(rows.getArray(), 0, rows.size()); row.hasRemaining(); ) {
                for (ByteWriter column : numbers) {
                    column.writeUnsigned(row.readUnsigned());
                }
                for (ByteWriter column : strings) {
                    int start = row.getPosition();
                    row.skipBytes();
                    column.writeRaw(rows.getArray(), start, row.getPosition() - start);
                }
            }
            ByteWriter output = new ByteWriter(rows.size() + ops.size() + readCount * 4);
            output.writeByte(FORMAT_VERSION);
            output.writeUnsigned(readCount);
            for (ByteWriter column : numbers) {
                output.writeRaw(column.getArray(), 0, column.size());
            }
            byte[] newValueCodes = new byte[readCount];
            for (ByteWriter column : List.of(strings.get(0), strings.get(1), ops)) {
                output.writeRaw(newValueCodes, 0, readCount);
                output.writeRaw(column.getArray(), 0, column.size());
            }
            byte[] frame = Zstd.compress(output.toByteArray(), COMPRESSION_LEVEL);
            return output.size() <= getMaxDecodedBytes(frame) ? frame : padFrame(frame, output.size() / MAX_EXPANSION);
        }

        private static List<ByteWriter> createColumns(int count, int capacityBytes) {
            return Stream.generate(() -> new ByteWriter(capacityBytes))
                    .limit(count)
                    .toList();
        }
    }

    public static byte[] encode(List<QueryRead> reads) {
        Builder builder = new Builder();
        reads.forEach(builder::add);
        return builder.compress();
    }

    /** Appends a frame that zstd skips. */
    private static byte[] padFrame(byte[] frame, int paddingBytes) {
        return ByteBuffer.allocate(frame.length + 2 * Integer.BYTES + paddingBytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(frame)
                .putInt(SKIPPABLE_FRAME_MAGIC)
                .putInt(paddingBytes)
                .array();
    }

    private static long getMaxDecodedBytes(byte[] frame) {
        return Math.clamp((long) frame.length * MAX_EXPANSION, MAX_UNPADDED_BYTES, MAX_DECODED_BYTES);
    }

    /** Throws {@link MalformedDataException} if {@code compressedReads} is not a result of {@link #encode}. */
    public static List<QueryRead> decode(byte[] compressedReads) {
        try (var decompressor = new ZstdDecompressCtx()) {
            QueryBatchView batch = new QueryBatchView(compressedReads, decompressor);
            return IntStream.range(0, batch.getCount())
                    .mapToObj(batch::decodeRead)
                    .toList();
        }
    }

    static byte[] decompress(byte[] frame, ZstdDecompressCtx decompressor) {
        try {
            long size = Zstd.getFrameContentSize(frame);
            if (size <= 0 || size > getMaxDecodedBytes(frame)) {
                throw new MalformedDataException(
                        "query batch has content size " + size + ", expected 1.." + getMaxDecodedBytes(frame));
            }
            return decompressor.decompress(frame, (int) size);
        } catch (ZstdException | IndexOutOfBoundsException error) {
            throw new MalformedDataException("query batch is not a zstd frame", error);
        }
    }
}
