package dev.untaint.core.replay.call;

import dev.untaint.core.record.CallId;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.KeyedRun;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.replay.message.CallOrigin;
import dev.untaint.core.replay.message.EngineMessage;
import dev.untaint.core.replay.message.SendBinding;
import dev.untaint.core.replay.model.CallAddress;
import dev.untaint.core.replay.model.ChildBinding;
import dev.untaint.core.replay.model.ExecutedStep;
import dev.untaint.core.replay.model.Removal;
import dev.untaint.core.replay.model.StepOrder;
import dev.untaint.core.replay.model.StopReason;
import dev.untaint.core.replay.state.CallData;
import dev.untaint.core.replay.state.CallLinks;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Exchanges bindings and reports between senders and their child requests. */
final class Children {
    /** In a tie path, this follows all steps of a request, and precedes the position of a send within it. */
    private static final long AFTER_REQUEST = 1 << 30;

    /** In a tie path, this and the index of the send end the position of a child request. */
    private static final long SEND = -1;

    /** A send, and where it is in its call. */
    record PlacedSend(Op.Send send, StepOrder order, int stepIndex, int opIndex) {}

    private final CallScope scope;

    Children(CallScope scope) {
        this.scope = scope;
    }

    static Map<Long, PlacedSend> listPlacedSends(CallData data) {
        return listSends(
                data.committedCount,
                index -> data.placed.get(index).getOps(),
                index -> data.placed.get(index).site().order());
    }

    private static Map<Long, PlacedSend> listSends(
            int stepCount, IntFunction<List<Op>> opsByStep, IntFunction<StepOrder> orders) {
        Map<Long, PlacedSend> sends = Map.of();
        for (int stepIndex = 0; stepIndex < stepCount; stepIndex++) {
            List<Op> ops = opsByStep.apply(stepIndex);
            for (int index = 0; index < ops.size(); index++) {
                if (ops.get(index) instanceof Op.Send send) {
                    sends = sends.isEmpty() ? new LinkedHashMap<>() : sends;
                    sends.put(send.childId(), new PlacedSend(send, orders.apply(stepIndex), stepIndex, index));
                }
            }
        }
        return sends;
    }

    /** Tells each child of a settled call about a change of its send. */
    void bindChildren(CallData data) {
        List<ExecutedStep> earlierSteps = data.wasRemoved ? data.original.steps : data.getBaseSteps();
        Map<Long, PlacedSend> earlier =
                listSends(earlierSteps.size(), index -> earlierSteps.get(index).ops(), data::getBaseOrder);
        Map<Long, PlacedSend> current = listPlacedSends(data);
        for (Map<Long, PlacedSend> sends : List.of(earlier, current)) {
            sends.forEach((id, placed) -> {
                if (!data.links.children.containsKey(id) && needsBinding(data, id, earlier.get(id), current.get(id))) {
                    linkChild(data, placed.send);
                }
            });
        }
        for (ExecutedStep step : listAbortedSteps(data)) {
            for (Op op : step.ops()) {
                if (op instanceof Op.Send send && data.call.key.findRequestId(send.childId()) != Ids.NONE) {
                    linkChild(data, send);
                }
            }
        }
        data.links.children.replaceAll(
                (id, link) -> bindChild(data, link, data.wasRemoved ? null : earlier.get(id), current.get(id)));
    }

    private static void linkChild(CallData data, Op.Send send) {
        data.links.children.putIfAbsent(
                send.childId(),
                new CallLinks.Child(send.childId(), send.service(), send.key(), send.handler(), 0, false, Ids.NONE));
    }

    /**
     * Returns the steps of the original and of all earlier reruns of a call with an {@code abortedRunId}, else none.
     * Any of them may have caused an effect that the new run must not repeat.
     */
    List<ExecutedStep> listAbortedSteps(CallData data) {
        if (findAbortedRunId(data) == Ids.NONE) {
            return List.of();
        }
        List<ExecutedStep> steps = new ArrayList<>(data.original.steps);
        steps.addAll(data.call.key.listRerunSteps(new CallId(data.call.requestId, data.call.path)));
        return steps;
    }

    private boolean needsBinding(CallData data, long childId, @Nullable PlacedSend before, @Nullable PlacedSend after) {
        long requestId = data.call.key.findRequestId(childId);
        return requestId != Ids.NONE
                && (before == null
                        || after == null
                        || data.wasRemoved
                        || !before.order.equals(after.order)
                        || !Arrays.equals(before.send.input(), after.send.input())
                        || (data.active && data.revision != null)
                        || scope.requests.isCandidate(requestId)
                        || isAborted(requestId));
    }

    private boolean isAborted(long requestId) {
        Removal removal = scope.requests.findRemoval(requestId);
        return removal != null && removal.cause() == MemberBatch.ABORTED;
    }

