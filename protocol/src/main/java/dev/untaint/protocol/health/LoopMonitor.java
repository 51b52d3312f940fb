package dev.untaint.protocol.health;

import dev.untaint.protocol.environment.Clock;
import dev.untaint.protocol.message.HealthMessage;

/**
 * Measures how much a process's event loop delays requests because it is denied CPU time. The delay of a busy process
 * counts as 0: its load would move with its role. It runs on the owner thread.
 */
public final class LoopMonitor {
    /** The caller schedules each tick this long after the start of the previous one. */
    public static final long TICK_MILLIS = 50;

    static final int BUSY_PERCENT_OF_CORE = 20;

    /** A command waits for its owner's loop, or its leader's, about this many times. */
    private static final int WAITS_PER_REQUEST = 5;

    /** Less lateness is within the error of timers and of the clock's rate. */
    private static final long MIN_LATENESS_MILLIS = 5;

    private static final long STALL_MILLIS = 250;
    private static final long BACKLOG_MILLIS = 1_000;
    private static final long CPU_SAMPLE_MILLIS = 500;

    private record CpuSample(long timeMillis, long cpuMillis) {}

    private final Clock clock;
    private final CpuTest cpuTest;
    private final DelayWindow lateness = new DelayWindow();
    private CpuSample previousSample;
    private CpuSample lastSample;
    private long tickMillis;
    private long totalDelayMillis;
    private boolean isBusy = true;
    private long lateUntilMillis = Long.MIN_VALUE;

    public LoopMonitor(Clock clock) {
        this.clock = clock;
        cpuTest = new CpuTest(clock);
        tickMillis = clock.getMonotonicMillis();
        lastSample = new CpuSample(tickMillis, clock.getCpuMillis());
        previousSample = lastSample;
    }

    public void onTick(long nowMillis) {
        long lateMillis = nowMillis - tickMillis - TICK_MILLIS;
        tickMillis = nowMillis;
        lateness.addSample(nowMillis, lateMillis < MIN_LATENESS_MILLIS ? 0 : lateMillis);
        if (nowMillis - lastSample.timeMillis >= CPU_SAMPLE_MILLIS) {
            CpuSample sample = new CpuSample(nowMillis, clock.getCpuMillis());
            isBusy = 100 * (sample.cpuMillis - previousSample.cpuMillis)
                    >= BUSY_PERCENT_OF_CORE * (nowMillis - previousSample.timeMillis);
            previousSample = lastSample;
            lastSample = sample;
        }
        totalDelayMillis = WAITS_PER_REQUEST * lateness.getMedianMillis();
        if (lateMillis > STALL_MILLIS || totalDelayMillis >= HealthJudge.SLOW_MILLIS) {
            lateUntilMillis = nowMillis + BACKLOG_MILLIS;
        }
    }

    public long getDelayMillis() {
        return isBusy ? 0 : totalDelayMillis;
    }

    /** Returns the delay including that of the process's own load. */
    public long getTotalDelayMillis() {
        return totalDelayMillis;
    }

    /** Also starts the test that {@code probe} requests. A later reply has its result. */
    public HealthMessage.ProbeReply createReply(HealthMessage.Probe probe) {
        if (probe.requestsCpuTest() && getDelayMillis() < HealthJudge.SLOW_MILLIS) {
            cpuTest.startIfDue();
        }
        return new HealthMessage.ProbeReply(
                probe.observerId(),
                probe.logId(),
                getDelayMillis(),
                cpuTest.getPercentOfCore(),
                HealthMessage.ProbeReply.UNKNOWN_PERCENT);
    }

    /** Returns whether a recent {@link CpuTest} has passed. Otherwise it starts one, if that is due. */
    boolean pollCpuTest() {
        if (cpuTest.getPercentOfCore() > 0) {
            return true;
        }
        cpuTest.startIfDue();
        return false;
    }

    /** Returns whether the loop has been so late, for any reason, that probes may be waiting in its input. */
    boolean mayHaveBacklog() {
        return tickMillis < lateUntilMillis;
    }
}
