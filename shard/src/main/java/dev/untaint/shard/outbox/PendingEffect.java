package dev.untaint.shard.outbox;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.model.store.Table;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An entry of {@link Effects} that is in memory. */
final class PendingEffect extends DueQueue.Entry {
    private static final int OVERHEAD_BYTES = 400;

    final StoredEffect stored;
    Effects.State state = Effects.State.NOT_ATTEMPTED;
    int failureCount;
    long clearedPolicyVersion;

    /** That of the first attempt, so that all have one cause. After a restart, it is the earlier one of the emit. */
    int causeEpoch;

    /** {@link EffectHolds} has the effect, and will release or hold it. */
    boolean checking;

    /** Gets whether the running attempt has succeeded. */
    @Nullable Consumer<Boolean> onAttemptEnded;

    PendingEffect(StoredEffect stored) {
        super(
                stored.emit().effectId(),
                stored.emit().getDueMillis(),
                OVERHEAD_BYTES
                        + stored.emit().payload().length
                        + stored.key().length()
                        + stored.principal().length());
        this.stored = stored;
        causeEpoch = stored.epoch();
    }

    /** Returns the effect whose entry in {@link Table#EFFECT} has {@code value}. */
    static PendingEffect decode(Store store, byte[] value) {
        PendingEffect entry = new PendingEffect(StoredEffect.CODEC.decode(value));
        if (store.get(Table.ATTEMPT.createKey(entry.id)) != null) {
            entry.state = Effects.State.ATTEMPTED;
        }
        return entry;
    }

    static @Nullable PendingEffect read(Store store, long effectId) {
        byte[] value = store.get(Table.EFFECT.createKey(effectId));
        return value == null ? null : decode(store, value);
    }

    /** Returns what the stream's tables lack. */
    byte[] encodeState() {
        ByteWriter writer = new ByteWriter(Long.BYTES);
        writer.writeUnsigned(failureCount);
        writer.writeUnsigned(clearedPolicyVersion);
        writer.writeUnsigned(causeEpoch);
        writer.writeUnsigned(isBulk ? 1 : 0);
        return writer.toByteArray();
    }

    void restoreState(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        failureCount = (int) reader.readUnsigned();
        clearedPolicyVersion = reader.readUnsigned();
        causeEpoch = (int) reader.readUnsigned();
        isBulk = reader.readUnsigned() != 0;
    }
}
