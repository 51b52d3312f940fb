package dev.untaint.model.store;

import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.Evolvable;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Rerun;
import dev.untaint.model.record.StreamRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link StoreLayout} that says what repairs have done about effects. An effect without an entry still
 * belongs to the emit that created it.
 *
 * <pre>
 * | PAIRED_EFFECT      | key | effect id |                      the effect's last EffectPairing
 * | PAIRED_EMIT        | key | request id | index | call id |   the emit's last EffectPairing
 * | RECONCILIATION     | the reconciler's request id |          EffectPairing; until the reconciler has run
 * | EFFECT_STATUS      | effect id |                            StatusMarker
 * | IRREVERSIBLE_BATCH | epoch | the batch's hash |             the batch of an IrreversibleEffects record
 * </pre>
 */
public final class PairingLayout {
    /** The values of these tables are pairings. */
    private static final List<Table> KEYED_TABLES =
            List.of(Table.PAIRED_EFFECT, Table.PAIRED_EMIT, Table.RECONCILIATION);

    private static final Codec<StatusMarker> MARKER_CODEC = Codecs.get(StatusMarker.class);

    /**
     * The repair of {@code epoch} has removed the effect's emit, or left the effect with the emit that created it. With
     * {@link EffectStatus#HELD}, a new run has listed the emit, and only a release creates the effect.
     */
    @Evolvable
    public record StatusMarker(int epoch, EffectStatus status) {}

    private PairingLayout() {}

    static boolean isKeyedEntry(byte[] entryKey) {
        for (Table table : KEYED_TABLES) {
            if (entryKey[0] == table.getTag()) {
                return true;
            }
        }
        return false;
    }

    /** Visits the entries of {@code key} in {@link Table#PAIRED_EFFECT} or {@link Table#PAIRED_EMIT}. */
    public static void forEachPairing(Store store, Table table, String key, Consumer<EffectPairing> action) {
        scanPairings(store, table, key, pairing -> {
            action.accept(pairing);
            return true;
        });
    }

    /** Like {@link #forEachPairing}, until {@code visitor} returns false. */
    public static void scanPairings(Store store, Table table, String key, Predicate<EffectPairing> visitor) {
        store.scan(startKey(table, key).toByteArray(), (_, value) -> visitor.test(EffectPairing.CODEC.decode(value)));
    }

    public static @Nullable EffectPairing readEffectPairing(Store store, String key, long effectId) {
        return readEntry(store, createEffectKey(key, effectId), EffectPairing.CODEC);
    }

    public static @Nullable StatusMarker readMarker(Store store, long effectId) {
        return readEntry(store, Table.EFFECT_STATUS.createKey(effectId), MARKER_CODEC);
    }

    /**
     * Returns the keys that must be deleted together, if nothing needs an entry of {@code table} once the closures up
     * to {@code expiredEpoch} have left the history. An effect without its emit would count as one that has lost it.
     */
    public static List<byte[]> listExpiredKeys(Table table, byte[] entryKey, byte[] value, int expiredEpoch) {
        if (table != Table.PAIRED_EFFECT) {
            long epoch = table == Table.EFFECT_STATUS ? MARKER_CODEC.decode(value).epoch : Table.parseId(entryKey);
            return epoch <= expiredEpoch ? List.of(entryKey) : List.of();
        }
        EffectPairing pairing = EffectPairing.CODEC.decode(value);
        if (!isExpired(pairing, expiredEpoch) || pairing.hasUnknownOutcome()) {
            return List.of();
        }
        return pairing.emit() == null
                ? List.of(entryKey)
                : List.of(entryKey, createEmitKey(pairing.key(), pairing.emit()));
    }

    /**
     * Returns whether no repair pairs {@code pairing} again. A person has yet to decide about a held or changed emit.
     */
    public static boolean isExpired(EffectPairing pairing, int expiredEpoch) {
        // The emit of a late pairing may follow the repair of its epoch, but precedes the next.
        return pairing.source().epoch() + (pairing.source().isLate() ? 1 : 0) <= expiredEpoch
                && pairing.status() != EffectStatus.HELD
                && pairing.status() != EffectStatus.CHANGED;
    }

    /** Returns the one entry of a batch, so that the sweep costs the store nothing per effect. */
    public static Mutation createBatchEntry(StreamRecord.IrreversibleEffects record) {
        byte[] prefix = Table.IRREVERSIBLE_BATCH.createKey(record.epoch());
        return new Mutation(
                ByteBuffer.allocate(prefix.length + Long.BYTES)
                        .put(prefix)
                        .putLong(ByteSlice.computeHash(0, record.batch()))
                        .array(),
                record.batch());
    }

