package dev.untaint.core.shard.call;

import dev.untaint.core.record.EffectPairing;
import dev.untaint.core.record.KeyedRun;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.StepDetails;
import dev.untaint.core.store.JournalLayout;
import dev.untaint.core.store.KeyedEffect;
import dev.untaint.core.store.PairingLayout;
import dev.untaint.core.store.Store;
import dev.untaint.core.store.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one step of a command that runs anew from repeating an effect that an aborted run has attempted. An emit is
 * paired with an earlier effect of its key and type: one with its payload, or else the first that has no partner. It is
 * {@link WithheldEmits withheld} unless a repair has cancelled or compensated that effect. It belongs to the holder of
 * the key's lock.
 */
final class EmitPairing {
    private static final class EarlierEffect {
        final long id;
        final boolean attempted;
        boolean paired;
        /** A partner with another payload leaves this false, so that the same payload is still withheld later. */
        boolean pairedByPayload;

        EarlierEffect(long id, boolean attempted) {
            this.id = id;
            this.attempted = attempted;
        }
    }

    private final String key;
    private final Map<KeyedEffect, ArrayDeque<EarlierEffect>> effectsByPayload = new HashMap<>();
    private final Map<String, ArrayDeque<EarlierEffect>> effectsByType = new HashMap<>();

    EmitPairing(Store store, KeyedRun run, String key) {
        this.key = key;
        List<Map.Entry<byte[], KeyedEffect>> rows = new ArrayList<>();
        store.scan(
                JournalLayout.createEffectPrefix(run, key),
                (entryKey, value) -> rows.add(Map.entry(entryKey, KeyedEffect.CODEC.decode(value))));
        Map<Long, EarlierEffect> effectsById = new HashMap<>();
        for (Map.Entry<byte[], KeyedEffect> row : rows) {
            KeyedEffect stored = row.getValue();
            if (JournalLayout.parseRunId(row.getKey()) != run.requestId()
                    && !stored.isPairing()
                    && !effectsById.containsKey(JournalLayout.parseEffectId(row.getKey()))
                    && stored.key().equals(key)) {
                long id = JournalLayout.parseEffectId(row.getKey());
                EffectPairing pairing = PairingLayout.readEffectPairing(store, key, id);
                // Any other effect still has the emit that created it, as in the sender of a redelivered child.
                if (pairing != null || JournalLayout.parseRunId(row.getKey()) < run.rootRunId()) {
                    EarlierEffect effect = readEffect(store, id, pairing);
                    effectsById.put(id, effect);
                    addEffect(stored, effect);
                }
            }
        }
        for (Map.Entry<byte[], KeyedEffect> row : rows) {
            EarlierEffect effect = effectsById.get(JournalLayout.parseEffectId(row.getKey()));
            if (effect != null && JournalLayout.parseRunId(row.getKey()) == run.requestId()) {
                effect.paired = true;
                effect.pairedByPayload |= row.getValue().equals(KeyedEffect.createPairing(key, true));
            }
        }
    }

    private static EarlierEffect readEffect(Store store, long id, @Nullable EffectPairing pairing) {
        var effect = new EarlierEffect(
                id,
                (pairing != null && !pairing.status().isReversed())
                        || store.get(Table.UNREVERSED_EFFECT.createKey(id)) != null);
        if (pairing != null && pairing.emit() != null && pairing.effect() != null) {
            // As in a repair, only the same payload displaces an emit, and never one of the same request and payload.
            effect.paired = true;
            effect.pairedByPayload = pairing.emit().request().id()
                            == pairing.effect().ownerId()
                    && Arrays.equals(pairing.emit().payload(), pairing.effect().payload());
        }
        return effect;
    }

    private void addEffect(KeyedEffect stored, EarlierEffect effect) {
        effectsByType.computeIfAbsent(stored.type(), _ -> new ArrayDeque<>()).add(effect);
        ArrayDeque<EarlierEffect> equalEffects = effectsByPayload.computeIfAbsent(stored, _ -> new ArrayDeque<>(1));
        if (effect.attempted) {
            equalEffects.addFirst(effect);
        } else {
            equalEffects.addLast(effect);
        }
    }

    /** Returns null if {@code emit} has no partner. */
    StepDetails.@Nullable PairedEmit pairEmit(Op.Emit emit, int outputIndex) {
        EarlierEffect partner =
                pollEffect(effectsByPayload.get(KeyedEffect.create(key, emit)), effect -> !effect.pairedByPayload);
        boolean samePayload = partner != null;
        if (partner == null) {
            partner = pollEffect(effectsByType.get(emit.type()), effect -> !effect.paired);
        }
        if (partner == null) {
            return null;
        }
        partner.paired = true;
        return new StepDetails.PairedEmit(outputIndex, partner.id, partner.attempted, samePayload);
    }

    private static @Nullable EarlierEffect pollEffect(
            @Nullable ArrayDeque<EarlierEffect> effects, Predicate<EarlierEffect> condition) {
        while (effects != null && !effects.isEmpty()) {
            EarlierEffect effect = effects.removeFirst();
            if (condition.test(effect)) {
                return effect;
            }
        }
        return null;
    }
}
