package dev.untaint.core.store;

import dev.untaint.core.codec.ByteReader;
import dev.untaint.core.codec.ByteWriter;
import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import dev.untaint.core.record.KeyedRun;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StreamRecord;
import org.jspecify.annotations.Nullable;

/** A child request in the outbox. {@code epoch} is that of the step that sent it. */
public record StoredSend(
        RequestInfo sender,
        int epoch,
        Op.Send send,
        @Nullable KeyedRun keyedRun) {
    /** The components in order. {@code keyedRun} has no presence byte, so the encoding must end its input. */
    public static final Codec<StoredSend> CODEC = new Codec<>() {
        private final Codec<RequestInfo> requestCodec = Codecs.get(RequestInfo.class);
        private final Codec<Op.Send> sendCodec = Codecs.get(Op.Send.class);
        private final Codec<KeyedRun> runCodec = Codecs.get(KeyedRun.class);

        @Override
        public void write(ByteWriter writer, StoredSend stored) {
            requestCodec.write(writer, stored.sender);
            writer.writeSignedInt(stored.epoch);
            sendCodec.write(writer, stored.send);
            if (stored.keyedRun != null) {
                runCodec.write(writer, stored.keyedRun);
            }
        }

        @Override
        public StoredSend read(ByteReader reader) {
            return new StoredSend(
                    requestCodec.read(reader),
                    reader.readSignedInt(),
                    sendCodec.read(reader),
                    reader.hasRemaining() ? runCodec.read(reader) : null);
        }
    };

    public StoredSend(RequestInfo sender, int epoch, Op.Send send) {
        this(sender, epoch, send, null);
    }

    public static StoredSend create(StreamRecord.SendAdded added) {
        return new StoredSend(added.sender(), added.epoch(), added.send(), added.keyedRun());
    }

    public RequestInfo getChild() {
        return sender.createChild(send.childId());
    }
}
