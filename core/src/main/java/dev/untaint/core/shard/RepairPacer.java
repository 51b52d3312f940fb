package dev.untaint.core.shard;

/**
 * Puts live calls before the work of an activated repair. That work runs in slices, between which the event loop polls
 * the network, and it pauses while the log or the store lags. The slices start small, because the calls that the fence
 * held are due at the same time and the code is not compiled yet. Owner thread only.
 */
final class RepairPacer {
    /** A unit is about 0.3 microseconds of the event loop, once the code is compiled. */
    private static final int FIRST_SLICE_UNITS = 256;

    private static final int MAX_SLICE_UNITS = 8_192;
    private static final int SLICE_GROWTH_UNITS = 64;

    /** A delay of 0 would run the next slice before the network is polled. */
    private static final long PAUSE_MILLIS = 1;

    /** A live command's record waits behind this much. */
    private static final long MAX_LOG_BACKLOG_BYTES = 512 << 10;

    private static final long MAX_STORE_BACKLOG_BYTES = 8 << 20;

    private final Session session;
    private final Runnable resumeWork;
    private int sliceUnits = FIRST_SLICE_UNITS;
    private long remainingUnits = FIRST_SLICE_UNITS;
    private boolean paused;

    /** {@code resumeWork} runs when a pause ends. The caller also resumes at each tick, which covers the store. */
    RepairPacer(Session session, Runnable resumeWork) {
        this.session = session;
        this.resumeWork = resumeWork;
    }

    /** Returns whether more work may run now. */
    boolean hasCapacity() {
        if (paused || session.isDraining() || session.storeWriter.getBacklogBytes() >= MAX_STORE_BACKLOG_BYTES) {
            return false;
        }
        if (remainingUnits <= 0) {
            paused = true;
            session.stream.flush();
            session.schedule(PAUSE_MILLIS, this::startSlice);
        } else if (session.stream.getBacklogBytes() >= MAX_LOG_BACKLOG_BYTES) {
            paused = true;
            session.stream.flush();
            session.stream.runWhenDurable(
                    session.stream.getDurablePosition() + 1, () -> session.schedule(0, this::startSlice));
        }
        return !paused;
    }

    void charge(int units) {
        remainingUnits -= units;
    }

    private void startSlice() {
        paused = false;
        sliceUnits = Math.min(MAX_SLICE_UNITS, sliceUnits + SLICE_GROWTH_UNITS);
        remainingUnits = sliceUnits;
        resumeWork.run();
    }
}
