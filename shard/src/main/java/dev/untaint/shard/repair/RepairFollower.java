package dev.untaint.shard.repair;

import dev.untaint.model.id.Stamp;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.WorkShare;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.message.StreamMessage.Commit;
import dev.untaint.protocol.message.StreamMessage.Feed;
import dev.untaint.protocol.message.StreamMessage.ShardDirective;
import dev.untaint.protocol.message.StreamSummary;
import dev.untaint.shard.key.KeyCache;
import dev.untaint.shard.key.KeyState;
import dev.untaint.shard.outbox.Effects;
import dev.untaint.shard.outbox.Outbox;
import dev.untaint.shard.stream.RecoveredState;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the group's directives: stages the feed, holds the fence, activates committed repairs in order, and reports.
 *
 * <p>Only a directive lifts a fence or activates an epoch; neither a timeout nor another shard's message does. After a
 * crash the shard serves nothing until it has caught up with a directive.
 *
 * <p>Always {@code finishedEpoch <= loadedEpoch <= epoch <= finishedEpoch + 1}. The epoch is ahead of the loaded one
 * only after a restart in mid-sweep, until the new feed is complete.
 */
public final class RepairFollower {
    private static final Comparator<ShardDirective> DIRECTIVE_ORDER = Comparator.<ShardDirective>comparingInt(
                    directive -> directive.layout().changes().size())
            .thenComparing(ShardDirective::stamp);

    public final Lookups lookups;
    public final PairingRecorder pairings;
    public final PairingRequests pairingRequests;
    public final RevisionReceiver revisions;
    public final HeldChildren heldChildren;
    public final HeldChildRequests heldChildRequests;

    final SessionScope session;
    final ShardContext context;
    final RepairHost host;
    final FeedStore feedStore;
    final KeyCache cache;
    final Outbox outbox;
    final Effects effects;

    /** A field, so that the JVM does not link it during the first fence. */
    private final Runnable advanceTask = this::advance;

    private @Nullable ShardDirective directive;
    private @Nullable Stamp feedId;
    private StagedFeed feed;
    private @Nullable RepairWork work;
    private @Nullable Stamp reachedFence;
    private @Nullable Stamp reportedFence;
    private long fencePosition;

    private int epoch;
    private int loadedEpoch;
    private int finishedEpoch;
    private long changedFields;
    private long progress;

    private boolean caughtUp;
    /**
     * After an accepted loss this shard may lack repairs that are done, so not even a query may read a key. The
     * resumption fence ends when the group commits the last of them, which precedes the loading of its feed.
     */
    private boolean awaitingLostRepairs;

    private boolean workStarted;
    private boolean workExpedited;
    /** The feed may lack compensations that another shard has already made visible. */
    private boolean flagsEveryQuery;

    private long statusSequence;
    private boolean statusScheduled;

    public RepairFollower(
            SessionScope session,
            ShardContext context,
            RepairHost host,
            FeedStore feedStore,
            KeyCache cache,
            Outbox outbox,
            Effects effects) {
        this.session = session;
        this.context = context;
        this.host = host;
        this.feedStore = feedStore;
        this.cache = cache;
        this.outbox = outbox;
        this.effects = effects;
        lookups = new Lookups(this);
        pairings = new PairingRecorder(this);
        pairingRequests = new PairingRequests(this);
        revisions = new RevisionReceiver(session, context);
        heldChildren = new HeldChildren(this);
        heldChildRequests = new HeldChildRequests(this);
        feedStore.closeAllFeeds(); // Those of the previous session.
        feed = new StagedFeed(this);
    }

    public int getEpoch() {
        return epoch;
    }

    /** The group has no closure up to the result. */
    public int getExpiredEpoch() {
        return directive == null ? 0 : directive.expiredEpoch();
    }

    public int getFinishedEpoch() {
        return finishedEpoch;
    }

    /** Returns whether the shard has restarted in mid-sweep, and lacks the new feed. */
    public boolean isLoadingEpoch() {
        return epoch > loadedEpoch;
    }

    public boolean isCaughtUp() {
        return caughtUp;
    }

    public WorkShare getWorkShare() {
        return directive == null ? WorkShare.IDLE : directive.workShare();
    }

    /** Effects are held together with commands. */
    public boolean isHoldingCommands() {
        return directive != null && (directive.fence() != null || directive.epoch() > loadedEpoch);
    }

    /**
     * Returns a number that changes while a repair advances here, from its fence to the end of its sweep. In that time
     * a new owner would serve nothing until it has the whole feed again. At other times the result is empty.
     */
    public OptionalLong findFeedProgress() {
        return work != null || isHoldingCommands()
                ? OptionalLong.of(progress + feed.getChunkCount() + feed.getDiskWriteCount())
                : OptionalLong.empty();
    }

