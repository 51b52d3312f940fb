package dev.untaint.server.replica;

import dev.untaint.control.group.ClosureSpiller;
import dev.untaint.model.repair.BatchSpiller;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.replication.CorruptStateException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * Reads and writes the members of a closure batch by batch, since they may exceed the heap. Each checksum is the CRC32C
 * of all bytes before it.
 *
 * <pre>
 * | format version: 4 | batch count: 4 | checksum: 4 | batch ... |
 * batch: | length: 4 | checksum: 4 | encoded batch | checksum: 4 |
 * </pre>
 */
final class MemberFiles {
    private static final int FORMAT_VERSION = 1;

    private final BatchSpiller spiller;
    private long freeHeapBytes;

    /** Creates a reader that spills what exceeds the closures' part of the heap. */
    MemberFiles(MemoryBudget budget) {
        spiller = new BatchSpiller(budget);
        freeHeapBytes = budget.getMaxBytes() / ClosureSpiller.BUDGET_DIVISOR;
    }

    static void write(Path file, List<MemberBatch> batches) throws IOException {
        CRC32C checksum = new CRC32C();
        try (var output = new DataOutputStream(
                new CheckedOutputStream(new BufferedOutputStream(Files.newOutputStream(file)), checksum))) {
            output.writeInt(FORMAT_VERSION);
            output.writeInt(batches.size());
            output.writeInt((int) checksum.getValue());
            for (MemberBatch batch : batches) {
                byte[] bytes = MemberBatch.CODEC.encode(batch);
                output.writeInt(bytes.length);
                output.writeInt((int) checksum.getValue());
                output.write(bytes);
                output.writeInt((int) checksum.getValue());
            }
        }
    }

    List<MemberBatch> read(Path file) throws IOException {
        CRC32C checksum = new CRC32C();
        try (var input = new DataInputStream(
                new CheckedInputStream(new BufferedInputStream(Files.newInputStream(file)), checksum))) {
            int version = input.readInt();
            int batchCount = input.readInt();
            verifyChecksum(file, checksum, input);
            if (version != FORMAT_VERSION) {
                throw new IOException(file + " has format version " + version + ", expected " + FORMAT_VERSION);
            }
            List<MemberBatch> batches = new ArrayList<>();
            while (batches.size() < batchCount) {
                int length = input.readInt();
                verifyChecksum(file, checksum, input);
                byte[] bytes = input.readNBytes(length);
                verifyChecksum(file, checksum, input);
                batches.add(MemberBatch.CODEC.decode(bytes));
                freeHeapBytes -= batches.getLast().getHeapBytes();
                if (freeHeapBytes < 0) {
                    spiller.spill(batches.getLast());
                }
            }
            return batches;
        } catch (EOFException _) {
            throw new CorruptStateException(file + " is truncated");
        }
    }

    private static void verifyChecksum(Path file, CRC32C checksum, DataInputStream input) throws IOException {
        if ((int) checksum.getValue() != input.readInt()) {
            throw new CorruptStateException("a checksum of " + file + " does not match");
        }
    }
}
