package dev.untaint.analysis.replay;

import dev.untaint.analysis.replay.job.PeerBatch;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Builds and splits the batches between this engine and the others. The engine's thread calls it.
 *
 * <pre>
 * for each message: the slot of its key or of broadcasts (1 byte), length, {@link EngineMessage}
 * for a receipt: RECEIPT_SLOT, the bytes of the receiver's batches that the sender has taken since its last receipt
 * in a recovery: one of the other slots above that of broadcasts, length, content
 * </pre>
 */
final class PeerLinks {
    /** A broadcast of the receiver's predecessor. */
    static final int INHERITED_SLOT = Partition.BROADCAST_SLOT + 2;

    /** The receiver has got all that the sender has sent to its predecessor. */
    static final int END_OF_LOG_SLOT = Partition.BROADCAST_SLOT + 3;

    /** The sender has sent all messages that it has withheld during its recovery. */
    static final int END_OF_RELEASE_SLOT = Partition.BROADCAST_SLOT + 4;

    private static final int FULL_BATCH_BYTES = 512 << 10;

    private static final int RECEIPT_SLOT = Partition.BROADCAST_SLOT + 1;

    /** An engine sends a receipt for this much, so that small batches need none. */
    private static final int RECEIPT_BYTES = 64 << 10;

    private final ByteWriter[] writers;

    /** By group: what has been sent to it, and what has been taken from it, without a receipt. */
    private final long[] sentBytes;

    private final long[] takenBytes;
    private List<PeerBatch> batches = new ArrayList<>();

    PeerLinks(int groupCount) {
        sentBytes = new long[groupCount];
        takenBytes = new long[groupCount];
        writers = new ByteWriter[groupCount];
        Arrays.setAll(writers, _ -> new ByteWriter());
    }

    /** Discards all that concerns the failed engine of {@code group}. Call it only directly after a drain. */
    void resetPeer(int group) {
        sentBytes[group] = 0;
        takenBytes[group] = 0;
    }

    void append(int group, int slot, byte[] content) {
        writers[group].writeByte(slot);
        writers[group].writeBytes(content);
        if (writers[group].size() >= FULL_BATCH_BYTES) {
            closeBatch(group);
        }
    }

    /** Returns about the size of the batches that other engines have yet to take. It is 0 once they have taken all. */
    long countUntakenBytes() {
        long byteCount = 0;
        for (long bytes : sentBytes) {
            byteCount += Math.max(0, bytes - RECEIPT_BYTES);
        }
        return byteCount;
    }

    private void closeBatch(int group) {
        sentBytes[group] += writers[group].size();
        batches.add(new PeerBatch(group, writers[group].toByteArray()));
        writers[group] = new ByteWriter();
    }

    List<PeerBatch> drainBatches() {
        for (int group = 0; group < writers.length; group++) {
            if (writers[group].size() > 0) {
                closeBatch(group);
            }
        }
        List<PeerBatch> drained = batches;
        batches = new ArrayList<>();
        return drained;
    }

    /** Passes the content and the slot of each message to {@code onMessage}. */
    void splitBatch(PeerBatch batch, ObjIntConsumer<byte[]> onMessage) {
        int group = batch.group();
        takenBytes[group] += batch.content().length;
        if (takenBytes[group] >= RECEIPT_BYTES) {
            writers[group].writeByte(RECEIPT_SLOT);
            writers[group].writeUnsigned(takenBytes[group]);
            takenBytes[group] = 0;
        }
        for (ByteReader reader = new ByteReader(batch.content()); reader.hasRemaining(); ) {
            int slot = reader.readByte();
            if (slot == RECEIPT_SLOT) {
                sentBytes[group] -= reader.readUnsigned();
            } else {
                onMessage.accept(reader.readBytes(), slot);
            }
        }
    }
}
