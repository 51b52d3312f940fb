package dev.untaint.server.replica;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.codec.VersionedCodec;
import dev.untaint.replication.CorruptStateException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Reads and writes one encoded value as a file.
 *
 * <pre>
 * | schema version: 4 bytes | CRC32C of the version and the value: 4 bytes | value |
 * </pre>
 *
 * <p>In version 3 the checksum covers only the value.
 */
final class SnapshotFiles {
    private static final int HEADER_BYTES = 8;
    private static final int UNCHECKED_VERSION = 3;

    private SnapshotFiles() {}

    static <T> void write(Path file, Class<T> type, T value) throws IOException {
        byte[] bytes = Codecs.get(type).encode(value);
        try (OutputStream output = Files.newOutputStream(file)) {
            output.write(ByteBuffer.allocate(HEADER_BYTES)
                    .putInt(VersionedCodec.SCHEMA_VERSION)
                    .putInt(computeChecksum(VersionedCodec.SCHEMA_VERSION, bytes, 0))
                    .array());
            output.write(bytes);
        }
    }

    static <T> T read(Path file, Class<T> type) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        ByteBuffer header = ByteBuffer.wrap(bytes);
        if (bytes.length < HEADER_BYTES || header.getInt(4) != computeChecksum(header.getInt(0), bytes, HEADER_BYTES)) {
            throw new CorruptStateException("the checksum of " + file + " does not match");
        }
        ByteReader reader = new ByteReader(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
        try {
            reader.setSchemaVersion(header.getInt(0));
        } catch (MalformedDataException error) {
            throw new IOException("cannot read " + file + ": " + error.getMessage(), error);
        }
        return Codecs.get(type).read(reader);
    }

    private static int computeChecksum(int version, byte[] bytes, int offset) {
        CRC32C checksum = new CRC32C();
        if (version != UNCHECKED_VERSION) {
            checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(version).array());
        }
        checksum.update(bytes, offset, bytes.length - offset);
        return (int) checksum.getValue();
    }
}
