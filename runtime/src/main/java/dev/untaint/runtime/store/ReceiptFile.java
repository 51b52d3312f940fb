package dev.untaint.runtime.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The receipt in a store's directory. Unlike the memtable, it survives a killed process. It is one sector that is
 * overwritten in place, so a write is atomic and needs no free space.
 *
 * <pre>
 * | CRC32C of the rest | format version | CRC32C of the store's identity | length | receipt | zeros |
 * </pre>
 */
final class ReceiptFile {
    private static final int FORMAT_VERSION = 1;
    private static final int FILE_BYTES = 512;
    private static final int VERSION_OFFSET = 4;
    private static final int IDENTITY_OFFSET = 8;
    private static final int LENGTH_OFFSET = 12;
    private static final int HEADER_BYTES = 16;

    private final Path directory;
    private final Path file;
    private final int identityChecksum;

    ReceiptFile(Path directory, byte[] identity) {
        this.directory = directory;
        file = directory.resolve("receipt");
        identityChecksum = computeChecksum(identity, 0);
    }

    Path getPath() {
        return file;
    }

    /** Returns whether the file is intact, and of another format version, cluster or shard. */
    boolean isForeign() {
        ByteBuffer content = readContent();
        return content != null
                && (content.getInt(VERSION_OFFSET) != FORMAT_VERSION
                        || content.getInt(IDENTITY_OFFSET) != identityChecksum);
    }

    byte @Nullable [] readReceipt() {
        ByteBuffer content = readContent();
        if (content == null) {
            return null;
        }
        byte[] receipt = new byte[content.getInt(LENGTH_OFFSET)];
        content.get(HEADER_BYTES, receipt);
        return receipt;
    }

    void writeReceipt(byte[] receipt, boolean shouldSync) {
        ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
        content.putInt(0)
                .putInt(FORMAT_VERSION)
                .putInt(identityChecksum)
                .putInt(receipt.length)
                .put(receipt);
        content.putInt(0, computeChecksum(content.array(), VERSION_OFFSET)).clear();
        try {
            Files.createDirectories(directory);
            Files.write(file, content.array(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (shouldSync) {
                syncPath(file);
                syncName();
                syncPath(directory.resolve(".."));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file, e);
        }
    }

    /** After a failed fsync of the directory, only another change of the name makes the next fsync store it. */
    private void syncName() throws IOException {
        try {
            syncPath(directory);
        } catch (IOException error) {
            Path renamed = Files.move(file, directory.resolve("receipt.renamed"), StandardCopyOption.ATOMIC_MOVE);
            Files.move(renamed, file, StandardCopyOption.ATOMIC_MOVE);
            throw error;
        }
    }

    private @Nullable ByteBuffer readContent() {
        try {
            byte[] bytes = Files.readAllBytes(file);
            ByteBuffer content = ByteBuffer.wrap(bytes);
            return bytes.length == FILE_BYTES && content.getInt(0) == computeChecksum(bytes, VERSION_OFFSET)
                    ? content
                    : null;
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file, e);
        }
    }

    private static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static int computeChecksum(byte[] bytes, int offset) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, bytes.length - offset);
        return (int) checksum.getValue();
    }
}
