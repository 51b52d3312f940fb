package dev.untaint.core.shard;

import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.FeedItem.MemberEffect;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives each effect of an activated repair's members its final status, and runs compensators. Every wait and retry is
 * bounded. After a crash, the new feed holds the effects that have no status record, so a compensator may run again.
 */
final class EffectResolver {
    private static final int BATCH_EFFECTS = 512;
    private static final int MAX_COMPENSATOR_ATTEMPTS = 6;
    private static final long MAX_LOG_BACKLOG_BYTES = 1 << 20;

    /** An effect whose attempt or compensator is running. */
    private static final class Resolution {
        final MemberEffect effect;
        long deadlineMillis;
        EffectStatus statusAtDeadline = EffectStatus.UNKNOWN;
        int failureCount;

        Resolution(MemberEffect effect) {
            this.effect = effect;
        }
    }

    private final Session session;
    private final ShardContext context;
    private final int epoch;
    private final Long2ObjectLinkedOpenHashMap<MemberEffect> unstarted;
    private final Map<Long, Resolution> running = new LinkedHashMap<>();
    private final Runnable onProgress;
    private boolean scheduled;

    EffectResolver(Session session, ShardContext context, int epoch, StagedFeed feed, Runnable onProgress) {
        this.session = session;
        this.context = context;
        this.epoch = epoch;
        this.unstarted = feed.getEffects();
        this.onProgress = onProgress;
    }

    boolean isDone() {
        return unstarted.isEmpty() && running.isEmpty();
    }

    boolean isUnresolved(long effectId) {
        return unstarted.containsKey(effectId) || running.containsKey(effectId);
    }

    void onTick(long nowMillis) {
        for (Resolution resolution : List.copyOf(running.values())) {
            if (nowMillis >= resolution.deadlineMillis) {
                resolve(resolution, resolution.statusAtDeadline);
            }
        }
        scheduleBatch();
    }

    void scheduleBatch() {
        if (!scheduled) {
            scheduled = true;
            session.schedule(0, this::runBatch);
        }
    }

    private void runBatch() {
        for (int count = 0; count < BATCH_EFFECTS && canStart(); count++) {
            Resolution resolution = new Resolution(unstarted.removeFirst());
            running.put(resolution.effect.effectId(), resolution);
            examine(resolution);
        }
        scheduled = false;
        onProgress.run();
        if (canStart()) {
            scheduleBatch();
        }
    }

    private boolean canStart() {
        return !unstarted.isEmpty()
                && running.size() < Effects.MAX_CONCURRENT_ATTEMPTS
                && session.stream.getBacklogBytes() < MAX_LOG_BACKLOG_BYTES
                && session.isDispatching(context.getMonotonicMillis());
    }

    private void examine(Resolution resolution) {
        MemberEffect effect = resolution.effect;
        if (!running.containsKey(effect.effectId())) {
            return;
        }
        switch (session.effects.getState(effect.effectId())) {
            case NOT_ATTEMPTED -> resolve(resolution, EffectStatus.CANCELLED);
            case ATTEMPTED -> resolve(resolution, EffectStatus.UNKNOWN);
            case ATTEMPTING -> {
                resolution.deadlineMillis = context.getMonotonicMillis() + context.options.timeoutMillis();
                session.effects.awaitAttempt(effect.effectId(), () -> examine(resolution));
            }
            case EXECUTED -> {
                if (context.code.hasCompensator(effect.type())) {
                    // If the execution's record were lost, a restart would report a compensated effect as unknown.
                    resolution.deadlineMillis = Call.NO_DEADLINE;
                    session.stream.awaitDurable(
                            session.effects.getLastExecutionPosition(), () -> runCompensator(resolution));
                } else {
                    resolve(resolution, EffectStatus.IRREVERSIBLE);
                }
            }
        }
    }

    private void runCompensator(Resolution resolution) {
        MemberEffect effect = resolution.effect;
        resolution.deadlineMillis = context.getMonotonicMillis() + 3 * context.options.timeoutMillis();
        resolution.statusAtDeadline = EffectStatus.COMPENSATION_FAILED;
        context.code.compensateEffect(effect.effectId(), effect.type(), effect.payload(), session.guard(succeeded -> {
            if (succeeded || ++resolution.failureCount >= MAX_COMPENSATOR_ATTEMPTS) {
                resolve(resolution, succeeded ? EffectStatus.COMPENSATED : EffectStatus.COMPENSATION_FAILED);
            } else if (running.containsKey(effect.effectId())) {
                resolution.deadlineMillis = Call.NO_DEADLINE;
                session.schedule(Effects.getBackoffMillis(resolution.failureCount), () -> runCompensator(resolution));
            }
        }));
    }

    private void resolve(Resolution resolution, EffectStatus status) {
        MemberEffect effect = resolution.effect;
        if (running.remove(effect.effectId()) != null) {
            session.effects.remove(effect.effectId());
            session.stream.append(new StreamRecord.EffectResolved(
                    epoch, effect.effectId(), effect.requestId(), effect.type(), effect.payload(), status));
            session.repair.addProgress();
            scheduleBatch();
        }
    }
}