    /** Lifts the work share for the rest of the session, since a stop of the process waits for the repair. */
    public void expediteWork() {
        workExpedited = true;
    }

    /** Returns whether calls, or a stop, wait for the work of the activated repair. */
    boolean isWorkAwaited() {
        return isHoldingCommands()
                || workExpedited
                || (work != null && (work.compensations.hasAwaitedKeys() || work.pairer.hasAwaitedKeys()));
    }

    public boolean isUnderRepair(String key, List<Op> reads) {
        return flagsEveryQuery || feed.isObserved(key, reads);
    }

    public boolean isMemberEffect(StoredEffect effect) {
        return work != null
                && (work.resolver.isUnresolved(effect.emit().effectId())
                        || work.pairer.holdsEffects(effect.key())
                        || work.expiredEffects.holdsEffect(effect));
    }

    /** Returns whether the calls of {@code key} must wait, because a reconciler may become due on it. */
    public boolean awaitsPairing(String key) {
        return work != null && work.pairer.holdsCalls(key);
    }

    /** Returns whether the activated repair has committed before an accepted loss of this stream. */
    public boolean isWorkRepeatedAfterLoss() {
        return work != null && work.getCommitMillis() < context.lossMillis;
    }

    /** Returns whether the sweep of {@code commit} releases what it holds. A lost sweep may have done so already. */
    boolean releasesHeldWork(Commit commit) {
        return commit.releasesHeld() && !isWorkRepeatedAfterLoss();
    }

    public void onReconcilerEnded() {
        addProgress();
        if (work != null && workStarted) {
            work.resolver.scheduleResume();
        }
    }

    /**
     * Brings an unlocked key to the current epoch. Returns false if the caller must wait.
     *
     * @param isPartOfRepair the next lost repair waits for the call, so the call must not wait for that repair
     */
    public boolean compensate(KeyState key, boolean isPartOfRepair) {
        return (isPartOfRepair || !awaitingLostRepairs) && (work == null || work.compensations.compensate(key));
    }

    /** Returns the fields that the current repair has changed so far. */
    long addChangedFields(int count) {
        addProgress();
        changedFields += count;
        return changedFields;
    }

    void addProgress() {
        progress++;
    }

    public StreamSummary createSummary(long pendingSends, long pendingEffects) {
        return new StreamSummary(
                pendingSends,
                pendingEffects,
                epoch,
                finishedEpoch,
                changedFields,
                host.getLongestHoldMillis(),
                listHeldWork());
    }

    /** Returns the findings about what the activated repairs have left held or changed. */
    private List<Finding> listHeldWork() {
        return Stream.concat(pairings.heldEmits.listFindings().stream(), heldChildren.listFindings().stream())
                .toList();
    }

    public void restoreHeldWork(Runnable onDone) {
        heldChildren.restore(() -> pairings.heldEmits.restore(onDone));
    }

    void onPairingChanged(String key) {
        feed.findings.onKeyChanged(key);
        if (!feed.findings.isCurrent()) {
            scheduleStatus();
        }
    }

    public void restore(RecoveredState state) {
        epoch = state.epoch();
        finishedEpoch = state.finishedEpoch();
        loadedEpoch = finishedEpoch;
        changedFields = state.changedFields();
        pairings.keys.onRecovered();
        advance();
    }

    public void onDirective(ShardDirective next) {
        if (directive != null && DIRECTIVE_ORDER.compare(next, directive) <= 0) {
            return;
        }
        context.lossMillis = Math.max(context.lossMillis, next.lossMillis());
        host.onKeyDrain(next.layout().drain());
        Feed nextFeed = next.feed();
        Stamp nextFeedId = nextFeed == null || nextFeed.epoch() <= loadedEpoch ? null : nextFeed.id();
        boolean feedChanged = !Objects.equals(feedId, nextFeedId);
        Stamp fence = next.fence();
        flagsEveryQuery |=
                directive == null || (feedChanged && feedId != null) || (fence != null && fence.isEarlyFence());
        if (feedChanged) {
            feedId = nextFeedId;
            feed.close();
            feed = new StagedFeed(this);
        }
        directive = next;
        awaitingLostRepairs |= hasResumptionFence(next);
        host.onPolicy(next.policy());
        host.onReplayDirective(next.replay());
        advance();
    }

    private static boolean hasResumptionFence(ShardDirective directive) {
        Stamp fence = directive.fence();
        return fence != null && fence.isResumptionFence();
    }

    public void onChunk(StreamMessage.FeedChunk chunk) {
        if (chunk.feedId().equals(feedId)) {
            feed.addChunk(chunk.index(), chunk.items());
        }
        advance();
    }

    void onChunksStaged() {
        advance();
    }

