package dev.untaint.server.admin;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.untaint.core.codec.Codecs;
import dev.untaint.core.trace.MemoryBudgetException;
import dev.untaint.server.admin.format.ApiException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Rows of one log group's part of a list. The node that combines the parts counts and deduplicates them by the other
 * components, so it never parses them. On the wire, a block is its 32-bit length and its {@link Codecs} encoding.
 *
 * @param compressedLines one zstd frame of JSON Lines
 * @param requestIds for each row its request, if the kind has ids
 * @param causes for each member its cause
 */
record RowBlock(Category category, int rowCount, byte[] compressedLines, long[] requestIds, long[] causes) {
    private static final int ZSTD_LEVEL = 1;

    /** What the rows are. The ordinals are part of the protocol between log nodes. */
    enum Kind {
        /** A row of a list that has only one kind. */
        PLAIN,
        /** The label is the service. */
        CHANGE,
        /** The labels are the service, the type and the status. */
        EFFECT,
        VIOLATION,
        /** Stands for the violations of a shard that did not answer. */
        UNEVALUATED_RULES,
        TOP_FIELD,
        /** Has ids and causes. The labels are the service and the handler of the root call. */
        MEMBER,
        /** A member whose origin the group lacks. Has ids and causes, but no lines. */
        UNDESCRIBED_MEMBER,
        /** An {@link Activity.Cell} with the members' writes. */
        WRITE_COUNT,
        /** Attempts of queries that read a corrupted value. Has ids, which may repeat. The label is their epoch. */
        EXPOSED,
        /** Attempts of queries that reached no client. Has ids, but no lines. The label is their epoch. */
        DISCARDED,
        /** One of the {@link ReportGaps}. Has no rows. The labels are the reason, and the silent shard if any. */
        INCOMPLETE,
        /** Ends a part whose records expired while it was read. Has no rows, and the label is the message. */
        EXPIRED,
        /** Ends a part that exceeds the memory budget. Has no rows, and the label is the message. */
        REFUSAL
    }

    /** What all rows of a block have in common. */
    record Category(Kind kind, List<String> labels) {
        static Category of(Kind kind, String... labels) {
            return new Category(kind, List.of(labels));
        }
    }

    /** Produces the blocks of a list, and passes them to {@code sink} one at a time. */
    interface Source {
        void forEachBlock(Consumer<RowBlock> sink) throws Exception;
    }

    static RowBlock createEmpty(Category category) {
        return new RowBlock(category, 0, compress(new byte[0]), new long[0], new long[0]);
    }

    static byte[] compress(byte[] lines) {
        try (ZstdCompressCtx compressor = new ZstdCompressCtx()) {
            return compressor.setLevel(ZSTD_LEVEL).setChecksum(true).compress(lines);
        }
    }

    /** Reads a part to its end, or throws the error with which the group refused it. */
    static void readAll(InputStream input, Consumer<RowBlock> sink) throws IOException {
        for (byte[] header = input.readNBytes(Integer.BYTES);
                header.length > 0;
                header = input.readNBytes(Integer.BYTES)) {
            RowBlock block = Codecs.get(RowBlock.class)
                    .decode(input.readNBytes(ByteBuffer.wrap(header).getInt()));
            if (block.getKind() == Kind.REFUSAL) {
                throw new MemoryBudgetException(block.getLabel(0));
            }
            if (block.getKind() == Kind.EXPIRED) {
                throw ApiException.createExpired(block.getLabel(0));
            }
            sink.accept(block);
        }
    }

    byte[] encode() {
        byte[] body = Codecs.get(RowBlock.class).encode(this);
        return ByteBuffer.allocate(Integer.BYTES + body.length)
                .putInt(body.length)
                .put(body)
                .array();
    }

    Kind getKind() {
        return category.kind;
    }

    String getLabel(int index) {
        return category.labels.get(index);
    }

    byte[] decompressLines() {
        return Zstd.decompress(compressedLines, Math.toIntExact(Zstd.getFrameContentSize(compressedLines)));
    }

    void forEachLine(Consumer<byte[]> sink) {
        forEachLine(_ -> true, sink);
    }

    /** Passes the JSON of each row whose index {@code filter} accepts to {@code sink}, without its line feed. */
    void forEachLine(IntPredicate filter, Consumer<byte[]> sink) {
        byte[] lines = decompressLines();
        int start = 0;
        for (int index = 0; index < rowCount; index++) {
            int end = start;
            while (lines[end] != '\n') {
                end++;
            }
            if (filter.test(index)) {
                sink.accept(Arrays.copyOfRange(lines, start, end));
            }
            start = end + 1;
        }
    }
}
