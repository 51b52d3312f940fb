package dev.untaint.protocol.environment;

/**
 * Runs a leader's reconciliation periodically, and once after each batch of events that requested it. It runs on the
 * owner thread, and ends with the leader's term.
 */
public final class ReconcileLoop {
    public static final long PERIOD_MILLIS = 50;

    private final Clock clock;
    private final Runnable reconcile;
    private boolean requested;
    private boolean stopped;

    public ReconcileLoop(Clock clock, Runnable reconcile) {
        this.clock = clock;
        this.reconcile = reconcile;
        clock.schedule(0, this::runPeriodically);
    }

    public void requestRun() {
        if (!requested) {
            requested = true;
            clock.schedule(0, () -> {
                requested = false;
                if (!stopped) {
                    reconcile.run();
                }
            });
        }
    }

    public void stop() {
        stopped = true;
    }

    public boolean isStopped() {
        return stopped;
    }

    private void runPeriodically() {
        if (!stopped) {
            clock.schedule(PERIOD_MILLIS, this::runPeriodically);
            reconcile.run();
        }
    }
}
