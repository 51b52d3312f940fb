package dev.untaint.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The limits that follow from this process's heap and file descriptors. */
public final class ProcessLimits {
    private static final int MAX_HTTP_CONNECTIONS = 16_384;
    private static final int HEAP_BYTES_PER_CONNECTION = 32 << 10;

    private ProcessLimits() {}

    /** Returns how many connections a node's HTTP port keeps. They leave half of the descriptors to files and peers. */
    public static int getMaxHttpConnections() {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long heapLimit = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION;
        return Math.clamp(Math.min(system.getMaxFileDescriptorCount() / 2, heapLimit), 1, MAX_HTTP_CONNECTIONS);
    }
}
