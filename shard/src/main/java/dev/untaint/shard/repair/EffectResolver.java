package dev.untaint.shard.repair;

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.FeedItem.MemberEffect;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.shard.outbox.Effects;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Gives each effect of an activated repair's members its final status, and runs compensators. Every wait and retry is
 * bounded. After a crash, the new feed holds the effects that have no status record, so a compensator may run again.
 */
final class EffectResolver {
    private static final int MAX_COMPENSATOR_ATTEMPTS = 6;

    /** The service interrupts a compensator after half of this time, so only one that ignores that runs so long. */
    private static final long COMPENSATOR_TIMEOUT_MILLIS = 120_000;

    private static final long MAX_RUNNING_PAYLOAD_BYTES = 8 << 20;

    /** Appending this much costs about one unit of the {@link RepairPacer}. */
    private static final int BYTES_PER_UNIT = 256;

    /** An effect whose attempt or compensator is running. */
    private static final class Resolution {
        final MemberEffect effect;
        final boolean wasPending;
        final boolean hasEmit;
        final Consumer<EffectStatus> onResolved;
        long deadlineMillis;
        boolean compensating;
        int failureCount;

        Resolution(MemberEffect effect, boolean wasPending, boolean hasEmit, Consumer<EffectStatus> onResolved) {
            this.effect = effect;
            this.hasEmit = hasEmit;
            this.wasPending = wasPending;
            this.onResolved = onResolved;
        }
    }

    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private final int epoch;
    private final StagedEffects unstarted;
    private final RepairPacer pacer;
    private final Map<Long, Resolution> running = new LinkedHashMap<>();

    /** The record of every execution that was known at staging is at or before this position. */
    private final long startPosition;

    private long runningPayloadBytes;
    private boolean scheduled;

