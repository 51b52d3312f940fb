package dev.untaint.shard;

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.LiveLoad;
import dev.untaint.model.repair.Policy;
import dev.untaint.model.repair.WorkShare;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.outbox.OutboxHost;
import dev.untaint.shard.repair.RepairHost;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Every call from a lower package of a {@link Session} to a higher one. */
final class SessionUpcalls implements OutboxHost, RepairHost {
    private final Session session;

    SessionUpcalls(Session session) {
        this.session = session;
    }

    @Override
    public void lookUpRequest(StreamMessage.LookupItem item, VerdictListener listener) {
        session.repair.lookups.add(item, listener);
    }

    @Override
    public boolean isHoldingCommands() {
        return session.repair.isHoldingCommands();
    }

    @Override
    public boolean isMemberEffect(StoredEffect effect) {
        return session.repair.isMemberEffect(effect);
    }

    @Override
    public int getEpoch() {
        return session.repair.getEpoch();
    }

    @Override
    public Policy getPolicy() {
        return session.calls.policy.getPolicy();
    }

    @Override
    public boolean isKeyDrained(String key) {
        return session.calls.handover.isDrained(key);
    }

    @Override
    public boolean isKeyDraining(String key) {
        return session.calls.handover.isDraining(key);
    }

    @Override
    public long getIdFloorMillis() {
        return session.calls.admission.getIdFloorMillis();
    }

    @Override
    public boolean hasCommandSteps() {
        return session.calls.admission.hasCommandSteps();
    }

    @Override
    public void retryParkedCalls() {
        session.calls.admission.retryParkedCalls();
    }

    @Override
    public void extendDeadlines(Set<String> keys, long nowMillis) {
        session.calls.runner.extendDeadlines(keys, nowMillis);
    }

    @Override
    public void discardQueryAttemptsBefore(int epoch) {
        session.calls.queryBuffer.discardAttemptsBefore(epoch);
    }

    @Override
    public void addReconciliation(EffectPairing pairing) {
        session.calls.reconciliations.add(pairing);
    }

    @Override
    public void onKeyPaired(String key) {
        session.calls.reconciliations.wakeWaiters(key);
    }

    @Override
    public int getDueReconciliationCount() {
        return session.calls.reconciliations.getRepairDueCount();
    }

    @Override
    public void onActivation() {
        session.calls.holds.onActivation();
    }

    @Override
    public boolean isDeferred(long effectId) {
        return session.calls.deferredEffects.isDeferred(effectId);
    }

    @Override
    public void onEffectRemoved(long effectId) {
        session.calls.deferredEffects.onEffectRemoved(effectId);
    }

    @Override
    public void releaseListedEmit(StreamRecord.EmitsDeferred record) {
        session.calls.deferredEffects.legacyEmits.releaseEmit(record);
    }

    @Override
    public long getLongestHoldMillis() {
        return session.calls.holds.getLongestMillis();
    }

    @Override
    public boolean hasHeldCalls() {
        return session.calls.holds.hasHeldCalls();
    }

    @Override
    public boolean hasHoldBacklog() {
        return session.calls.holds.hasBacklog();
    }

    @Override
    public void onKeyDrain(StreamMessage.@Nullable KeyDrain drain) {
        session.calls.handover.onDirective(drain);
    }

    @Override
    public void onPolicy(Policy policy) {
        session.calls.policy.onPolicy(policy);
    }

    @Override
    public StreamMessage.PolicyStatus reportPolicyStatus() {
        return session.calls.policy.reportStatus();
    }

    @Override
    public LiveLoad getLoad(WorkShare share) {
        return session.ingress.loadMeter.getLoad(share);
    }

    @Override
    public long getRecoveredPageCount() {
        return session.recovery.getPageCount();
    }

    @Override
    public void onReplayDirective(StreamMessage.ReplayDirective directive) {
        session.calls.replayGate.onDirective(directive);
    }

    @Override
    public StreamMessage.ReplayStatus createReplayStatus() {
        return session.calls.replayGate.createStatus();
    }
}
