package dev.untaint.storage;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The file of a checkpoint that names the others.
 *
 * @param maxTick the newest time tick of any record
 * @param deletedTick the newest time tick whose posting has been deleted
 * @param dataBoundaries the start offset of each data file, then the end offset
 * @param indexBoundaries the same for the index runs
 * @param endPositions by shard id
 * @param baseFiles the files of the base store, which is absent if there are none
 */
record Manifest(
        long startOffset,
        long maxTick,
        long deletedTick,
        long[] dataBoundaries,
        long[] indexBoundaries,
        long[] endPositions,
        List<BaseFile> baseFiles) {

    /** {@code checksum} is the CRC32C of a metadata file, or 0 for a table file, whose blocks have checksums. */
    record BaseFile(String name, long byteCount, int checksum) {}

    static final String NAME = "history-manifest";
    static final Manifest EMPTY = new Manifest(0, -1, -1, new long[1], new long[1], new long[0], List.of());

    private static final Codec<Manifest> CODEC = Codecs.get(Manifest.class);

    static Manifest read(Path directory) throws IOException {
        try (MappedFile file = MappedFile.open(directory.resolve(NAME), _ -> {})) {
            return CODEC.decode(file.readBytes(0, file.getBodyBytes()));
        }
    }

    void write(Path directory) throws IOException {
        byte[] body = CODEC.encode(this);
        try (FileOutput output = new FileOutput(directory.resolve(NAME))) {
            output.write(0, body, body.length);
            output.finish();
        }
    }

    long getEndOffset() {
        return dataBoundaries[dataBoundaries.length - 1];
    }
}
