package dev.untaint.core.shard;

import dev.untaint.core.record.StreamRecord;

/** What remains of a repair after its activation: compensations, members' effects, and pending sends. */
final class RepairWork {
    final Compensations compensations;
    final EffectResolver resolver;

    private final Session session;
    private final int epoch;
    private final StagedFeed feed;
    private boolean sendsChecked;
    private boolean finished;

    RepairWork(Session session, ShardContext context, int epoch, StagedFeed feed) {
        this.session = session;
        this.epoch = epoch;
        this.feed = feed;
        compensations = new Compensations(session, context, epoch, feed, this::finishIfDone);
        resolver = new EffectResolver(session, context, epoch, feed, this::finishIfDone);
    }

    void start() {
        // Scheduled, so that the calls that the fence held go first.
        session.schedule(0, () -> {
            compensations.continueSweep();
            resolver.scheduleBatch();
            session.outbox.dropUndoneEntries(epoch, () -> {
                sendsChecked = true;
                finishIfDone();
            });
        });
    }

    void onTick(long nowMillis) {
        compensations.onTick();
        resolver.onTick(nowMillis);
    }

    private void finishIfDone() {
        if (!finished && sendsChecked && !feed.hasCompensations() && resolver.isDone()) {
            finished = true;
            session.stream.append(new StreamRecord.RepairFinished(epoch, session.holds.takeTimedOutRequestIds()));
            session.stream.flush();
            session.repair.onWorkFinished();
        }
    }
}