    private CallLinks.Child bindChild(
            CallData data, CallLinks.Child link, @Nullable PlacedSend before, @Nullable PlacedSend after) {
        byte[] input = after == null ? null : after.send.input();
        StepOrder start = after == null
                ? StepOrder.MIN
                : StepWalk.inherit(after.order, insertRequestEnd(data.position), after.stepIndex, SEND, after.opIndex);
        long abortedRunId = after == null ? findAbortedRunId(data) : Ids.NONE;
        long hash = CallScope.hashMessage(abortedRunId, start, input);
        if (hash == link.bindHash()) {
            return link;
        }
        long requestId = data.call.key.findRequestId(link.childId());
        scope.outbox.add(new EngineMessage.BindChild(
                new CallAddress(link.service(), link.key(), requestId, ""),
                new CallOrigin(data.origin.request().createChild(requestId), link.handler(), null, Integer.MAX_VALUE),
                new SendBinding(
                        new ChildBinding(data.call.getAddress(), input, start),
                        link.childId(),
                        before == null || !Arrays.equals(before.send.input(), input),
                        abortedRunId)));
        return new CallLinks.Child(
                link.childId(),
                link.service(),
                link.key(),
                link.handler(),
                hash,
                link.needsDelivery(),
                link.abortedRunId());
    }

    private static long[] insertRequestEnd(long[] position) {
        LongArrayList path = new LongArrayList(position);
        int sendIndex = path.lastIndexOf(SEND);
        path.add(sendIndex < 0 ? 0 : sendIndex + 2, AFTER_REQUEST);
        return path.toLongArray();
    }

    /** See {@link dev.untaint.core.repair.FeedItem.CallEmits#abortedRunId}. */
    long findAbortedRunId(CallData data) {
        EngineMessage.Sent sent = scope.requests.findSent(data.call.requestId);
        if (sent != null && !sent.sent()) {
            return sent.abortedRunId();
        } else if (data.origin.request().parentId() == Ids.NONE || !isAborted(data.call.requestId)) {
            return Ids.NONE;
        }
        KeyedRun run = data.origin.keyedRun();
        return run == null ? data.call.requestId : run.firstRequestId();
    }

    /**
     * Announces whether the corrected history has the request of a child's root, and tells the sender whether to
     * deliver it. A child that has not started keeps its pending delivery only if the repair changes nothing about it.
     */
    void updateRoot(CallData data) {
        long id = data.call.requestId;
        SendBinding received = data.links.sendBinding;
        if (received == null && !scope.requests.isCandidate(id) && !isAborted(id)) {
            return;
        }
        RequestInfo request = data.origin.request();
        if (received == null && request.getSentId() != id && data.links.announced == null) {
            scope.outbox.add(new EngineMessage.LoadRequest(request.parentId()));
        }
        ChildBinding binding = data.findChildBinding();
        boolean isBound = binding == null || binding.input() != null;
        boolean hasStarted = !data.original.records.isEmpty()
                || !scope.fields.records.getIndex(id).offsetsByPath().isEmpty();
        boolean isReplaced =
                isBound && !hasStarted && (data.wasRemoved || (received != null && received.inputChanged()));
        var sent = new EngineMessage.Sent(
                id,
                request.parentId(),
                isBound && !isReplaced,
                isReplaced,
                received == null ? Ids.NONE : received.abortedRunId());
        if (!sent.equals(data.links.announced) && (data.links.announced != null || !sent.sent() || data.wasRemoved)) {
            scope.outbox.add(sent);
        }
        data.links.announced = sent;
        if (received != null) {
            reportToSender(data, received, isBound, isReplaced);
        }
    }

    /**
     * Returns whether {@code data} is the root of an aborted child that no sender has bound. A sender whose record has
     * expired never binds it, so the child's own revision must have the delivery.
     */
    boolean needsSelfDelivery(CallData data) {
        if (!scope.context.replays
                || !data.isChildRoot()
                || data.links.sendBinding != null
                || !isAborted(data.call.requestId)) {
            return false;
        }
        RequestInfo request = data.origin.request();
        ChildBinding binding = data.findChildBinding();
        return (binding == null || binding.input() != null)
                && data.original.findInput() != null
                && !scope.requests.isRemoved(request.parentId())
                && !(data.wasRemoved && scope.context.isRetained(request));
    }

    private void reportToSender(CallData data, SendBinding received, boolean isBound, boolean isReplaced) {
        long id = data.call.requestId;
        if (isBound
                && scope.context.replays
                && scope.context.earlier.findCause(id) == MemberBatch.ABORTED
                && !isAborted(id)) {
            // Its sender was removed with it, so it has not been delivered again.
            scope.outbox.add(new EngineMessage.Join(id, new Removal(MemberBatch.ABORTED, StopReason.STILL_RUNNING, 0)));
        }
        long abortedRunId = isBound && isAborted(id) ? findAbortedRunId(data) : Ids.NONE;
        boolean needsDelivery = (abortedRunId != Ids.NONE || (isReplaced && !scope.requests.isExcluded(id)))
                && !(data.wasRemoved && scope.context.isRetained(data.origin.request()));
        long hash = needsDelivery ? abortedRunId + 1 : 0;
        if (hash != data.links.reportHash) {
            data.links.reportHash = hash;
            scope.outbox.add(new EngineMessage.ChildReport(
                    received.binding().sender(), received.childId(), needsDelivery, abortedRunId));
        }
    }
}
