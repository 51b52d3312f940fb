package dev.untaint.core.store;

import dev.untaint.core.codec.ByteReader;
import dev.untaint.core.codec.ByteWriter;
import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.TraceId;

/** An effect in the outbox. It belongs to the shard that owns {@code key}, on which it was emitted. */
public record StoredEffect(String key, RequestInfo request, Op.Emit emit) {
    /**
     * The key, request id, principal and emit; then the parent id and trace id, which an earlier release left out; then
     * the rerun, if there is one. So the encoding must end its input.
     */
    public static final Codec<StoredEffect> CODEC = new Codec<>() {
        private final Codec<Op.Emit> emitCodec = Codecs.get(Op.Emit.class);
        private final Codec<TraceId> traceCodec = Codecs.get(TraceId.class);
        private final Codec<Rerun> rerunCodec = Codecs.get(Rerun.class);

        @Override
        public void write(ByteWriter writer, StoredEffect stored) {
            writer.writeString(stored.key);
            writer.writeSigned(stored.request.id());
            writer.writeString(stored.request.principal());
            emitCodec.write(writer, stored.emit);
            writer.writeSigned(stored.request.parentId());
            traceCodec.write(writer, stored.request.traceId());
            Rerun rerun = stored.request.rerun();
            if (rerun != null) {
                rerunCodec.write(writer, rerun);
            }
        }

        @Override
        public StoredEffect read(ByteReader reader) {
            String key = reader.readString();
            long requestId = reader.readSigned();
            String principal = reader.readString();
            Op.Emit emit = emitCodec.read(reader);
            long parentId = reader.hasRemaining() ? reader.readSigned() : Ids.NONE;
            TraceId traceId = reader.hasRemaining() ? traceCodec.read(reader) : TraceId.NONE;
            Rerun rerun = reader.hasRemaining() ? rerunCodec.read(reader) : null;
            return new StoredEffect(key, new RequestInfo(requestId, parentId, principal, traceId, rerun), emit);
        }
    };

    public StreamRecord.EffectQueued toRecord() {
        return new StreamRecord.EffectQueued(key, request, emit);
    }

    Mutation toMutation() {
        return new Mutation(Table.EFFECT.createKey(emit.effectId()), CODEC.encode(this));
    }
}
