package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.message.CallOrigin;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.message.SendBinding;
import dev.untaint.analysis.replay.read.NewChildIndex;
import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.analysis.replay.state.CallLinks;
import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.Rerun;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.replay.CallAddress;
import dev.untaint.model.replay.ChildBinding;
import dev.untaint.model.replay.DerivedIds;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.StepOrder;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The sender's side of a child request: tells each child whether it is sent, with which input, and when it is due. The
 * root of an aborted child is the sender of the new child that replaces it. {@link ChildRoots} is the other side.
 */
final class Children {
    private final CallScope scope;

    /** A send, and its position in its call. */
    private record PlacedSend(Op.Send send, StepOrder order, int stepIndex, int opIndex) {}

    Children(CallScope scope) {
        this.scope = scope;
    }

    private static Map<Long, PlacedSend> listPlacedSends(CallData data) {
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
        if (data.links.children.isEmpty() && !data.isChildRoot() && !data.hasOp(earlierSteps, Op.Send.class)) {
            return;
        }
        Map<Long, PlacedSend> earlier =
                listSends(earlierSteps.size(), index -> earlierSteps.get(index).ops(), data::getBaseOrder);
        Map<Long, PlacedSend> current = listPlacedSends(data);
        for (Map<Long, PlacedSend> sends : List.of(earlier, current)) {
            sends.forEach((id, placed) -> {
                if (!data.links.children.containsKey(id) && needsBinding(data, id, earlier.get(id), current.get(id))) {
                    linkChild(data, id, placed.send.service(), placed.send.key(), placed.send.handler());
                }
            });
        }
        long replacementId = data.isChildRoot() ? DerivedIds.deriveReplacementId(data.call.requestId) : Ids.NONE;
        if (replacementId != Ids.NONE && scope.requests.isAborted(data.call.requestId)) {
            linkChild(data, replacementId, data.fields.name.service(), data.fields.name.key(), data.origin.handler());
        }
        data.links.children.replaceAll((id, link) -> {
            if (id == replacementId) {
                return bindReplacement(data, link);
            }
            PlacedSend before = data.wasRemoved ? null : earlier.get(id);
            return bindChild(data, link, before == null ? null : before.send.input(), bindSend(data, current.get(id)));
        });
    }

    private static void linkChild(CallData data, long childId, String service, String key, String handler) {
        data.links.children.putIfAbsent(
                childId, new CallLinks.Child(childId, Ids.NONE, service, key, handler, 0, false));
    }

    private boolean needsBinding(CallData data, long childId, @Nullable PlacedSend before, @Nullable PlacedSend after) {
        return before == null
                || after == null
                || data.wasRemoved
                || !before.order.equals(after.order)
                || !Arrays.equals(before.send.input(), after.send.input())
                || (data.active && data.revision != null)
                || scope.requests.needsSender(data.call.key.resolveChildId(childId));
    }

    private ChildBinding bindSend(CallData data, @Nullable PlacedSend placed) {
        if (placed == null) {
            return ChildBinding.createUnsent(data.call.getAddress());
        }
        StepOrder start = ChildOrders.computeStart(placed.order, data.position, placed.stepIndex, placed.opIndex);
        long delayMillis = placed.send.delayMillis();
        return new ChildBinding(
                data.call.getAddress(),
                placed.send.input(),
                start,
                delayMillis == 0 ? null : ChildOrders.computeDue(scope.context, start, delayMillis));
    }

    private CallLinks.Child bindReplacement(CallData data, CallLinks.Child link) {
        boolean wasAborted = scope.context.earlier.findCause(data.call.requestId) == MemberBatch.ABORTED;
        ChildBinding before = wasAborted && data.revision != null ? data.revision.binding() : null;
        ChildBinding sent = findAbortedSend(data);
        boolean isMarked = data.isMarked(scope.context) || data.isRetained(scope.context);
        return bindChild(
                data,
                link,
                before == null ? null : before.input(),
                sent != null && !isMarked
                        ? new ChildBinding(data.call.getAddress(), sent.input(), sent.start(), sent.due())
                        : ChildBinding.createUnsent(data.call.getAddress()));
    }

    /**
     * Returns the send of {@code data}, or null unless that is the root of an aborted child request. A send that is
     * past the retention takes the order of the child's first step, which the history covers.
     */
    @Nullable ChildBinding findAbortedSend(CallData data) {
        if (!data.isChildRoot() || !scope.requests.isAborted(data.call.requestId)) {
            return null;
        }
        ChildBinding binding = data.findChildBinding();
        if (data.original.records.isEmpty()
                || (binding == null
                        && (scope.requests.isRemoved(data.origin.request().parentId())
                                || LostCallees.mayHaveForgedInput(scope, data)))) {
            return binding;
        }
        StepOrder start = ChildOrders.computeStart(data.original.records.getFirst().order, new long[0], 0, 0);
        if (binding == null) {
            return new ChildBinding(data.call.getAddress(), data.original.findInput(), start, null);
        }
        return binding.input() != null && binding.getDueOrder().isBefore(start) && isPastRetention(data, binding)
                ? new ChildBinding(data.call.getAddress(), binding.input(), start, null)
                : binding;
    }