    /** Adds what follows from the {@code status} of an effect that is paired with no other emit than its own. */
    static void addStatus(int epoch, long effectId, EffectStatus status, Consumer<Mutation> sink) {
        // Any other status of a removal follows an EffectExecuted record, which has removed the entries.
        if (status.endsPendingEffect()) {
            StoreLayout.removeEffect(effectId, sink);
        }
        if (status.isReversed()) {
            sink.accept(new Mutation(Table.UNREVERSED_EFFECT.createKey(effectId), null));
        }

        sink.accept(new Mutation(
                Table.EFFECT_STATUS.createKey(effectId), MARKER_CODEC.encode(new StatusMarker(epoch, status))));
    }

    static void addRelease(StreamRecord.EffectReleased record, Consumer<Mutation> sink) {
        sink.accept(new Mutation(Table.EFFECT_STATUS.createKey(record.pairing().getEffectId()), null));
        addPairing(record.pairing(), sink);
        addKeyedEffect(record.pairing(), sink);
        sink.accept(new Mutation(
                Table.EFFECT.createKey(record.pairing().getEffectId()),
                StoredEffect.CODEC.encode(StoredEffect.createReleased(record))));
    }

    static void addHeldEmit(EffectPairing pairing, Consumer<Mutation> sink) {
        long id = pairing.getEffectId();
        EffectPairing.Emit emit = Objects.requireNonNull(pairing.emit());
        StoreLayout.removeEffect(id, sink);
        sink.accept(new Mutation(Table.DEFERRED_EFFECT.createKey(id), null));
        sink.accept(new Mutation(createEffectKey(pairing.key(), id), null));
        // The step precedes the next repair, so its record expires before the marker.
        addStatus(pairing.source().epoch() + 1, id, EffectStatus.HELD, sink);
        addPairing(pairing, sink);
        // A person may execute what is on the worklist, so a later run treats it as attempted, without a due time.
        var listed = new KeyedEffect(pairing.key(), pairing.type(), Rerun.PriorEffect.computeDigest(emit.payload()), 0);
        JournalLayout.addEffect(Objects.requireNonNull(emit.keyedRun()), id, listed, sink);
    }

    static void addPairing(EffectPairing pairing, Consumer<Mutation> sink) {
        EffectPairing.Reconciliation reconciliation = pairing.reconciliation();
        EffectPairing.Effect effect = pairing.effect();
        EffectPairing.Emit emit = pairing.emit();
        if (reconciliation != null && reconciliation.hasEnded()) {
            sink.accept(new Mutation(Table.RECONCILIATION.createKey(reconciliation.requestId()), null));
            return;
        }

        if (effect != null && emit == null) {
            addStatus(pairing.source().epoch(), effect.id(), pairing.status(), sink);
            if (pairing.status() == EffectStatus.UNCHANGED) {
                return;
            }
        }
        if (effect != null && emit != null && effect.isAbandoned()) {
            StoreLayout.removeEffect(effect.id(), sink);
        }
        byte[] value = EffectPairing.CODEC.encode(pairing);
        if (effect != null) {
            sink.accept(new Mutation(createEffectKey(pairing.key(), effect.id()), value));
        }
        if (effect != null
                && emit != null
                && effect.requestId() != emit.request().id()) {
            addKeyedEffect(pairing, sink);
        }
        if (emit != null) {
            boolean isLost = pairing.status() == EffectStatus.CANCELLED;
            sink.accept(new Mutation(createEmitKey(pairing.key(), emit), isLost ? null : value));
        }
        if (reconciliation != null) {
            sink.accept(new Mutation(Table.RECONCILIATION.createKey(reconciliation.requestId()), value));
        }
    }

    /** The effect now belongs to the request of its emit, so a new run of that request must not repeat it. */
    private static void addKeyedEffect(EffectPairing pairing, Consumer<Mutation> sink) {
        EffectPairing.Emit emit = Objects.requireNonNull(pairing.emit());
        if (emit.keyedRun() != null) {
            var effect = new KeyedEffect(
                    pairing.key(),
                    pairing.type(),
                    Rerun.PriorEffect.computeDigest(
                            Objects.requireNonNull(pairing.effect()).payload()),
                    pairing.createReleasedEmit().getDueMillis());
            JournalLayout.addEffect(emit.keyedRun(), pairing.getEffectId(), effect, sink);
        }
    }

    private static byte[] createEffectKey(String key, long effectId) {
        ByteWriter writer = startKey(Table.PAIRED_EFFECT, key);
        writer.writeFixedLong(effectId);
        return writer.toByteArray();
    }

    private static byte[] createEmitKey(String key, EffectPairing.Emit emit) {
        ByteWriter writer = startKey(Table.PAIRED_EMIT, key);
        writer.writeFixedLong(emit.request().id());
        writer.writeUnsigned(emit.index());
        writer.writeString(emit.callId());
        return writer.toByteArray();
    }

    private static ByteWriter startKey(Table table, String key) {
        ByteWriter writer = new ByteWriter(4 * Long.BYTES + key.length());
        writer.writeByte(table.getTag());
        writer.writeString(key);
        return writer;
    }

    private static <T> @Nullable T readEntry(Store store, byte[] entryKey, Codec<T> codec) {
        byte[] value = store.get(entryKey);
        return value == null ? null : codec.decode(value);
    }
}
