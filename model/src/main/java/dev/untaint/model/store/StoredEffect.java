package dev.untaint.model.store;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;

/**
 * An effect in the outbox. It belongs to the shard that owns {@code key}, on which it was emitted.
 *
 * @param traceId {@link TraceId#NONE} if the request had none, or if an earlier release has stored the effect
 */
public record StoredEffect(
        String key, long requestId, String principal, Op.Emit emit, TraceId traceId, Ancestry ancestry) {
    /** The last two components have no presence byte, so the encoding must end its input. */
    public static final Codec<StoredEffect> CODEC = new Codec<>() {
        private final Codec<Content> contentCodec = Codecs.get(Content.class);
        private final Codec<TraceId> traceIdCodec = Codecs.get(TraceId.class);

        @Override
        public void write(ByteWriter writer, StoredEffect stored) {
            contentCodec.write(writer, new Content(stored.key, stored.requestId, stored.principal, stored.emit));
            boolean hasAncestry = !stored.ancestry.entries().isEmpty();
            if (hasAncestry || !stored.traceId.equals(TraceId.NONE)) {
                traceIdCodec.write(writer, stored.traceId);
            }
            if (hasAncestry) {
                stored.ancestry.write(writer, stored.requestId);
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
                    reader.hasRemaining() ? Ancestry.read(reader, content.requestId) : Ancestry.NONE);
        }
    };

    /** The encoding starts with these components. */
    public record Content(String key, long requestId, String principal, Op.Emit emit) {}

    public StoredEffect(String key, RequestInfo request, Op.Emit emit) {
        this(key, request.id(), request.principal(), emit, request.traceId(), Ancestry.NONE);
    }

    public StoredEffect(StreamRecord.Step step, Op.Emit emit) {
        this(
                step.key(),
                step.request().id(),
                step.request().principal(),
                emit,
                step.request().traceId(),
                step.details().ancestry());
    }
}
