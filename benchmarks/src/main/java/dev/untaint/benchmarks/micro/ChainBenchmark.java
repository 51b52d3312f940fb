package dev.untaint.benchmarks.micro;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.client.ServiceClient;
import dev.untaint.launcher.LocalCluster;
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
        LocalCluster cluster = ScriptOps.createCluster(Path.of(arguments[0]), 2);
        try (ServiceClient services = new ServiceClient(cluster.getClusterFile());
                AdminClient admin = new AdminClient(cluster.getClusterFile())) {
            cluster.up();
            runCommand(services, "attacker", 0, List.of(ScriptOps.createSet("f", 1)));
            for (int link = 1; link <= linkCount; link++) {
                var call = ScriptOps.createCall(getService(link - 1), "k" + (link - 1), ScriptOps.createGet("f"));
                runCommand(services, "user", link, List.of(call, ScriptOps.createSet("f", 1)));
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

    private static String getService(int link) {
        return "s" + link % 2;
    }

    private static void runCommand(ServiceClient services, String principal, int link, List<?> ops)
            throws InterruptedException {
        services.call(principal, getService(link), "k" + link, "command", Map.of("ops", ops))
                .requireSuccess();
    }
}
