package dev.untaint.shard.repair;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.protocol.message.StreamMessage.Commit;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What remains of a repair after its activation: compensations, members' effects, and pending sends. */
final class RepairWork {
    private static final Logger LOG = LoggerFactory.getLogger(RepairWork.class);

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
            sweep.start();
            pairer.start();
            repair.outbox.dropUndoneEntries(epoch, () -> {
                sendsChecked = true;
                finishIfDone();
            });
            repair.heldChildren.dropUndoneChildren(epoch, () -> {
                heldChildrenChecked = true;
                pacer.resumeWork();
            });
            pacer.resumeWork();
        });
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
            sweep.resume();
            finishIfDone();
        }
    }

    private void finishIfDone() {
        if (!finished
                && sendsChecked
                && heldChildrenChecked
                && !feed.hasCompensations()
                && feed.deliveries.isEmpty()
                && resolver.isDone()
                && pairer.isDone()
                && expiredEffects.isDone()
                && !repair.host.hasUnresolvedEmits()) {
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
    }

    private void removeOverlayWhenStored() {
        session.storeWriter.submit(feed.getCompensations()::getEncoded, repair.cache::removeOverlay);
    }
}