    /** The repair that first runs the replacement decides this, so that no later one moves it. */
    private boolean isPastRetention(CallData data, ChildBinding send) {
        NewChildIndex.Entry replacement =
                scope.context.newChildren.findEntry(DerivedIds.deriveReplacementId(data.call.requestId));
        ChildBinding stored = data.revision == null ? null : data.revision.binding();
        if (replacement != null && replacement.hasRun() && stored != null) {
            return stored.sender().equals(data.call.getAddress());
        }
        TraceJob job = scope.context.job.trace();
        return Timestamps.getTimeMillis(send.start().timestamp())
                < Math.max(job.retainedFromMillis(), job.coveredFromMillis());
    }

    /** {@code baseInput} is the child's input before this repair, or null if it was not sent. */
    private CallLinks.Child bindChild(
            CallData data, CallLinks.Child link, byte @Nullable [] baseInput, ChildBinding binding) {
        long requestId = data.call.key.resolveChildId(link.childId());
        long lastTimestamp = isReplacement(data, link)
                ? StepSchedule.getLastReplacementTimestamp(scope.context, link.childId())
                : StepSchedule.NO_LAST_TIMESTAMP;
        long hash = CallScope.hashMessage(
                requestId + HashCommon.murmurHash3(lastTimestamp), binding.getDueOrder(), binding.input());
        if (hash == link.bindHash()) {
            return link;
        }
        boolean isReleased = link.requestId() != Ids.NONE && link.requestId() != requestId;
        if (isReleased) {
            sendBinding(data, link, link.requestId(), null);
        }
        retractFormerIds(data, link);
        sendBinding(
                data,
                link,
                requestId,
                new SendBinding(
                        binding,
                        link.childId(),
                        baseInput == null || !Arrays.equals(baseInput, binding.input()),
                        lastTimestamp));
        return new CallLinks.Child(
                link.childId(),
                requestId,
                link.service(),
                link.key(),
                link.handler(),
                hash,
                link.held() && !isReleased);
    }

    /** A repair may have removed a held child that was released before its commit. A revert must not run both. */
    private void retractFormerIds(CallData data, CallLinks.Child link) {
        long id = link.childId();
        for (Long releasedId; (releasedId = data.call.key.findReleasedId(id)) != null; id = releasedId) {
            if (scope.requests.isCandidate(id)) {
                var unsent = ChildBinding.createUnsent(data.call.getAddress());
                sendBinding(data, link, id, new SendBinding(unsent, link.childId(), true, 0));
            }
        }
    }

    private void sendBinding(CallData data, CallLinks.Child link, long requestId, @Nullable SendBinding binding) {
        RequestInfo sender = getSender(data, link);
        Rerun release = requestId == link.childId()
                ? null
                : Rerun.createRedelivery(
                        scope.context.job.trace().epoch(),
                        link.childId(),
                        link.childId(),
                        requestId,
                        binding == null ? 0 : binding.binding().getSendMillis());
        scope.outbox.add(new EngineMessage.BindChild(
                new CallAddress(link.service(), link.key(), requestId, ""),
                new CallOrigin(
                        new RequestInfo(requestId, sender.id(), sender.principal(), sender.traceId(), release),
                        link.handler(),
                        data.origin.keyedRun(),
                        data.revision != null ? 0 : data.origin.firstEpoch()),
                binding));
    }

    private static boolean isReplacement(CallData data, CallLinks.Child link) {
        return link.childId() == DerivedIds.deriveReplacementId(data.call.requestId);
    }

    /** A replacement has the sender of the aborted child. */
    private static RequestInfo getSender(CallData data, CallLinks.Child link) {
        RequestInfo request = data.origin.request();
        return isReplacement(data, link)
                ? new RequestInfo(request.parentId(), Ids.NONE, request.principal(), request.traceId())
                : request;
    }

    /** Returns the children of a settled call that this repair holds. */
    List<FeedItem.Delivery> listDeliveries(CallData data) {
        if (data.links.children.isEmpty()) {
            return List.of();
        }
        List<CallLinks.Child> links = data.links.children.values().stream()
                .filter(CallLinks.Child::held)
                .toList();
        Map<Long, PlacedSend> sends = links.isEmpty() ? Map.of() : listPlacedSends(data);
        List<FeedItem.Delivery> deliveries = new ArrayList<>(links.size());
        for (CallLinks.Child link : links) {
            boolean isReplacement = isReplacement(data, link);
            ChildBinding binding = isReplacement ? findAbortedSend(data) : bindSend(data, sends.get(link.childId()));
            if (binding == null || binding.input() == null) {
                continue;
            }
            long dueMillis = binding.getDueMillis();
            long delayMillis =
                    dueMillis - Timestamps.getTimeMillis(binding.start().timestamp());
            deliveries.add(new FeedItem.Delivery(
                    data.fields.name.key(),
                    getSender(data, link),
                    new Op.Send(
                            link.requestId(), link.service(), link.key(), link.handler(), binding.input(), delayMillis),
                    link.childId(),
                    dueMillis,
                    data.origin.keyedRun()));
        }
        return deliveries;
    }
}