    EffectResolver(RepairFollower repair, int epoch, StagedEffects effects, RepairPacer pacer) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;
        this.epoch = epoch;
        this.unstarted = effects;
        this.pacer = pacer;
        startPosition = session.stream.getLastPosition();
    }

    boolean isDone() {
        return !unstarted.hasIrreversible() && !unstarted.hasUndecided() && running.isEmpty() && !isBlocked();
    }

    /** Returns whether {@code effectId}, which is in the outbox, awaits its status. */
    boolean isUnresolved(long effectId) {
        return unstarted.wasPending(effectId);
    }

    void onTick(long nowMillis) {
        for (Resolution resolution : List.copyOf(running.values())) {
            if (nowMillis >= resolution.deadlineMillis && resolution.compensating) {
                onCompensatorFailed(resolution);
            } else if (nowMillis >= resolution.deadlineMillis) {
                resolve(resolution, EffectStatus.UNKNOWN);
            }
        }
    }

    /** Works until the pacer or the running compensators make it wait. */
    void resume() {
        if (!session.isDispatching(context.getMonotonicMillis())) {
            return;
        }
        while (unstarted.hasUndecided() && hasCapacity() && pacer.hasCapacity()) {
            MemberEffect effect = unstarted.takeUndecided();
            startResolution(
                    effect, unstarted.wasPending(effect.effectId()), false, status -> recordStatus(effect, status));
        }
        while (unstarted.hasIrreversible() && pacer.hasCapacity()) {
            byte[] batch = unstarted.takeIrreversibleBatch();
            session.stream.append(new StreamRecord.IrreversibleEffects(epoch, batch));
            repair.addProgress();
            pacer.charge(1 + batch.length / BYTES_PER_UNIT);
        }
    }

    /** Returns whether the repair waits for a version of the service that has an effect's type. */
    boolean isBlocked() {
        return !unstarted.getError().isEmpty();
    }

    boolean hasCapacity() {
        return running.size() < Effects.MAX_CONCURRENT_ATTEMPTS && runningPayloadBytes < MAX_RUNNING_PAYLOAD_BYTES;
    }

    /**
     * Determines the status of an effect that is attempted no more.
     *
     * @param wasPending false only if it was known as executed before the activation
     * @param hasEmit it is changed, so it is not compensated
     * @param onResolved must get the status recorded
     */
    void startResolution(MemberEffect effect, boolean wasPending, boolean hasEmit, Consumer<EffectStatus> onResolved) {
        Resolution resolution = new Resolution(effect, wasPending, hasEmit, onResolved);
        running.put(effect.effectId(), resolution);
        runningPayloadBytes += effect.payload().length;
        pacer.charge(2);
        examine(resolution);
    }

    /** Resumes all of the repair's work, after the events that are queued. */
    void scheduleResume() {
        if (!scheduled) {
            scheduled = true;
            session.schedule(0, () -> {
                scheduled = false;
                pacer.resumeWork();
            });
        }
    }

    private void examine(Resolution resolution) {
        MemberEffect effect = resolution.effect;
        if (!running.containsKey(effect.effectId())) {
            return;
        }
        switch (repair.effects.getState(effect.effectId())) {
            case NOT_ATTEMPTED -> resolve(resolution, EffectStatus.CANCELLED);
            case ATTEMPTED -> resolve(resolution, EffectStatus.UNKNOWN);
            case ATTEMPTING -> {
                resolution.deadlineMillis = context.getMonotonicMillis() + context.options.timeoutMillis();
                repair.effects.awaitAttempt(effect.effectId(), succeeded -> onAttemptEnded(resolution, succeeded));
            }
            case EXECUTED -> {
                if (resolution.hasEmit) {
                    resolve(resolution, EffectStatus.IRREVERSIBLE);
                } else if (!context.code.hasEffectType(effect.type())) {
                    running.remove(effect.effectId());
                    unstarted.blockOnType(effect.type());
                } else if (context.code.hasCompensator(effect.type())) {
                    // If the execution's record were lost, a restart would report a compensated effect as unknown.
                    resolution.deadlineMillis = Long.MAX_VALUE;
                    long position = resolution.wasPending ? repair.effects.getLastExecutionPosition() : startPosition;
                    session.stream.awaitDurable(position, () -> runCompensator(resolution));
                } else {
                    resolve(resolution, EffectStatus.IRREVERSIBLE);
                }
            }
        }
    }

    private void onAttemptEnded(Resolution resolution, boolean succeeded) {
        if (running.containsKey(resolution.effect.effectId())) {
            examine(resolution);
        } else if (succeeded) {
            repair.pairingRequests.addLateSuccess(resolution.effect.key(), resolution.effect.effectId());
        }
    }

    private void runCompensator(Resolution resolution) {
        MemberEffect effect = resolution.effect;
        if (!running.containsKey(effect.effectId())) {
            return;
        } else if (!session.stream.hasLease(context.getMonotonicMillis()) || repair.effects.isHeldAfterRestore()) {
            // After a pause, another owner may have resolved the effect, and a person may have reversed it.
            session.schedule(Leases.HEARTBEAT_MILLIS, () -> runCompensator(resolution));
            return;
        }
        resolution.deadlineMillis = context.getMonotonicMillis() + COMPENSATOR_TIMEOUT_MILLIS;
        resolution.compensating = true;
        int earlierFailureCount = resolution.failureCount;
        context.code.compensateEffect(effect.effectId(), effect.type(), effect.payload(), session.guard(succeeded -> {
            if (succeeded) {
                resolve(resolution, EffectStatus.COMPENSATED);
            } else if (resolution.failureCount == earlierFailureCount) {
                onCompensatorFailed(resolution);
            }
        }));
    }

    /** A call that has timed out counts as failed, but may still succeed while it is repeated. */
    private void onCompensatorFailed(Resolution resolution) {
        resolution.deadlineMillis = Long.MAX_VALUE;
        if (++resolution.failureCount >= MAX_COMPENSATOR_ATTEMPTS) {
            resolve(resolution, EffectStatus.COMPENSATION_FAILED);
        } else {
            session.schedule(Effects.getBackoffMillis(resolution.failureCount), () -> runCompensator(resolution));
        }
    }

    private void resolve(Resolution resolution, EffectStatus status) {
        MemberEffect effect = resolution.effect;
        if (running.remove(effect.effectId()) != null) {
            runningPayloadBytes -= effect.payload().length;
            resolution.onResolved.accept(status);
            repair.addProgress();
            scheduleResume();
        }
    }

    private void recordStatus(MemberEffect effect, EffectStatus status) {
        long position = session.stream.append(effect.resolve(epoch, status));
        if (status.endsPendingEffect()) {
            repair.effects.remove(effect.effectId(), position);
        }
        // A later repair may pair another request's emit with it. One append cannot hold the largest payload twice.
        if (!status.isReversed() && effect.payload().length <= MAX_RUNNING_PAYLOAD_BYTES) {
            var pairing = new EffectPairing(
                    effect.key(),
                    new EffectPairing.Source(epoch, context.getDueClockMillis(), false),
                    effect.getKind(),
                    effect.createEffect(status == EffectStatus.UNKNOWN),
                    null,
                    status,
                    false,
                    null);
            repair.pairings.appendAttached(new StreamRecord.EffectsPaired(epoch, List.of(pairing)));
        }
    }
}
