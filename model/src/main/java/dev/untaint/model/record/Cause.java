package dev.untaint.model.record;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.id.Ids;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The effect that has caused a command, which is its <b>consequence</b>. The command's first record keeps it. That of a
 * reconciler names the emit whose payload it books.
 *
 * @param requestId the request that has emitted the effect
 * @param emitId see {@link #deriveEmitId}
 * @param epoch the effect was attempted in this epoch, so only later repairs can revoke it
 * @param timestamp that of the emit's step, or a later one. All steps of the consequence follow it.
 * @param kind that of the code which has attempted the effect; see {@link #resolveKind}
 * @param typeId see {@link #deriveTypeId}; {@link #NO_TYPE} up to schema version 11
 * @param delayMillis that of the emit; 0 up to schema version 11
 */
public record Cause(
        long requestId,
        long effectId,
        long emitId,
        int epoch,
        long timestamp,
        Kind kind,
        long typeId,
        long delayMillis) {
    public static final long NO_TYPE = 0;

    /** Starts the message of a command that is refused because a repair has revoked its cause. */
    public static final String REFUSAL_PREFIX = "a repair has undone or changed its cause, ";

    /** That of tokens and records: the {@link Content}, a byte with the kind, and the type and delay if flagged. */
    public static final Codec<Cause> CODEC = new Codec<>() {
        private static final int HAS_TYPE = 0x40;
        private static final int HAS_DELAY = 0x20;
        private final Codec<Content> contentCodec = Codecs.get(Content.class);

        @Override
        public void write(ByteWriter writer, Cause cause) {
            contentCodec.write(
                    writer, new Content(cause.requestId, cause.effectId, cause.emitId, cause.epoch, cause.timestamp));
            writer.writeByte(cause.kind.ordinal()
                    | (cause.typeId == NO_TYPE ? 0 : HAS_TYPE)
                    | (cause.delayMillis == 0 ? 0 : HAS_DELAY));
            if (cause.typeId != NO_TYPE) {
                writer.writeFixedLong(cause.typeId);
            }
            if (cause.delayMillis != 0) {
                writer.writeUnsigned(cause.delayMillis);
            }
        }

        @Override
        public Cause read(ByteReader reader) {
            Content content = contentCodec.read(reader);
            int header = reader.readByte() & 0xFF;
            int ordinal = header & ~(HAS_TYPE | HAS_DELAY);
            if (ordinal >= Kind.values().length) {
                throw new MalformedDataException("a cause has the unknown kind " + header);
            }
            return new Cause(
                    content.requestId,
                    content.effectId,
                    content.emitId,
                    content.epoch,
                    content.timestamp,
                    Kind.values()[ordinal],
                    (header & HAS_TYPE) == 0 ? NO_TYPE : reader.readFixedLong(),
                    (header & HAS_DELAY) == 0 ? 0 : reader.readUnsigned());
        }
    };

    /** Creates one without a delay. */
    public Cause(long requestId, long effectId, long emitId, int epoch, long timestamp, Kind kind, long typeId) {
        this(requestId, effectId, emitId, epoch, timestamp, kind, typeId, 0);
    }

    /** The encoding starts with these components. */
    public record Content(long requestId, long effectId, long emitId, int epoch, long timestamp) {}

    /** An effect type that a process of {@code service} runs with a compensator or a reconciler. */
    public record DeclaredType(String service, long typeId, Kind kind) {}

    /** What a repair does with an attempted effect that loses its emit. The ordinals are part of the format. */
    public enum Kind {
        /** Nothing, so a later repair that restores the emit also restores the consequences. */
        IRREVERSIBLE,
        /** It may compensate the effect, which no later repair takes back. */
        COMPENSABLE,
        /** It books the difference. The effect is a fact, so only containments follow such a cause. */
        RECONCILED
    }

    /**
     * Returns the kind in a repair whose code has {@code declaredTypes}. A reconciler or compensator counts if either
     * that code or the attempt's has it, so that no effect is undone twice.
     */
    public Kind resolveKind(List<DeclaredType> declaredTypes) {
        Kind resolved = kind;
        for (DeclaredType declared : declaredTypes) {
            resolved = declared.typeId == typeId && declared.kind.compareTo(resolved) > 0 ? declared.kind : resolved;
        }
        return resolved;
    }

    /** It is part of the format. */
    public static long deriveTypeId(String service, String type) {
        return ByteSlice.computeHash(Terms.hashService(service), type) | 1;
    }

    /** Returns the id under which a closure keeps one of the effects of a revoked emit id. It is part of the format. */
    public static long deriveKeptId(long effectId) {
        return Ids.createEmitId(ByteSlice.computeHash(effectId, "kept"));
    }

    /**
     * Identifies what a request has emitted on a key, in all repairs. An effect's id would not do: the corrected
     * history has none for an emit that an operator releases. It is part of the format.
     */
    public static long deriveEmitId(long requestId, String service, String key, Op.Emit emit) {
        var content = new ByteWriter();
        content.writeFixedLong(requestId);
        content.writeString(service);
        content.writeString(key);
        content.writeString(emit.type());
        content.writeBytes(emit.payload());
        return Ids.createEmitId(
                ByteBuffer.wrap(Sha256.computeDigest(content.toByteArray())).getLong());
    }
}
