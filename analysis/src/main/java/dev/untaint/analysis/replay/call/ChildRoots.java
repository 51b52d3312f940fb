package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.message.ChildStatus;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.message.SendBinding;
import dev.untaint.analysis.replay.read.ReplayRefusedException;
import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.replay.ChildBinding;
import dev.untaint.model.replay.Removal;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The child's side of a send: decides from its binding whether the child request runs, waits, or is held. */
final class ChildRoots {
    /** A child without a delay has the timestamp of its send, and adds about four elements to the tie path. */
    private static final int MAX_TIE_PATH_LENGTH = 4_096;

    private final CallScope scope;

    ChildRoots(CallScope scope) {
        this.scope = scope;
    }

    /** Announces the status of the child request whose root is {@code data}, and tells its sender if it is held. */
    void updateRoot(CallData data) {
        addIfMarkedByRange(data);
        long id = data.call.requestId;
        SendBinding received = data.links.sendBinding;
        EngineMessage.Sent announced = data.links.announced;
        if (received == null && announced == null && !scope.requests.isCandidate(id) && !isSleeping(data)) {
            return;
        }
        ChildBinding binding = data.findChildBinding();
        ChildStatus status = decideStatus(data, binding);
        // A request that only this run has sent needs no entry in the closure.
        boolean existed = !Ids.isDerived(id) || data.revision != null;
        var sent = new EngineMessage.Sent(
                id,
                data.origin.request().parentId(),
                status,
                existed && (status != ChildStatus.DUE || data.findBaseExecution() == null));
        if (!sent.equals(announced) && (announced != null || status != ChildStatus.SENT || data.wasRemoved)) {
            scope.outbox.add(sent);
        }
        data.links.announced = sent;
        if (binding != null && status == ChildStatus.HELD && !isSleeping(data)) {
            scope.heldRoots.put(data.call, binding.getDueOrder().timestamp());
        } else {
            scope.heldRoots.remove(data.call);
        }
        if (binding != null && isSleeping(data)) {
            scope.sleepingRoots.put(
                    data.call,
                    new CallScope.Sleep(binding.getDueOrder().timestamp(), scope.requests.getWakeTimestamp(id)));
        }
        if (binding != null && status == ChildStatus.DUE && sent.existed()) {
            scope.provisionalRoots.merge(data.call, binding.getDueOrder().timestamp(), Math::min);
        } else if (received == null || !data.original.records.isEmpty()) {
            Long dueTimestamp = scope.provisionalRoots.remove(data.call);
            scope.refutedTimestamp =
                    Math.min(scope.refutedTimestamp, Objects.requireNonNullElse(dueTimestamp, Long.MAX_VALUE));
        }
        if (received != null) {
            markHeldChild(data);
            reportToSender(data, received, status == ChildStatus.HELD && !scope.requests.isExcluded(id));
        }
    }

    /** A selector compares the time of the send in this pass, and also that before this repair. */
    private void addIfMarkedByRange(CallData data) {
        RequestInfo request = data.origin.request();
        if (request.hasTime()
                && request.rerun() == null
                && scope.context.job.trace().selector().marksChildByRange(request)) {
            return; // The search counts it at its recorded send, also if it has not started.
        }
        ChildBinding binding = data.findChildBinding();
        if (data.isSelectedBy(scope.context::marksChildByRange)
                || (binding != null && scope.context.marksChildByRange(binding.toSelectable(request)))) {
            scope.markedChildren.addChild(request, data.fields.name.service(), data.origin.handler());
        }
    }

    private ChildStatus decideStatus(CallData data, @Nullable ChildBinding binding) {
        if (binding != null && binding.input() == null) {
            return ChildStatus.UNSENT;
        } else if (matchesSend(data, scope.context::isRetained)) {
            return ChildStatus.RETAINED;
        } else if (matchesSend(data, scope.context.job.trace()::marks)) {
            return ChildStatus.MARKED;
        } else if (binding == null || hasStarted(data) || isWaiting(data)) {
            return ChildStatus.SENT;
        } else if (!scope.context.replays) {
            return data.wasRemoved
                    ? ChildStatus.UNSENT
                    : data.findBaseExecution() == null ? ChildStatus.SENT : ChildStatus.DUE;
        } else if (binding.getDueOrder().tiePath().length > MAX_TIE_PATH_LENGTH) {
            throw new ReplayRefusedException("handler " + data.origin.handler() + " of service "
                    + data.fields.name.service() + " would run in a chain of about " + MAX_TIE_PATH_LENGTH / 4
                    + " or more new child requests without a delay; use the mode `remove`");
        }
        boolean isHeld = binding.getDueOrder().timestamp() >= scope.context.cutTimestamp
                || isSleeping(data)
                || (data.findBaseExecution() == null && scope.context.mayHaveBeenHeld(binding));
        return isHeld ? ChildStatus.HELD : ChildStatus.DUE;
    }

    /** Returns whether {@code selector} matches a child with a derived id, at the time of its send in this pass. */
    private boolean matchesSend(CallData data, Predicate<RequestInfo> selector) {
        SendBinding received = data.links.sendBinding;
        RequestInfo request = data.origin.request();
        return scope.context.replays
                && received != null
                && Ids.isDerived(request.id())
                && (selector.test(request) || selector.test(received.binding().toSelectable(request)));
    }

    private boolean isSleeping(CallData root) {
        long wakeTimestamp = scope.requests.getWakeTimestamp(root.call.requestId);
        return wakeTimestamp != 0 && wakeTimestamp >= scope.context.cutTimestamp;
    }

    private boolean hasStarted(CallData data) {
        return !data.original.records.isEmpty()
                || (!Ids.isDerived(data.call.requestId)
                        && !scope.fields
                                .records
                                .getIndex(data.call.requestId)
                                .offsetsByPath()
                                .isEmpty());
    }

    /** Returns whether a child that has not started stays pending or held, because its input is the same. */
    private static boolean isWaiting(CallData data) {
        SendBinding received = data.links.sendBinding;
        return !data.wasRemoved
                && data.findBaseExecution() == null
                && (data.revision != null || !Ids.isDerived(data.call.requestId))
                && (received == null || !received.inputChanged());
    }

    /** Only the binding of its sender shows that an operator has not released a held child. */
    private void markHeldChild(CallData data) {
        if (data.wasHeld() && data.isMarked(scope.context)) {
            scope.outbox.add(new EngineMessage.Join(data.call.requestId, Removal.MARKED));
        }
    }

    private void reportToSender(CallData data, SendBinding received, boolean isHeld) {
        long hash = isHeld ? 1 : 0;
        if (hash != data.links.reportHash) {
            data.links.reportHash = hash;
            scope.outbox.add(new EngineMessage.ChildReport(
                    received.binding().sender(), received.childId(), data.call.requestId, isHeld));
        }
    }

    /** Returns whether the root of a child request without a record has steps in the corrected history. */
    static boolean isDue(CallData data) {
        EngineMessage.Sent sent = data.links.announced;
        return sent == null ? data.findBaseExecution() != null : sent.status() == ChildStatus.DUE;
    }

    /** Returns whether {@code binding} differs from that of the last repair. */
    static boolean hasChangedBinding(CallData data, @Nullable ChildBinding binding) {
        ChildBinding base = data.revision == null ? null : data.revision.binding();
        return binding != null
                && (base == null
                        || !Arrays.equals(base.input(), binding.input())
                        || !base.getDueOrder().equals(binding.getDueOrder()));
    }
}
