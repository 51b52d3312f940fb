package dev.untaint.core.shard.call;

import dev.untaint.core.record.EffectPairing;
import dev.untaint.core.record.EffectResult;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Timestamps;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.step.StepException;
import dev.untaint.core.store.JournalLayout.UnreversedEffect;
import dev.untaint.core.store.PairingLayout;
import dev.untaint.core.store.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns the emits that {@link EmitPairing} withholds in one step into pairings, so that they are listed and reconciled
 * like those of a repair, and later repairs know them. It belongs to the holder of the key's lock.
 */
final class WithheldEmits {
    private final ShardContext context;
    private final Call call;
    private final EffectPairing.Source source;
    private final List<EffectPairing> pairings = new ArrayList<>();
    private final Map<Long, EffectPairing> pairingsByEffectId = new HashMap<>();
    private final Map<Long, EffectResult> undoneResultsByChildId = new LinkedHashMap<>();

    WithheldEmits(ShardContext context, Call call, long timeMillis) {
        this.context = context;
        this.call = call;
        source = new EffectPairing.Source(call.epoch, timeMillis, true);
    }

    /** Pairs {@code op} with the attempted effect {@code effectId}. Returns by how many bytes the record grows. */
    long addEmit(Op.Emit op, long effectId) {
        EffectPairing previous = pairingsByEffectId.computeIfAbsent(
                effectId, _ -> PairingLayout.readEffectPairing(context.store, call.key, effectId));
        EffectPairing.Effect effect =
                previous != null ? Objects.requireNonNull(previous.effect()) : readEffect(effectId);
        EffectPairing.Emit displaced = previous == null ? null : previous.emit();
        byte[] previousPayload = displaced == null ? null : displaced.payload();
        // An earlier emit with another payload has taken the effect, and now has none.
        long byteCount = displaced == null
                ? 0
                : addPairing(op.type(), null, displaced.withHeldId(createId()), EffectStatus.HELD, null);
        byteCount += addPairing(
                op.type(),
                new EffectPairing.Effect(
                        effectId,
                        effect.requestId(),
                        call.request.id(),
                        effect.payload(),
                        effect.isAbandoned(),
                        false,
                        Ids.NONE),
                new EffectPairing.Emit(
                        call.request,
                        call.path,
                        op.effectId(),
                        op.payload(),
                        source.timeMillis() + op.delayMillis(),
                        Timestamps.NONE,
                        new byte[0],
                        Ids.NONE),
                Arrays.equals(effect.payload(), op.payload()) ? EffectStatus.UNCHANGED : EffectStatus.CHANGED,
                context.code.hasReconciler(op.type()) && !Arrays.equals(previousPayload, op.payload())
                        ? new EffectPairing.Reconciliation(createId(), previousPayload)
                        : null);
        pairingsByEffectId.put(effectId, pairings.getLast());
        EffectResult result =
                effect.isResultUndone() || displaced == null ? PairingLayout.readResult(context.store, effectId) : null;
        if (result != null) {
            undoneResultsByChildId.put(createId(), result);
            byteCount += 2L * result.value().length;
        }
        return byteCount;
    }

    /**
     * Appends the pairings atomically with {@code step}, and sends the effects' results again, since their children
     * were undone with the aborted run. Returns the last position.
     */
    long appendRecords(CallComponents parts, StreamRecord.Step step) {
        pairings.replaceAll(pairing -> {
            EffectPairing.Emit emit = Objects.requireNonNull(pairing.emit());
            return emit.timestamp() == Timestamps.NONE
                    ? pairing.withEmit(emit.withTimestamp(step.timestamp()))
                    : pairing;
        });
        undoneResultsByChildId.forEach(
                (childId, result) -> parts.effects.results.sendResult(result, step.request(), childId));
        return parts.repair.pairings.appendAttached(new StreamRecord.EffectsPairedLate(source.epoch(), pairings));
    }

    private long addPairing(
            String type,
            EffectPairing.@Nullable Effect effect,
            EffectPairing.Emit emit,
            EffectStatus status,
            EffectPairing.@Nullable Reconciliation reconciliation) {
        pairings.add(new EffectPairing(call.key, source, type, effect, emit, status, true, reconciliation));
        return pairings.getLast().estimateBytes();
    }

    private EffectPairing.Effect readEffect(long effectId) {
        byte[] value = context.store.get(Table.UNREVERSED_EFFECT.createKey(effectId));
        if (value == null) {
            throw new StepException(
                    Outcome.UNAVAILABLE, "the entry of effect " + Ids.formatEffectId(effectId) + " has just expired");
        }
        UnreversedEffect stored = UnreversedEffect.CODEC.decode(value);
        return new EffectPairing.Effect(effectId, stored.requestId(), stored.payload());
    }

    private long createId() {
        long id = context.ids.createId(source.timeMillis(), false);
        if (id == Ids.NONE) {
            throw new StepException(Outcome.UNAVAILABLE, "the shard has used up its reserved ids");
        }
        return id;
    }
}
