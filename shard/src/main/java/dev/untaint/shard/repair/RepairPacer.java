package dev.untaint.shard.repair;

import dev.untaint.model.repair.WorkShare;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.StreamWriter;

/**
 * Puts live calls before the work of an activated repair. That work runs in slices, between which the event loop serves
 * the network, and it pauses while the log or the store lags. Owner thread only.
 *
 * <p>A slice lasts three times as long as the pause before it did. During the ramp-up it lasts a third of that, because
 * the calls that the fence held are due then, and compiler threads take the spare cores. Once clients lose throughput,
 * slices are minimal, and a further pause after each slows the work to the coordinator's {@link WorkShare}.
 * The ramp-up and that share begin with a large sweep. Before it, the first slices are exempt.
 */
final class RepairPacer {
    private static final long RAMP_UP_MILLIS = 300;
    private static final long EXEMPT_SLICE_COUNT = 16;
    private static final int FULL_SPEED_SLICE_FACTOR = 3;
    private static final int RAMP_UP_PAUSES_PER_SLICE = 3;

    /** A delay of 0 would run the next slice before the network is polled. */
    private static final long MIN_PAUSE_MILLIS = 1;

    private static final long MIN_SLICE_MILLIS = 2;
    private static final long MAX_SLICE_MILLIS = 10;

    /** Bounds a slice if the clock stands still, as in the simulator. A unit is about one field. */
    private static final int RAMP_UP_SLICE_UNITS = 2_048;

    private static final int MAX_SLICE_UNITS = 32_768;

    /** A live command's record waits behind this much: about 14,000 small records, or 3 MiB of large values. */
    private static final long MAX_LOG_BACKLOG_BYTES = 3 << 20;

    /** Checking and indexing a record costs a log node about as much as replicating this many bytes. */
    private static final long RECORD_OVERHEAD_BYTES = 192;

    private static final long MAX_STORE_BACKLOG_BYTES = 8 << 20;

    private enum PauseCause {
        LIVE_CALLS,
        LOG,
        STORE
    }

    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private final Runnable work;
    private final long[] pausedMillis = new long[PauseCause.values().length];
    private long rampUpEndMillis = Long.MIN_VALUE;
    private long exemptSliceCount = EXEMPT_SLICE_COUNT;
    private long remainingMillis = MIN_SLICE_MILLIS;
    private long remainingUnits = RAMP_UP_SLICE_UNITS;
    private long deadlineMillis;
    private long sliceMillis = MIN_SLICE_MILLIS;
    private long pauseStartMillis;
    private boolean paused;
    private PauseCause pauseCause = PauseCause.LIVE_CALLS;
    private long workMillis;

    /** {@code work} goes on while {@link #hasCapacity} is true. */
    RepairPacer(RepairFollower repair, Runnable work) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;
        this.work = work;
    }

    void startRampUp() {
        exemptSliceCount = 0;
        rampUpEndMillis = context.getMonotonicMillis() + RAMP_UP_MILLIS;
    }

    /** Runs the work in what is left of the slice. The end of each pause does so too. */
    void resumeWork() {
        long startMillis = context.getMonotonicMillis();
        deadlineMillis = startMillis + remainingMillis;
        work.run();
        workMillis += context.getMonotonicMillis() - startMillis;
        remainingMillis = deadlineMillis - context.getMonotonicMillis();
    }

    /** Returns whether more work may run now. If not, a pause has begun. */
    boolean hasCapacity() {
        if (paused || session.isDraining()) {
            return false;
        }
        StreamWriter stream = session.stream;
        long nowMillis = context.getMonotonicMillis();
        long pendingRecordCount = stream.getLastPosition() - stream.getDurablePosition();
        if (remainingUnits <= 0 || nowMillis >= deadlineMillis) {
            long pauseMillis = isRampingUp(nowMillis) ? RAMP_UP_PAUSES_PER_SLICE * MIN_SLICE_MILLIS : MIN_PAUSE_MILLIS;
            pauseCause = PauseCause.LIVE_CALLS;
            session.schedule(pauseMillis, this::endPause);
        } else if (stream.getBacklogBytes() + pendingRecordCount * RECORD_OVERHEAD_BYTES >= MAX_LOG_BACKLOG_BYTES) {
            pauseCause = PauseCause.LOG;
            stream.runWhenDurable(stream.getDurablePosition() + 1, this::scheduleSlice);
        } else if (session.storeWriter.getBacklogBytes() >= MAX_STORE_BACKLOG_BYTES) {
            pauseCause = PauseCause.STORE;
            session.storeWriter.awaitNextWrite(this::scheduleSlice);
        } else {
            return true;
        }
        paused = true;
        pauseStartMillis = nowMillis;
        stream.flush();
        return false;
    }

    /** A builder, because linking a concatenation would delay the first repair's end by milliseconds. */
    CharSequence describeTimes() {
        StringBuilder text = new StringBuilder("WORK=").append(workMillis);
        for (PauseCause cause : PauseCause.values()) {
            text.append(' ').append(cause).append('=').append(pausedMillis[cause.ordinal()]);
        }
        return text;
    }

    /** Begins a pause, unless one has begun. */
    void endSlice() {
        remainingUnits = 0;
        var _ = hasCapacity();
    }

    void charge(int units) {
        remainingUnits -= units;
    }

    private boolean isRampingUp(long nowMillis) {
        return nowMillis < rampUpEndMillis;
    }

    private void scheduleSlice() {
        session.schedule(0, this::endPause);
    }

    private void endPause() {
        long pauseMillis = context.getMonotonicMillis() - pauseStartMillis;
        WorkShare share = exemptSliceCount-- > 0 || repair.isWorkAwaited() ? WorkShare.FULL : repair.getWorkShare();
        long delayMillis = share.getPauseMillis(sliceMillis + Math.min(pauseMillis, MAX_SLICE_MILLIS));
        if (delayMillis == 0) {
            startSlice(pauseMillis);
        } else {
            session.schedule(delayMillis, () -> startSlice(pauseMillis));
        }
    }

    private void startSlice(long pauseMillis) {
        boolean rampingUp = isRampingUp(context.getMonotonicMillis());
        paused = false;
        pausedMillis[pauseCause.ordinal()] += context.getMonotonicMillis() - pauseStartMillis;
        int factor = repair.getWorkShare().isReduced() ? 0 : FULL_SPEED_SLICE_FACTOR;
        sliceMillis = Math.clamp(
                pauseMillis * factor / (rampingUp ? RAMP_UP_PAUSES_PER_SLICE : 1), MIN_SLICE_MILLIS, MAX_SLICE_MILLIS);
        remainingMillis = sliceMillis;
        remainingUnits = rampingUp ? RAMP_UP_SLICE_UNITS : MAX_SLICE_UNITS;
        resumeWork();
    }
}
