package dev.untaint.shard.outbox;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.store.StoredSend;
import dev.untaint.protocol.message.CallMessage;
import org.jspecify.annotations.Nullable;

/** A child request of the {@link Outbox} that is in memory. */
final class PendingSend extends DueQueue.Entry {
    private static final int OVERHEAD_BYTES = 500;
    private static final Codec<CallMessage.ChildWaiting> WAITING_CODEC = Codecs.get(CallMessage.ChildWaiting.class);

    final RequestInfo child;
    final Op.Send send;
    final @Nullable KeyedRun keyedRun;
    final Ancestry ancestry;
    /** The position of the record that added the entry, or 0 if the entry was read from the store. */
    long addedPosition;

    int receiverId;
    int epoch;
    long redeliveryMillis;
    boolean redelivered;
    boolean completed;

    /** The receiver's last answer. */
    CallMessage.@Nullable ChildWaiting waiting;

    PendingSend(StoredSend stored) {
        super(
                stored.send().childId(),
                Ids.getTimeMillis(stored.send().childId()) + stored.send().delayMillis(),
                OVERHEAD_BYTES
                        + stored.send().input().length
                        + stored.send().key().length()
                        + stored.sender().principal().length());
        child = stored.getChild();
        send = stored.send();
        keyedRun = stored.keyedRun();
        ancestry = stored.getChildAncestry();
        epoch = stored.epoch();
    }

    /** The inverse of {@link #encodeState}. */
    static PendingSend decode(StoredSend stored, byte[] state) {
        PendingSend entry = new PendingSend(stored);
        ByteReader reader = new ByteReader(state);
        entry.epoch = (int) reader.readUnsigned();
        entry.isBulk = reader.readUnsigned() != 0;
        entry.waiting = reader.hasRemaining() ? WAITING_CODEC.read(reader) : null;
        return entry;
    }

    /** Returns a time before which the child has no step. */
    long getEarliestStartMillis() {
        return Math.max(dueMillis, waiting == null ? 0 : waiting.earliestStartMillis());
    }

    /** Returns what the {@link StoredSend} lacks. */
    byte[] encodeState() {
        ByteWriter writer = new ByteWriter(Long.BYTES);
        writer.writeUnsigned(epoch);
        writer.writeUnsigned(isBulk ? 1 : 0);
        if (waiting != null) {
            WAITING_CODEC.write(writer, waiting);
        }
        return writer.toByteArray();
    }
}
