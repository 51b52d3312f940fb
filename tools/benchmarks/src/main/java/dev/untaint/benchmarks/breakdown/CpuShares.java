package dev.untaint.benchmarks.breakdown;

import java.util.Collection;

/**
 * How the cores of some machines spent a window. The shares add up to 1.
 *
 * @param interrupts mostly the network stack
 * @param diskWait idle, while a thread waited for a disk
 */
record CpuShares(double user, double system, double interrupts, double steal, double diskWait, double idle) {
    static CpuShares compute(Collection<Samples> machines, Window window) {
        double user = sumGrowth(machines, Counters.CPU_USER, window);
        double system = sumGrowth(machines, Counters.CPU_SYSTEM, window);
        double interrupts = sumGrowth(machines, Counters.CPU_INTERRUPT, window);
        double steal = sumGrowth(machines, Counters.CPU_STEAL, window);
        double diskWait = sumGrowth(machines, Counters.CPU_IO_WAIT, window);
        double idle = sumGrowth(machines, Counters.CPU_IDLE, window);
        double total = Math.max(1, user + system + interrupts + steal + diskWait + idle);
        return new CpuShares(
                user / total, system / total, interrupts / total, steal / total, diskWait / total, idle / total);
    }

    double getBusy() {
        return user + system + interrupts;
    }

    private static double sumGrowth(Collection<Samples> machines, String name, Window window) {
        return machines.stream()
                .mapToDouble(samples -> samples.getGrowth(name, window))
                .sum();
    }
}
