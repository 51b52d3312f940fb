package dev.untaint.core.shard;

import dev.untaint.core.record.StreamRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What remains of a repair after its activation: compensations, members' effects, and pending sends. */
final class RepairWork {
    private static final Logger LOG = LoggerFactory.getLogger(RepairWork.class);

    final Compensations compensations;
    final EffectResolver resolver;

    private final Session session;
    private final ShardContext context;
    private final long startMillis;
    private final int epoch;
    private final StagedFeed feed;
    private final Sweep sweep;
    private final RepairPacer pacer;
    private boolean sendsChecked;
    private boolean finished;

    RepairWork(Session session, ShardContext context, int epoch, StagedFeed feed) {
        this.session = session;
        this.context = context;
        this.startMillis = context.getMonotonicMillis();
        this.epoch = epoch;
        this.feed = feed;
        pacer = new RepairPacer(session, context, this::runWork);
        compensations = new Compensations(session, context, epoch, feed);
        sweep = new Sweep(session, context, feed.getCompensations(), compensations, pacer);
        resolver = new EffectResolver(session, context, epoch, feed.getEffects(), pacer);
    }

    void start() {
        session.cache.addOverlay(feed.getCompensations().getEncoded());
        // Scheduled, so that the calls that the fence held go first.
        session.schedule(0, () -> {
            session.queryBuffer.discardAttemptsBefore(epoch);
            sweep.start();
            session.outbox.dropUndoneEntries(epoch, () -> {
                sendsChecked = true;
                finishIfDone();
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
            resolver.resume();
            sweep.resume();
            finishIfDone();
        }
    }

    private void finishIfDone() {
        if (!finished && sendsChecked && !feed.hasCompensations() && resolver.isDone()) {
            finished = true;
            feed.close();
            LOG.info("Applied the repair of epoch {} in {} ms", epoch, context.getMonotonicMillis() - startMillis);
            session.stream.append(new StreamRecord.RepairFinished(epoch, session.holds.takeTimedOutRequestIds()));
            session.stream.awaitDurable(session.stream.getLastPosition(), this::removeOverlayWhenStored);
            session.repair.onWorkFinished();
        }
    }

    private void removeOverlayWhenStored() {
        session.storeWriter.submit(feed.getCompensations()::getEncoded, session.cache::removeOverlay);
    }
}
