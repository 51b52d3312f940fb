package dev.untaint.benchmarks.breakdown;

/** The names of the counters in {@link Samples}. Times are in microseconds, and summed over cores or threads. */
final class Counters {
    static final String CPU_USER = "cpu_user_micros";
    static final String CPU_SYSTEM = "cpu_system_micros";

    /** Hardware and software interrupts, which are mostly the network stack. */
    static final String CPU_INTERRUPT = "cpu_interrupt_micros";

    static final String CPU_STEAL = "cpu_steal_micros";

    /** Idle, while a thread of that core waits for a disk. */
    static final String CPU_IO_WAIT = "cpu_io_wait_micros";

    static final String CPU_IDLE = "cpu_idle_micros";
    static final String DISK_READ_BYTES = "disk_read_bytes";
    static final String DISK_READS = "disk_reads";
    static final String DISK_WRITTEN_BYTES = "disk_written_bytes";
    static final String DISK_BUSY = "disk_busy_micros";
    static final String RECEIVED_BYTES = "network_received_bytes";
    static final String SENT_BYTES = "network_sent_bytes";
    static final String PACKETS = "network_packets";
    static final String CPU_STALL = "cpu_stall_micros";
    static final String IO_STALL = "io_stall_micros";
    static final String MEMORY_STALL = "memory_stall_micros";
    static final String SAMPLER = "sampler_cpu_micros";

    /** The owner of the threads of all service processes of a machine. A log node's threads have its name. */
    static final String SERVICES = "services";

    private Counters() {}

    static String getRunName(String owner, ThreadKind kind) {
        return owner + "/" + kind.getLabel() + "_run_micros";
    }

    /** Returns the name of the time for which the threads were runnable and had no core. */
    static String getQueuedName(String owner, ThreadKind kind) {
        return owner + "/" + kind.getLabel() + "_queued_micros";
    }

    /** Returns the name of the time for which background threads were seen in an uninterruptible sleep. */
    static String getDiskWaitName(String logNode) {
        return logNode + "/background_disk_wait_micros";
    }

    /** Returns the name of the sum, over the samples, of the longest run time of any one event loop. */
    static String getBusiestLoopName(String owner) {
        return owner + "/busiest_event_loop_micros";
    }
}
