package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.Policy;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.outbox.EffectHolds;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import org.jspecify.annotations.Nullable;

/**
 * Follows the {@link Policy} of the group's directives. It is only in memory: after a crash the shard serves nothing
 * until it has a directive again.
 */
public final class PolicyFollower {

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final EffectHolds effectHolds;
    private int verdictEpoch;
    private boolean heldCountKnown;
    private boolean childCountKnown;
    private Policy policy = Policy.EMPTY;
    private StreamMessage.@Nullable PolicyStatus reportedStatus;

    PolicyFollower(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
        effectHolds = parts.effects.holds;
    }

    public Policy getPolicy() {
        return policy;
    }

    /** Returns whether {@code call} is a client's command that has not started, and whose principal is contained. */
    boolean refusesCall(Call call) {
        return call.stepCount == 0
                && call.isRoot()
                && call.childDueMillis == 0
                && !call.query
                && (call.attempt == null || call.attempt.abortTargetId == Ids.NONE)
                && policy.findContainment(call.request.principal()) != null;
    }

    public void onPolicy(Policy next) {
        if (next.version() > policy.version()) {
            policy = next;
            if (!next.forks().isEmpty()) {
                context.ids.setFork(next.forks().size(), next.forks().getLast().getOriginalIdLimitMillis());
            }
            discardVerdicts();
        }
    }

    private void discardVerdicts() {
        verdictEpoch = parts.repair.getEpoch();
        effectHolds.releaseAll();
        parts.effects.startAttempts();
        heldCountKnown = isCheckingEffects(context.getMonotonicMillis());
    }

    private boolean isCheckingEffects(long nowMillis) {
        return session.isDispatching(nowMillis) && !parts.repair.isHoldingCommands();
    }

    public void onMessage(StreamMessage.PolicyReply message) {
        switch (message) {
            case StreamMessage.HoldVerdict verdict -> effectHolds.onVerdict(verdict);
            case StreamMessage.ListRunning query -> sendRunningRequests(query);
        }
    }

    private void sendRunningRequests(StreamMessage.ListRunning query) {
        long[] requestIds = parts.runner.getCalls().stream()
                .filter(call -> !call.query)
                .mapToLong(call -> call.request.id())
                .distinct()
                .toArray();
        var response =
                new StreamMessage.RunningRequests(query.clearance(), session.stream.getWriterEpoch(), requestIds);
        // An aborted call does not wait for its records.
        session.stream.awaitDurable(session.stream.getLastPosition(), () -> context.group.send(response));
    }

    public void onTick(long nowMillis) {
        if (session.isDispatching(nowMillis)) {
            childCountKnown = parts.outbox.hasRestoredWaitingCounts();
        }
        if (policy.version() > 0) {
            if (verdictEpoch != parts.repair.getEpoch()) {
                discardVerdicts(); // The repair may have excluded a request, or undone what tainted one.
            }
            if (isCheckingEffects(nowMillis)) {
                heldCountKnown = true;
                effectHolds.onTick(nowMillis);
            }
        }
        if (reportedStatus != null && !createStatus().equals(reportedStatus)) {
            parts.repair.scheduleStatus();
        }
    }

    /** Returns the status for a message that is about to be sent. */
    public StreamMessage.PolicyStatus reportStatus() {
        reportedStatus = createStatus();
        return reportedStatus;
    }

    private StreamMessage.PolicyStatus createStatus() {
        return new StreamMessage.PolicyStatus(
                policy.version(),
                heldCountKnown
                                && effectHolds.isCountComplete()
                                && (childCountKnown || policy.containments().isEmpty())
                        ? new StreamMessage.HeldCounts(
                                effectHolds.getHeldCount()
                                        + (policy.containments().isEmpty()
                                                ? 0
                                                : parts.deferredEffects.countOverdueEmits()),
                                parts.outbox.getWaitingCount(CallMessage.WaitCause.CONTAINED))
                        : null);
    }
}
