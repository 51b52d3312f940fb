package dev.untaint.shard.repair;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.message.StreamMessage.Commit;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What remains of a repair after its activation: members' effects, pending sends, and compensations.
 *
 * <p>No call can see a value that awaits its compensation, and after a crash the group derives the feed again from its
 * log. So the repair is done without a large sweep: the shard reports a settlement once all else is durable, and
 * sweeps afterwards.
 */
final class RepairWork {
    private static final Logger LOG = LoggerFactory.getLogger(RepairWork.class);

    /** A feed within both of these bounds is swept at once, which is faster than another log entry. */
    private static final long MAX_SMALL_FEED_BYTES = 32 << 10;

    private static final int SMALL_FEED_BUDGET_DIVISOR = 1_024;
    /** A large sweep waits at most this long for the settlement, which a compensator can delay. */
    private static final long MAX_SWEEP_DELAY_MILLIS = 500;

    final Compensations compensations;
    final EffectResolver resolver;
    final EffectPairer pairer;
    final ExpiredEffects expiredEffects;

    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private final long startMillis;
    private final Commit commit;
    private final int epoch;
    private final StagedFeed feed;
    private final Sweep sweep;
    private final RepairPacer pacer;
    private final boolean hasLargeSweep;
    private StreamMessage.@Nullable Settlement settlement;
    private boolean settling;
    private boolean sweeping;
    private boolean sendsChecked;
    private boolean heldChildrenChecked;
    private boolean finished;

    RepairWork(RepairFollower repair, Commit commit, long expiredBeforeMillis, StagedFeed feed) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;
        this.startMillis = context.getMonotonicMillis();
        this.commit = commit;
        epoch = commit.epoch();
        this.feed = feed;
        feed.stopPrefetch();
        StagedCompensations staged = feed.getCompensations();
        hasLargeSweep = !staged.isEmpty()
                && (staged.getSpilled() != null
                        || staged.getAllocatedBytes()
                                > Math.min(
                                        MAX_SMALL_FEED_BYTES,
                                        context.options.feedMemoryBytes() / SMALL_FEED_BUDGET_DIVISOR));
        pacer = new RepairPacer(repair, this::runWork);
        compensations = new Compensations(repair, epoch, feed);
        sweep = new Sweep(repair, feed.getCompensations(), compensations, pacer);
        resolver = new EffectResolver(repair, epoch, feed.getEffects(), pacer);
        pairer = new EffectPairer(repair, commit, feed.getEffects().emits, resolver, pacer);
        expiredEffects = new ExpiredEffects(repair, commit, expiredBeforeMillis, resolver);
    }

    /** For a repair of an earlier release, the result may be earlier. */
    long getCommitMillis() {
        return Math.max(commit.selectorEndMillis(), Timestamps.getTimeMillis(commit.cutoverTimestamp()));
    }

    void start() {
        repair.cache.addOverlay(feed.getCompensations().getEncoded());
        // Scheduled, so that the calls that the fence held go first.
        session.schedule(0, () -> {
            repair.host.discardQueryAttemptsBefore(epoch);
            pairer.start();
            repair.outbox.dropUndoneEntries(epoch, () -> {
                sendsChecked = true;
                pacer.resumeWork();
            });
            repair.heldChildren.dropUndoneChildren(epoch, feed.deliveries::containsChild, () -> {
                heldChildrenChecked = true;
                pacer.resumeWork();
            });
            pacer.resumeWork();
        });
    }

    StreamMessage.@Nullable Settlement findSettlement() {
        return settlement;
    }

    void onTick(long nowMillis) {
        sweep.onTick();
        compensations.onTick(nowMillis);
        resolver.onTick(nowMillis);
        pacer.resumeWork();
    }

    private void runWork() {
        if (!finished) {
            pairer.resume();
            if (pairer.isDone()) {
                expiredEffects.start();
            }
            resolver.resume();
            if (heldChildrenChecked) {
                feed.deliveries.applyDeliveries(repair, commit, pacer);
            }
            if (!sweeping && maySweep()) {
                sweeping = true;
                if (hasLargeSweep) {
                    pacer.startRampUp();
                }
                sweep.start();
            }
            if (sweeping) {
                sweep.resume();
            }
            if (isOnlySweepLeft() && !feed.hasCompensations()) {
                finish();
            } else if (hasLargeSweep
                    && !settling
                    && isOnlySweepLeft()
                    && compensations.getError().isEmpty()) {
                settle();
            }
        }
    }

    private boolean maySweep() {
        return !hasLargeSweep
                || repair.isHoldingCommands()
                || compensations.hasAwaitedKeys()
                || (!repair.host.hasHoldBacklog()
                        && (settlement != null
                                || context.getMonotonicMillis() - startMillis >= MAX_SWEEP_DELAY_MILLIS));
    }

    private void settle() {
        settling = true;
        session.stream.awaitDurable(session.stream.getLastPosition(), () -> {
            settlement = new StreamMessage.Settlement(epoch, repair.host.getLongestHoldMillis());
            repair.scheduleStatus();
            resolver.scheduleResume();
        });
    }

    private boolean isOnlySweepLeft() {
        return sendsChecked
                && heldChildrenChecked
                && feed.deliveries.isEmpty()
                && resolver.isDone()
                && pairer.isDone()
                && expiredEffects.isDone();
    }

    private void finish() {
        finished = true;
        feed.close();
        LOG.info(
                "Applied the repair of epoch {} in {} ms, of which {}",
                epoch,
                context.getMonotonicMillis() - startMillis,
                pacer.describeTimes());
        session.stream.append(new StreamRecord.RepairFinished(epoch, new long[0]));
        session.stream.awaitDurable(session.stream.getLastPosition(), this::removeOverlayWhenStored);
        repair.onWorkFinished();
    }

    private void removeOverlayWhenStored() {
        session.storeWriter.submit(feed.getCompensations()::getEncoded, repair.cache::removeOverlay);
    }
}
