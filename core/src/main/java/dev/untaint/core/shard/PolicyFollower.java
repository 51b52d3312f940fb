package dev.untaint.core.shard;

import dev.untaint.core.message.CallMessage;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Policy;
import org.jspecify.annotations.Nullable;

/**
 * Follows the {@link Policy} of the group's directives. It is only in memory: after a crash the shard serves nothing
 * until it has a directive again.
 */
final class PolicyFollower {
    final EffectHolds effectHolds;
    final Resubmitter resubmitter;
    final WriteGuards writeGuards;

    private final Session session;
    private final ShardContext context;
    private long worklistEffectCount;
    private int verdictEpoch;
    private boolean heldCountKnown;
    private Policy policy = Policy.EMPTY;
    private StreamMessage.@Nullable PolicyStatus reportedStatus;

    PolicyFollower(Session session, ShardContext context) {
        this.session = session;
        this.context = context;
        effectHolds = new EffectHolds(session, context);
        resubmitter = new Resubmitter(session, context);
        writeGuards = new WriteGuards(session, context);
    }

    Policy getPolicy() {
        return policy;
    }

    /** Returns whether {@code call} is a client's command that has not started, and whose principal is contained. */
    boolean refusesCall(Call call) {
        return call.request.id() == Ids.NONE && !call.query && policy.findContainment(call.request.principal()) != null;
    }

    void onPolicy(Policy next) {
        if (next.version() > policy.version()) {
            policy = next;
            discardVerdicts();
        }
    }

    private void discardVerdicts() {
        verdictEpoch = session.repair.getEpoch();
        effectHolds.releaseAll();
        session.effects.startAttempts();
        heldCountKnown = isCheckingEffects(context.getMonotonicMillis());
    }

    private boolean isCheckingEffects(long nowMillis) {
        return session.isDispatching(nowMillis) && !session.repair.isHoldingCommands();
    }

    /** Appends {@code record} together with its step, and returns its position. */
    long appendWithheld(StreamRecord.Withheld record) {
        long position = session.stream.appendAttached(record);
        if (record.kind().needsSignOff()) {
            session.stream.runWhenDurable(position, () -> worklistEffectCount++);
        }
        return position;
    }

    void onMessage(StreamMessage.PolicyReply message) {
        switch (message) {
            case StreamMessage.HoldVerdict verdict -> effectHolds.onVerdict(verdict);
            case StreamMessage.CandidatePage page -> resubmitter.onPage(page);
            case StreamMessage.KeyWritesResult result -> writeGuards.onResult(result);
        }
    }

    void onTick(long nowMillis) {
        writeGuards.onTick(nowMillis);

        if (policy.version() > 0) {
            if (verdictEpoch != session.repair.getEpoch()) {
                discardVerdicts(); // The repair may have excluded a request, or undone what tainted one.
            }
            if (isCheckingEffects(nowMillis)) {
                heldCountKnown = true;
                effectHolds.onTick(nowMillis);
            }
            resubmitter.onTick(nowMillis);
            if (!createStatus().equals(reportedStatus)) {
                session.repair.scheduleStatus();
            }
        }
    }

    /** Returns the status for a message that is about to be sent. */
    StreamMessage.PolicyStatus reportStatus() {
        reportedStatus = createStatus();
        return reportedStatus;
    }

    private StreamMessage.PolicyStatus createStatus() {
        return new StreamMessage.PolicyStatus(
                policy.version(),
                heldCountKnown && effectHolds.isCountComplete()
                        ? new StreamMessage.HeldCounts(
                                effectHolds.getHeldCount(),
                                session.outbox.getWaitingCount(CallMessage.WaitCause.CONTAINED))
                        : null,
                worklistEffectCount);
    }
}
