package dev.untaint.launcher;

import dev.untaint.config.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tests whether local ports can be bound. */
public final class Ports {
    /** The search stays below Linux's ephemeral range, from which any outgoing connection may take a port. */
    private static final int SEARCH_END = 32_768;

    private static final int SEARCH_START = 23_000;

    /** JVMs with different numbers search different ports, so none takes the port of another's stopped node. */
    private static final @Nullable Integer PARTITION = Integer.getInteger("untaint.portPartition");

    private static final int PARTITION_COUNT = 16;
    private static final int MAX_ATTEMPTS = 100;

    private Ports() {}

    /** Returns the first of {@code count} consecutive loopback ports that are free now, chosen at random. */
    public static int findFreeRange(int count) {
        String host = InetAddress.getLoopbackAddress().getHostAddress();
        int size = (SEARCH_END - SEARCH_START) / (PARTITION == null ? 1 : PARTITION_COUNT);
        int start = SEARCH_START + (PARTITION == null ? 0 : PARTITION % PARTITION_COUNT * size);
        return ThreadLocalRandom.current()
                .ints(MAX_ATTEMPTS, start, start + size - count)
                .filter(first -> IntStream.range(first, first + count).allMatch(port -> isFree(host, port)))
                .findFirst()
                .orElseThrow(() -> new LaunchException("found no range of " + count + " free ports"));
    }

    /** Returns a base port from which all ports of {@code spec} are free now. */
    public static int findFreeRange(ClusterSpec spec) {
        return findFreeRange(ClusterLayout.createClusterFile(spec, Path.of("/")).nodes().stream()
                .mapToInt(node -> node.getPorts().size())
                .sum());
    }

    static void requireFree(NodeConfig node) {
        for (int port : node.getPorts()) {
            try {
                bind(node.host(), port);
            } catch (IOException e) {
                throw new LaunchException("node %s cannot listen on %s port %d: %s"
                        .formatted(node.name(), node.host(), port, e.getMessage()));
            }
        }
    }

    private static boolean isFree(String host, int port) {
        try {
            bind(host, port);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static void bind(String host, int port) throws IOException {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(host, port));
        }
    }
}
