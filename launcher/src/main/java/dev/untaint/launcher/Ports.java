package dev.untaint.launcher;

import dev.untaint.config.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Tests whether local ports can be bound. */
public final class Ports {
    /** The search stays below Linux's ephemeral range, from which any outgoing connection may take a port. */
    private static final int SEARCH_END = 32_768;

    private static final int SEARCH_START = 23_000;
    private static final int MAX_ATTEMPTS = 100;

    private Ports() {}

    /** Returns the first of {@code count} consecutive loopback ports that are free now, chosen at random. */
    public static int findFreeRange(int count) {
        String host = InetAddress.getLoopbackAddress().getHostAddress();
        return ThreadLocalRandom.current()
                .ints(MAX_ATTEMPTS, SEARCH_START, SEARCH_END - count)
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
