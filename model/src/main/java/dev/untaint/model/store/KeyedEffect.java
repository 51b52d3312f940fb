package dev.untaint.model.store;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.Op;

/**
 * An effect of a command with an idempotency key, or of a descendant.
 *
 * @param dueMillis 0 if it is not known; the encoding then lacks it, as up to schema version 5
 */
public record KeyedEffect(String key, String type, long payloadDigest, long dueMillis) {
    private static final Codec<Content> CONTENT_CODEC = Codecs.get(Content.class);

    /** The encoding starts with these components. */
    public record Content(String key, String type, long payloadDigest) {}

    public static KeyedEffect decode(byte[] value) {
        var reader = new ByteReader(value);
        Content content = CONTENT_CODEC.read(reader);
        return new KeyedEffect(
                content.key, content.type, content.payloadDigest, reader.hasRemaining() ? reader.readSigned() : 0);
    }

    byte[] encode() {
        var writer = new ByteWriter();
        CONTENT_CODEC.write(writer, new Content(key, type, payloadDigest));
        if (dueMillis != 0) {
            writer.writeSigned(dueMillis);
        }
        return writer.toByteArray();
    }

    /** Returns the {@code payloadDigest} that an entry of schema version 4 has. */
    public static long computeOldDigest(Op.Emit emit) {
        return ByteSlice.computeHash(0, emit.payload());
    }

    /**
     * Returns the entry that says that a later run has paired an emit with the effect. If no further emit of that run
     * can repeat the effect, {@code consumerRunId} is its id, and otherwise 0.
     */
    static KeyedEffect createPairing(String key, long consumerRunId) {
        return new KeyedEffect(key, "", consumerRunId, 0);
    }

    /** Only for a pairing. Up to schema version 5, each consuming one has 1. */
    long getConsumerRunId() {
        return payloadDigest;
    }

    public boolean isPairing() {
        return type.isEmpty();
    }
}
