package dev.untaint.replication;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's {@link LogLineage}, in memory and on disk. Thread-safe. New terms and acceptances are fsynced before they
 * take effect. A crash may lose the last seconds of progress, which only lowers its bounds.
 *
 * <pre>
 * | CRC32C of the rest: 4 bytes | format version: 4 bytes | lineage |
 * </pre>
 */
final class LineageFile {
    static final String FILE_NAME = "lineage";

    private static final Logger LOG = LoggerFactory.getLogger(LineageFile.class);
    private static final Codec<LogLineage> CODEC = Codecs.get(LogLineage.class);
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 8;
    private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Path file;
    private volatile @Nullable LogLineage lineage;
    private @Nullable LogLineage saved;
    private long saveNanos = System.nanoTime();

    LineageFile(Path replicaDirectory) {
        file = replicaDirectory.resolve(FILE_NAME);
    }

    /** Returns null if the file is absent or corrupt. */
    @Nullable LogLineage find() {
        return lineage;
    }

    /** Does not wait for a write in progress. */
    LogLineage get() {
        return Objects.requireNonNullElse(lineage, LogLineage.EMPTY);
    }

    /** Keeps what is in memory, which may be newer than the file. */
    synchronized void loadOnce() throws IOException {
        if (lineage == null) {
            load();
        }
    }

    synchronized void load() throws IOException {
        lineage = readFile();
        saved = lineage;
    }

    /** Draws the id of {@code term}, which this replica is about to lead, and whose entries follow {@code previous}. */
    void startTerm(long term, TermIndex previous) throws IOException {
        long id = ThreadLocalRandom.current().nextLong();
        update(current ->
                current.withTerms(List.of(new LogLineage.Term(term, id, previous.getTerm(), previous.getIndex()))));
    }

    synchronized void update(UnaryOperator<LogLineage> change) throws IOException {
        LogLineage next = change.apply(get());
        if (saved == null
                || !next.terms().equals(saved.terms())
                || !next.progress().acceptance().equals(saved.progress().acceptance())
                || (saved.lastUseMillis() == 0 && next.lastUseMillis() > 0)
                || System.nanoTime() - saveNanos >= SAVE_INTERVAL_NANOS) {
            writeFile(next);
        }
        lineage = next;
    }

    synchronized void flush() throws IOException {
        if (lineage != null) {
            writeFile(lineage);
        }
    }

    private @Nullable LogLineage readFile() throws IOException {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(file);
        } catch (NoSuchFileException _) {
            return null;
        }
        if (bytes.length < HEADER_BYTES || ByteBuffer.wrap(bytes).getInt() != computeChecksum(bytes)) {
            LOG.warn("{} is corrupt", file);
            return null;
        }
        int version = ByteBuffer.wrap(bytes).getInt(Integer.BYTES);
        if (version != FORMAT_VERSION) {
            throw new IOException("format version of " + file + " must be " + FORMAT_VERSION + ", got " + version);
        }
        return CODEC.decode(Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
    }

    private void writeFile(LogLineage next) throws IOException {
        if (next.equals(saved)) {
            return;
        }
        byte[] encoded = CODEC.encode(next);
        ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + encoded.length);
        content.putInt(0).putInt(FORMAT_VERSION).put(encoded).putInt(0, computeChecksum(content.array()));
        DurableFiles.publishPath(Files.write(file.resolveSibling(FILE_NAME + ".tmp"), content.array()), file);
        saved = next;
        saveNanos = System.nanoTime();
    }

    private static int computeChecksum(byte[] content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content, Integer.BYTES, content.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
