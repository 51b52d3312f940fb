package dev.untaint.model.store;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import java.util.Objects;

/**
 * An effect in the outbox. It belongs to the shard that owns {@code key}, on which it was emitted.
 *
 * @param traceId {@link TraceId#NONE} if the request had none, or if an earlier release has stored the effect
 * @param timestamp that of its step; {@link Timestamps#NONE} if an earlier release has stored it, or if it was released
 * @param epoch no repair up to this one has taken its emit away; 0 if an earlier release has stored it
 */
public record StoredEffect(
        String key,
        long requestId,
        String principal,
        Op.Emit emit,
        TraceId traceId,
        Ancestry ancestry,
        long timestamp,
        int epoch) {
    /** The last four components have no presence byte, so the encoding must end its input. */
    public static final Codec<StoredEffect> CODEC = new Codec<>() {
        private final Codec<Content> contentCodec = Codecs.get(Content.class);
        private final Codec<TraceId> traceIdCodec = Codecs.get(TraceId.class);

        @Override
        public void write(ByteWriter writer, StoredEffect stored) {
            contentCodec.write(writer, new Content(stored.key, stored.requestId, stored.principal, stored.emit));
            boolean hasTimestamp = stored.timestamp != Timestamps.NONE || stored.epoch != 0;
            boolean hasAncestry = hasTimestamp || !stored.ancestry.entries().isEmpty();
            if (hasAncestry || !stored.traceId.equals(TraceId.NONE)) {
                traceIdCodec.write(writer, stored.traceId);
            }
            if (hasAncestry) {
                stored.ancestry.write(writer, stored.requestId);
            }
            if (hasTimestamp) {
                writer.writeFixedLong(stored.timestamp);
                writer.writeUnsigned(stored.epoch);
            }
        }

        @Override
        public StoredEffect read(ByteReader reader) {
            Content content = contentCodec.read(reader);
            return new StoredEffect(
                    content.key,
                    content.requestId,
                    content.principal,
                    content.emit,
                    reader.hasRemaining() ? traceIdCodec.read(reader) : TraceId.NONE,
                    reader.hasRemaining() ? Ancestry.read(reader, content.requestId) : Ancestry.NONE,
                    reader.hasRemaining() ? reader.readFixedLong() : Timestamps.NONE,
                    reader.hasRemaining() ? (int) reader.readUnsigned() : 0);
        }
    };

    /** The encoding starts with these components. */
    public record Content(String key, long requestId, String principal, Op.Emit emit) {}

    public StoredEffect(String key, RequestInfo request, Op.Emit emit, int epoch) {
        this(key, request.id(), request.principal(), emit, request.traceId(), Ancestry.NONE, Timestamps.NONE, epoch);
    }

    public StoredEffect(StreamRecord.Step step, Op.Emit emit) {
        this(
                step.key(),
                step.request().id(),
                step.request().principal(),
                emit,
                step.request().traceId(),
                step.details().ancestry(),
                step.timestamp(),
                step.epoch());
    }

    /** Returns the effect that {@code release} creates. A derived request id gets the time of its emit. */
    public static StoredEffect createReleased(StreamRecord.EffectReleased release) {
        EffectPairing pairing = release.pairing();
        EffectPairing.Emit held = Objects.requireNonNull(pairing.emit());
        RequestInfo request = held.request();
        return new StoredEffect(
                pairing.key(),
                request.id(),
                request.principal(),
                pairing.createReleasedEmit(),
                request.traceId(),
                Ids.isDerived(request.id())
                        ? Ancestry.createUnknown(Timestamps.getTimeMillis(held.timestamp()))
                        : Ancestry.NONE,
                Timestamps.NONE,
                pairing.source().epoch());
    }

    /**
     * Returns the time of the request's id. For a derived one it is that of the emit, or, if an earlier release has
     * stored the effect, that of the repair that has held it.
     */
    public long getRequestMillis() {
        if (!Ids.isDerived(requestId)) {
            return Ids.getTimeMillis(requestId);
        }
        return Ids.getTimeMillis(
                ancestry.orUnknown(emit.effectId()).entries().getFirst().requestId());
    }

    /** Returns the cause of an attempt in {@code attemptEpoch}. The id of a released effect follows its emit. */
    public Cause createCause(String service, int attemptEpoch, Cause.Kind kind) {
        return new Cause(
                requestId,
                emit.effectId(),
                Cause.deriveEmitId(requestId, service, key, emit),
                attemptEpoch,
                timestamp == Timestamps.NONE ? Timestamps.createFirst(Ids.getTimeMillis(emit.effectId())) : timestamp,
                kind,
                Cause.deriveTypeId(service, emit.type()),
                emit.delayMillis());
    }
}
