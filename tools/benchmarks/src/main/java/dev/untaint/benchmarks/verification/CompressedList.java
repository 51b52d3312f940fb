package dev.untaint.benchmarks.verification;

import com.github.luben.zstd.ZstdInputStream;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** One group's part of a list of a repair, as JSON Lines that stay compressed until they are needed. Immutable. */
final class CompressedList {
    private static final int BLOCK_BYTES = 1 << 18;
    private static final ObjectReader LINE_READER = JsonMapper.shared().readerFor(JsonNode.class);

    private final byte[] compressed;

    private CompressedList(byte[] compressed) {
        this.compressed = compressed;
    }

    static CompressedList download(GroupClient group, String path) throws InterruptedException {
        return new CompressedList(group.download(path + "?compression=zstd"));
    }

    /** Passes the lines in blocks to {@code consumer}, which runs on several threads at once. */
    void forEachBlock(Consumer<List<JsonNode>> consumer) {
        try (var in = new BufferedInputStream(new ZstdInputStream(new ByteArrayInputStream(compressed)))) {
            Stream.generate(() -> readBlock(in))
                    .takeWhile(block -> block.length > 0)
                    .gather(Gatherers.mapConcurrent(Runtime.getRuntime().availableProcessors(), block -> {
                        try (MappingIterator<JsonNode> lines =
                                LINE_READER.readValues(LINE_READER.createParser(block))) {
                            consumer.accept(lines.readAll());
                        }
                        return block.length;
                    }))
                    .forEach(_ -> {});
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns whole lines, or no byte at the end. */
    private static byte[] readBlock(InputStream in) {
        try {
            var block = new ByteArrayOutputStream();
            block.write(in.readNBytes(BLOCK_BYTES));
            for (int next = in.read(); next != -1 && next != '\n'; next = in.read()) {
                block.write(next);
            }
            return block.toByteArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
