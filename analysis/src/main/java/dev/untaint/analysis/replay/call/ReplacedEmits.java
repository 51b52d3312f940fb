package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.replay.message.EmitOrders;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Terms;
import dev.untaint.model.replay.StepOrder;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * An effect that a release has replaced is paired no more, so its consequences stay removed even if its emit returns.
 * A message says so, as one of a call that still lacks the emit.
 */
public final class ReplacedEmits {
    /** No call has a path with this prefix, and no emit this delay. */
    private static final String CALL_PATH = "replaced";

    private static final long DELAY_MILLIS = -1;

    private ReplacedEmits() {}

    /** Passes a message to {@code sink} if {@code record}, of a shard of {@code service}, replaces an effect. */
    public static void announceRecord(String service, RecordView record, Consumer<EngineMessage.EmitChanged> sink) {
        EffectPairing replaced = record.findReplacedEffect();
        if (replaced != null) {
            EffectPairing.Effect effect = Objects.requireNonNull(replaced.effect());
            var emit = new Op.Emit(effect.id(), replaced.type(), effect.payload(), 0);
            long emitId = Cause.deriveEmitId(effect.requestId(), service, replaced.key(), emit);
            var orders = new EmitOrders(
                    DELAY_MILLIS, List.of(effect.id()), List.of(StepOrder.MIN), List.of(), List.of(), false, false);
            sink.accept(new EngineMessage.EmitChanged(
                    effect.requestId(), CALL_PATH + effect.id(), emitId, List.of(orders)));
        }
    }

    /** Announces the replacement of an effect with the emit of {@code change}, if this group's history has one. */
    static void announceEmit(CallScope scope, String service, EngineMessage.EmitChanged change) {
        HistoryReader reader = scope.context.history.createReader();
        long term = Terms.ofConsequences(change.requestId());
        reader.visitOffsets(Index.REPAIR, term, false, 0, scope.context.endOffset, offset -> {
            RecordView record = reader.read(offset);
            if (record != null) {
                announceRecord(service, record, message -> {
                    if (message.emitId() == change.emitId()) {
                        scope.outbox.add(message);
                    }
                });
            }
            return true;
        });
    }
}
