package dev.untaint.benchmarks.micro;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.client.ServiceClient;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.LocalCluster;
import dev.untaint.launcher.Ports;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Times the repair of a taint chain on real processes. Each link reads a field in one log group and writes one in the
 * other, so tracing is sequential and pays a message between groups per link.
 *
 * <pre>
 * ChainBenchmark DIRECTORY LINK_COUNT
 * </pre>
 */
public final class ChainBenchmark {
    private ChainBenchmark() {}

    public static void main(String[] arguments) throws InterruptedException {
        if (arguments.length != 2) {
            throw new IllegalArgumentException("expected DIRECTORY LINK_COUNT");
        }
        int linkCount = Integer.parseInt(arguments[1]);
        ClusterSpec.Builder spec = ClusterSpec.builder("script")
                .applicationSettings(Map.of("service_count", "2"))
                .service("s0", 1)
                .service("s1", 1)
                .logGroupCount(2);
        LocalCluster cluster = LocalCluster.create(
                Path.of(arguments[0]),
                spec.basePort(Ports.findFreeRange(spec.build())).build());
        try (ServiceClient services = new ServiceClient(cluster.getClusterFile());
                AdminClient admin = new AdminClient(cluster.getClusterFile())) {
            cluster.up();
            runCommand(services, "attacker", 0, List.of(createSet()));
            for (int link = 1; link <= linkCount; link++) {
                var call = Map.of(
                        "op",
                        "call",
                        "service",
                        getService(link - 1),
                        "key",
                        "k" + (link - 1),
                        "ops",
                        List.of(Map.of("op", "get", "field", "f")));
                runCommand(services, "user", link, List.of(call, createSet()));
            }
            long startNanos = System.nanoTime();
            RepairStatus status =
                    admin.awaitRepair(admin.createRepair(Selector.ofPrincipal("attacker"), true), RepairStatus::isDone);
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            if (!status.isDone()
                    || status.getTaintedRequests() != linkCount + 1L
                    || status.getChangedFields() != linkCount + 1L) {
                throw new IllegalStateException(
                        "expected " + (linkCount + 1) + " members and fields, got " + status.json());
            }
            System.out.printf(Locale.ROOT, "links=%d repair_seconds=%.2f%n", linkCount, seconds);
        } finally {
            cluster.down();
        }
    }

    private static Map<String, Object> createSet() {
        return Map.of("op", "set", "field", "f", "value", 1);
    }

    private static String getService(int link) {
        return "s" + link % 2;
    }

    private static void runCommand(ServiceClient services, String principal, int link, List<?> ops)
            throws InterruptedException {
        services.call(principal, getService(link), "k" + link, "command", Map.of("ops", ops))
                .requireSuccess();
    }
}