    public void onCommandStepEnded() {
        if (isHoldingCommands() && !host.hasCommandSteps()) {
            session.execute(advanceTask);
        }
    }

    void onWorkFinished() {
        work = null;
        finishedEpoch = loadedEpoch;
        advance();
    }

    public void onTick(long nowMillis) {
        pairings.onTick(nowMillis);
        pairingRequests.onTick();
        if (work != null && workStarted) {
            work.onTick(nowMillis);
        }
        startWorkIfReleased();
    }

    /**
     * The held calls go before the work, whose end must follow the last hold for that to be reported. Calls
     * that a later epoch holds, or whose key has several slices, wait for this work, so it cannot wait for them.
     */
    public void startWorkIfReleased() {
        if (work != null && !workStarted && (isWorkAwaited() || !host.hasHeldCalls())) {
            workStarted = true;
            work.start();
        }
    }

    private void advance() {
        ShardDirective current = directive;
        if (current == null) {
            return;
        }
        boolean wasHolding = reachedFence != null || !caughtUp || current.epoch() > loadedEpoch;
        if (session.isRecovered()) {
            loadNextEpoch(current);
            caughtUp |= loadedEpoch >= current.epoch();
        }
        updateFence(current.fence());
        awaitingLostRepairs &= hasResumptionFence(current) || loadedEpoch < current.epoch();
        flagsEveryQuery &= isHoldingCommands();
        if (wasHolding && !isHoldingCommands()) {
            host.retryParkedCalls();
            effects.startAttempts();
        }
        startWorkIfReleased();
        scheduleStatus();
    }

    private void loadNextEpoch(ShardDirective current) {
        int next = loadedEpoch + 1;
        if (next > current.epoch() || work != null || host.hasCommandSteps()) {
            return;
        }
        Feed announced = current.feed();
        StagedFeed committed = new StagedFeed(this);
        if (announced != null && announced.epoch() == next) {
            if (announced.finalChunkCount() != feed.getChunkCount()) {
                return;
            }
            committed = feed;
            feed = new StagedFeed(this);
            feedId = null;
        }
        Commit commit = current.commits().stream()
                .filter(candidate -> candidate.epoch() == next)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("the directive lacks the commit of epoch " + next));
        context.ids.skipPast(commit.selectorEndMillis());
        session.clock.observeDurably(commit.cutoverTimestamp());
        if (next > epoch) {
            epoch = next;
            changedFields = 0;
            host.onActivation();
            session.stream.append(new StreamRecord.Activation(next, commit.repairId()));
        }
        loadedEpoch = next;
        work = new RepairWork(this, commit, current.expiredBeforeMillis(), committed);
        workStarted = false;
    }

    private void updateFence(@Nullable Stamp fence) {
        if (fence == null) {
            reachedFence = null;
        } else if (!fence.equals(reachedFence) && !host.hasCommandSteps()) {
            reachedFence = fence;
            feed.findings.onFenceReached();
            fencePosition = session.stream.getLastPosition();
            session.stream.flush();
        }
    }

    public void scheduleStatus() {
        if (!statusScheduled) {
            statusScheduled = true;
            session.schedule(0, this::sendStatus);
        }
    }

    /**
     * The group decides on the findings, so it learns of the last chunk or a fence only once they cover it. Earlier
     * chunks do not wait, or each window of them would cost another pairing of their whole keys.
     */
    private void updateFindings() {
        boolean isCommitted = directive != null && directive.epoch() > loadedEpoch;
        if (!isCommitted && work == null) {
            feed.updateFindings();
        }
        if (isCommitted || feed.findings.isCurrent()) {
            reportedFence = reachedFence;
            feed.reportedChunkCount = feed.getChunkCount();
        } else {
            feed.reportedChunkCount = Math.max(feed.reportedChunkCount, feed.getChunkCount() - 1);
        }
    }

    private void sendStatus() {
        statusScheduled = false;
        updateFindings();
        String error = work == null ? "" : work.compensations.getError();
        context.group.send(new StreamMessage.ShardStatus(
                session.stream.getWriterEpoch(),
                ++statusSequence,
                Objects.equals(reportedFence, reachedFence) ? reachedFence : null,
                fencePosition,
                feedId,
                feed.reportedChunkCount,
                loadedEpoch,
                progress + host.getRecoveredPageCount() + feed.getDiskWriteCount(),
                error.isEmpty() ? feed.getError() : error,
                error.isEmpty() && feed.isErrorPermanent(),
                host.reportPolicyStatus(),
                host.getLoad(getWorkShare()),
                host.createReplayStatus(),
                context.code.getPinnedFields(),
                feed.findings.listFindings(),
                work == null ? null : work.findSettlement(),
                directive == null ? Stamp.ZERO : directive.stamp()));
    }
}
