package dev.untaint.shard.replay;

import dev.untaint.model.record.Op;
import dev.untaint.model.replay.DerivedIds;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.OutgoingCall;
import dev.untaint.model.step.CallTarget;
import dev.untaint.protocol.task.TaskItem;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Pairs the nth call, send or emit of a kind with the original's nth. Not thread-safe. */
final class Correspondence {
    /** An emit has its type as the handler. */
    private record Kind(String service, String key, String handler, long delayMillis) {}

    private static final class Occurrences {
        final LongArrayList originalIds = new LongArrayList(1);
        int count;
    }

    private static final long CALL = -1;
    private static final long EMIT = -2;

    private final TaskItem.RunCall call;
    private final Map<Kind, Occurrences> occurrencesByKind = new HashMap<>();

    Correspondence(TaskItem.RunCall call, @Nullable OriginalRun original) {
        this.call = call;
        if (original == null) {
            return;
        }
        for (OutgoingCall outgoing : original.calls) {
            CallTarget target = Objects.requireNonNull(outgoing.target());
            getOccurrences(target.service(), target.key(), target.handler(), CALL)
                    .originalIds
                    .add(outgoing.calleeId());
        }
        for (ExecutedStep step : original.steps) {
            for (Op op : step.ops()) {
                if (op instanceof Op.Send send) {
                    getOccurrences(send.service(), send.key(), send.handler(), send.delayMillis())
                            .originalIds
                            .add(send.childId());
                } else if (op instanceof Op.Emit emit) {
                    getOccurrences("", "", emit.type(), EMIT).originalIds.add(emit.effectId());
                }
            }
        }
    }

    long takeCalleeId(CallTarget target) {
        return takeId(
                getOccurrences(target.service(), target.key(), target.handler(), CALL),
                ordinal -> DerivedIds.deriveCalleeId(target.service(), target.key(), target.handler(), ordinal));
    }

    long takeChildId(String service, String key, String handler, long delayMillis) {
        return takeId(
                getOccurrences(service, key, handler, delayMillis),
                ordinal -> DerivedIds.deriveChildId(
                        call.request().id(), call.path(), service, key, handler, delayMillis, ordinal));
    }

    long takeEffectId(String type) {
        return takeId(
                getOccurrences("", "", type, EMIT),
                ordinal -> DerivedIds.deriveEffectId(call.request().id(), call.path(), type, ordinal));
    }

    private Occurrences getOccurrences(String service, String key, String handler, long delayMillis) {
        return occurrencesByKind.computeIfAbsent(new Kind(service, key, handler, delayMillis), _ -> new Occurrences());
    }

    private static long takeId(Occurrences occurrences, IntToLongFunction deriveId) {
        int ordinal = occurrences.count++;
        return ordinal < occurrences.originalIds.size()
                ? occurrences.originalIds.getLong(ordinal)
                : deriveId.applyAsLong(ordinal);
    }
}
