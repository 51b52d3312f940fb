package dev.untaint.analysis.replay;

import dev.untaint.analysis.replay.job.PeerBatch;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Builds and splits the batches between this engine and the others. The engine's thread calls it.
 *
 * <pre>
 * for each message: the slot of its key or of broadcasts (1 byte), length, {@link EngineMessage}
 * </pre>
 */
final class PeerLinks {
    private static final int FULL_BATCH_BYTES = 512 << 10;

    private final int ownGroup;
    private final ByteWriter[] writers;
    private List<PeerBatch> batches = new ArrayList<>();

    PeerLinks(int ownGroup, int groupCount) {
        this.ownGroup = ownGroup;
        writers = new ByteWriter[groupCount];
        Arrays.setAll(writers, _ -> new ByteWriter());
    }

    void broadcast(EngineMessage.Broadcast message) {
        send(new Partition.RemoteMessage(
                Partition.ALL_GROUPS, Partition.BROADCAST_SLOT, EngineMessage.CODEC.encode(message)));
    }

    void send(Partition.RemoteMessage message) {
        if (message.group() != Partition.ALL_GROUPS) {
            append(message.group(), message);
            return;
        }
        for (int group = 0; group < writers.length; group++) {
            if (group != ownGroup) {
                append(group, message);
            }
        }
    }

    private void append(int group, Partition.RemoteMessage message) {
        writers[group].writeByte(message.slot());
        writers[group].writeBytes(message.content());
        if (writers[group].size() >= FULL_BATCH_BYTES) {
            closeBatch(group);
        }
    }

    private void closeBatch(int group) {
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

    /** Leaves the decoding of all but the broadcasts to the partitions. */
    static void splitBatch(PeerBatch batch, Partitions partitions, Consumer<EngineMessage.Broadcast> onBroadcast) {
        for (ByteReader reader = new ByteReader(batch.content()); reader.hasRemaining(); ) {
            int slot = reader.readByte();
            if (slot == Partition.BROADCAST_SLOT) {
                onBroadcast.accept((EngineMessage.Broadcast) EngineMessage.CODEC.decode(reader.readBytes()));
            } else {
                partitions.getBySlot(slot).encodedInbox.add(reader.readBytes());
            }
        }
    }
}
