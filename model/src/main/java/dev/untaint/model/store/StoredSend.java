package dev.untaint.model.store;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A child request in the outbox. {@code epoch} and {@code ancestry} are those of the step that sent it. */
public record StoredSend(
        RequestInfo sender,
        int epoch,
        Op.Send send,
        @Nullable KeyedRun keyedRun,
        Ancestry ancestry) {
    /** Stands for no run before an ancestry. */
    private static final KeyedRun NO_RUN = KeyedRun.create(Ids.NONE);

    /** The components in order. The last two have no presence byte, so the encoding must end its input. */
    public static final Codec<StoredSend> CODEC = new Codec<>() {
        private final Codec<RequestInfo> requestCodec = Codecs.get(RequestInfo.class);
        private final Codec<Op.Send> sendCodec = Codecs.get(Op.Send.class);
        private final Codec<KeyedRun> runCodec = Codecs.get(KeyedRun.class);

        @Override
        public void write(ByteWriter writer, StoredSend stored) {
            requestCodec.write(writer, stored.sender);
            writer.writeSignedInt(stored.epoch);
            sendCodec.write(writer, stored.send);
            if (!stored.ancestry.entries().isEmpty()) {
                runCodec.write(writer, Objects.requireNonNullElse(stored.keyedRun, NO_RUN));
                stored.ancestry.write(writer, stored.sender.id());
            } else if (stored.keyedRun != null) {
                runCodec.write(writer, stored.keyedRun);
            }
        }

        @Override
        public StoredSend read(ByteReader reader) {
            RequestInfo sender = requestCodec.read(reader);
            int epoch = reader.readSignedInt();
            Op.Send send = sendCodec.read(reader);
            KeyedRun run = reader.hasRemaining() ? runCodec.read(reader) : NO_RUN;
            return new StoredSend(
                    sender,
                    epoch,
                    send,
                    run.equals(NO_RUN) ? null : run,
                    reader.hasRemaining() ? Ancestry.read(reader, sender.id()) : Ancestry.NONE);
        }
    };

    public StoredSend(RequestInfo sender, int epoch, Op.Send send) {
        this(sender, epoch, send, null, Ancestry.NONE);
    }

    public static StoredSend create(StreamRecord.SendAdded added) {
        return new StoredSend(added.sender(), added.epoch(), added.send(), added.keyedRun(), Ancestry.NONE);
    }

    public Ancestry getChildAncestry() {
        return ancestry.createChild(sender.id(), send);
    }

    public RequestInfo getChild() {
        return sender.createChild(send.childId());
    }
}
