package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.message.CallBinding;
import dev.untaint.analysis.replay.message.CallOrigin;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.message.SendBinding;
import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.analysis.replay.state.CallLinks;
import dev.untaint.analysis.replay.state.CallState;
import dev.untaint.model.replay.CallAddress;
import dev.untaint.model.replay.ChildBinding;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the bindings that a failed engine has sent, and its successor has not repeated. The successor's caller or
 * sender gets its link back, and then binds or retracts the call like any other. One thread uses it at a time.
 */
final class UnconfirmedBindings {
    /** No report has this hash. */
    private static final long UNKNOWN_REPORT_HASH = -2;

    private final CallScope scope;

    /** The calls whose last report the successor may lack. */
    private final Set<CallState> unreportedCalls = new HashSet<>();

    /** The callees whose binding only their caller can replace. */
    private final Set<CallState> unconfirmedCallees = new HashSet<>();

    UnconfirmedBindings(CallScope scope) {
        this.scope = scope;
    }

    /** Must accompany each binding of a callee or a child. */
    void onBinding(CallData data) {
        if (!unreportedCalls.isEmpty() && unreportedCalls.remove(data.call)) {
            unconfirmedCallees.remove(data.call);
            data.links.reportHash = UNKNOWN_REPORT_HASH;
        }
    }

    void unbindCallee(CallData data) {
        CallBinding binding = data.links.binding;
        if (binding == null) {
            return;
        }
        unreportedCalls.add(data.call);
        if (!data.original.exists && data.revision == null) {
            data.links.binding = binding.toRetraction();
        } else if (!data.original.exists || !data.original.records.isEmpty()) {
            unconfirmedCallees.add(data.call);
            scope.outbox.add(new EngineMessage.Register(binding.caller(), data.call.getAddress()));
        } else if (!hasNoEffect(data, binding)) {
            // An original without a record needs its input, which the answer to a registration may lack.
            unconfirmedCallees.add(data.call);
            scope.outbox.add(new EngineMessage.Activate(binding.caller()));
        }
    }

    /** Returns whether a call without a record, and so without ops, is as if it had never been bound. */
    private static boolean hasNoEffect(CallData data, CallBinding binding) {
        return binding.invoked()
                && binding.input() == null
                && data.settled
                && !data.call.queued
                && !data.stopped
                && data.chosen == null
                && data.revision == null
                && data.links.obstacle == null
                && data.links.callees.isEmpty();
    }

    void unbindChild(CallData root) {
        SendBinding sent = root.links.sendBinding;
        if (sent != null) {
            unreportedCalls.add(root.call);
            scope.outbox.add(new EngineMessage.RegisterChild(
                    sent.binding().sender(), root.call.getAddress(), root.origin, sent.childId()));
        }
    }

    /** {@code sender} is null if it has neither a record nor a revision, and nothing has bound it. */
    void registerChild(@Nullable CallData sender, EngineMessage.RegisterChild registration) {
        CallAddress child = registration.child();
        CallOrigin origin = registration.origin();
        long id = registration.childId();
        if (sender == null) {
            var unsent = new SendBinding(
                    ChildBinding.createUnsent(registration.to()), id, true, StepSchedule.NO_LAST_TIMESTAMP);
            scope.outbox.add(new EngineMessage.BindChild(child, origin, unsent));
            return;
        }
        CallLinks.Child link = sender.links.children.putIfAbsent(
                id,
                new CallLinks.Child(id, child.requestId(), child.service(), child.key(), origin.handler(), 0, false));
        if (link != null && link.requestId() != child.requestId()) {
            // An operator has released the child since.
            scope.outbox.add(new EngineMessage.BindChild(child, origin, null));
        }
    }

    /** Returns whether a call of the corrected history still depends on a binding from a failed engine. */
    boolean hasUnconfirmedCallee() {
        return unconfirmedCallees.stream().anyMatch(call -> !scope.requests.isRemoved(call.requestId));
    }
}
