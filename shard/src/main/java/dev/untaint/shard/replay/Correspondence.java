package dev.untaint.shard.replay;

import dev.untaint.model.record.ExternalRequest;
import dev.untaint.model.record.Op;
import dev.untaint.model.replay.DerivedIds;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.StepShift;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.task.TaskItem;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the nth sleep, call, send or emit of a kind with the original's nth, and with them the steps that follow.
 * Not thread-safe.
 *
 * <p>A <b>segment</b> is the part of a call between two sleeps, and has the index of its first step in the original.
 * Calls correspond only within a segment, so that no step takes the timestamp of one on the other side of a sleep.
 */
final class Correspondence {
    private enum Type {
        CALL,
        /** The step after a call, whatever its key. */
        RESUMPTION,
        SLEEP,
        SEND,
        EMIT
    }

    /** An emit has its type as the handler. */
    private record Kind(Type type, int segment, String service, String key, String handler, long millis) {}

    private record ExternalCall(int segment, ExternalRequest request, int nextIndex) {}

    private static final class Occurrences {
        final LongArrayList originalIds = new LongArrayList(1);
        int count;
    }

    private static final int ANY_SEGMENT = -2;

    private final TaskItem.RunCall call;
    private final Map<Kind, Occurrences> occurrencesByKind = new HashMap<>();
    private final List<ExternalCall> unusedExternalCalls = new ArrayList<>(0);

    /** {@link StepShift#NO_ORIGINAL} after a new sleep. */
    private int segment;

    Correspondence(TaskItem.RunCall call, @Nullable OriginalRun original) {
        this.call = call;
        if (original == null) {
            return;
        }
        int calleeId = 0;
        for (int index = 0; index < original.suspensions.size(); index++) {
            StepResult suspension = original.suspensions.get(index);
            ExternalRequest external = suspension.findExternalRequest();
            if (suspension instanceof StepResult.Call(List<CallTarget> targets)) {
                for (CallTarget target : targets) {
                    getCalls(target, segment).originalIds.add(calleeId++);
                }
                for (Occurrences resumptions : listResumptions(targets)) {
                    resumptions.originalIds.add(index + 1L);
                }
            } else if (suspension instanceof StepResult.Sleep(long millis)) {
                segment = index + 1;
                getSleeps(millis).originalIds.add(segment);
            } else if (external != null) {
                unusedExternalCalls.add(new ExternalCall(segment, external, index + 1));
            }
        }
        segment = 0;
        for (ExecutedStep step : original.steps) {
            for (Op op : step.ops()) {
                if (op instanceof Op.Send send) {
                    getSends(send.service(), send.key(), send.handler(), send.delayMillis())
                            .originalIds
                            .add(send.childId());
                } else if (op instanceof Op.Emit emit) {
                    getEmits(emit.type()).originalIds.add(emit.effectId());
                }
            }
        }
    }

    /** The ordinal of a new call's id counts the calls of all segments, which makes it unique. */
    long takeCalleeId(CallTarget target) {
        int ordinal = getCalls(target, ANY_SEGMENT).count++;
        return takeId(
                getCalls(target, segment),
                _ -> DerivedIds.deriveCalleeId(target.service(), target.key(), target.handler(), ordinal));
    }

    /** Returns the index of the original's step that corresponds to the one after the calls to {@code targets}. */
    int takeStepAfterCalls(List<CallTarget> targets) {
        int index = StepShift.NO_ORIGINAL;
        for (Occurrences resumptions : listResumptions(targets)) {
            index = Math.max(index, takeStepIndex(resumptions));
        }
        return index;
    }

    /** Like {@link #takeStepAfterCalls}. */
    int takeStepAfterSleep(long millis) {
        segment = takeStepIndex(getSleeps(millis));
        return segment;
    }

    /** Like {@link #takeStepAfterCalls}. The original's step has the response. */
    int takeStepAfterExternalCall(ExternalRequest request) {
        for (int index = 0; index < unusedExternalCalls.size(); index++) {
            ExternalCall sent = unusedExternalCalls.get(index);
            if (sent.segment == segment && sent.request.isSame(request)) {
                return unusedExternalCalls.remove(index).nextIndex;
            }
        }
        return StepShift.NO_ORIGINAL;
    }

    /** Returns whether the next such send corresponds to one of the original. */
    boolean hasOriginalSend(String service, String key, String handler, long delayMillis) {
        Occurrences sends = getSends(service, key, handler, delayMillis);
        return sends.count < sends.originalIds.size();
    }

    long takeChildId(String service, String key, String handler, long delayMillis) {
        return takeId(
                getSends(service, key, handler, delayMillis),
                ordinal -> DerivedIds.deriveChildId(
                        call.request().id(), call.path(), service, key, handler, delayMillis, ordinal));
    }

    long takeEffectId(String type) {
        return takeId(
                getEmits(type),
                ordinal -> DerivedIds.deriveEffectId(call.request().id(), call.path(), type, ordinal));
    }

    private Occurrences getCalls(CallTarget target, int callSegment) {
        return getOccurrences(new Kind(Type.CALL, callSegment, target.service(), target.key(), target.handler(), 0));
    }

    /** A join of no calls also ends a step. */
    private List<Occurrences> listResumptions(List<CallTarget> targets) {
        return targets.isEmpty()
                ? List.of(getResumptions("", ""))
                : targets.stream()
                        .map(target -> getResumptions(target.service(), target.handler()))
                        .toList();
    }

    private Occurrences getResumptions(String service, String handler) {
        return getOccurrences(new Kind(Type.RESUMPTION, segment, service, "", handler, 0));
    }

    private Occurrences getSleeps(long millis) {
        return getOccurrences(new Kind(Type.SLEEP, ANY_SEGMENT, "", "", "", millis));
    }

    private Occurrences getSends(String service, String key, String handler, long delayMillis) {
        return getOccurrences(new Kind(Type.SEND, ANY_SEGMENT, service, key, handler, delayMillis));
    }

    private Occurrences getEmits(String type) {
        return getOccurrences(new Kind(Type.EMIT, ANY_SEGMENT, "", "", type, 0));
    }

    private Occurrences getOccurrences(Kind kind) {
        return occurrencesByKind.computeIfAbsent(kind, _ -> new Occurrences());
    }

    private static int takeStepIndex(Occurrences occurrences) {
        return (int) takeId(occurrences, _ -> StepShift.NO_ORIGINAL);
    }

    private static long takeId(Occurrences occurrences, IntToLongFunction deriveId) {
        int ordinal = occurrences.count++;
        return ordinal < occurrences.originalIds.size()
                ? occurrences.originalIds.getLong(ordinal)
                : deriveId.applyAsLong(ordinal);
    }
}
