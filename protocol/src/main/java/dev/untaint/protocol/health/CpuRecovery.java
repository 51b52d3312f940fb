package dev.untaint.protocol.health;

/**
 * Whether a process has lacked CPU time, and has not shown yet that this has ended. A low delay does not show it: an
 * idle process is punctual on a host without spare CPU, and the delay of a busy one counts as 0. So its loop must run
 * without a stall for a while, and it must then pass a {@link CpuTest}. It runs on the owner thread.
 */
public final class CpuRecovery {
    private final LoopMonitor loop;
    private long lateMillis;
    private boolean isPending;

    public CpuRecovery(LoopMonitor loop) {
        this.loop = loop;
    }

    /** Call it after {@link LoopMonitor#onTick}. */
    public void onTick(long nowMillis) {
        isPending |= loop.getDelayMillis() >= HealthJudge.SLOW_MILLIS;
        if (loop.mayHaveBacklog()) {
            lateMillis = nowMillis;
        } else if (isPending && nowMillis - lateMillis >= Degradation.RECOVERY_MILLIS) {
            isPending = !loop.pollCpuTest();
        }
    }

    public boolean isPending() {
        return isPending;
    }
}
