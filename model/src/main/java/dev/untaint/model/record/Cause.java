package dev.untaint.model.record;

import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Ids;
import java.nio.ByteBuffer;

/**
 * The effect that has caused a command, which is its <b>consequence</b>. The command's first record keeps it.
 *
 * @param requestId the request that has emitted the effect
 * @param emitId see {@link #deriveEmitId}
 * @param epoch the effect was attempted in this epoch, so only later repairs can revoke it
 * @param timestamp that of the emit's step, or a later one. All steps of the consequence follow it.
 */
public record Cause(long requestId, long effectId, long emitId, int epoch, long timestamp, Kind kind) {
    /** The encoding is positional. */
    public static final Codec<Cause> CODEC = Codecs.get(Cause.class);

    /** What a repair does with an attempted effect that loses its emit. The ordinals are part of the format. */
    public enum Kind {
        /** Nothing, so a later repair that restores the emit also restores the consequences. */
        IRREVERSIBLE,
        /** It may compensate the effect, which no later repair takes back. */
        COMPENSABLE,
        /** It books the difference. The effect is a fact, so no record has such a cause. */
        RECONCILED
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
