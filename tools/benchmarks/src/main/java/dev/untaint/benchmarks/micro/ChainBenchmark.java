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
 * ChainBenchmark DIRECTORY LINK_COUNT [create|repair]
 * </pre>
 *
 * <p>The last argument selects one phase, so that a saved copy of the directory can be restored and repaired again.
 */
public final class ChainBenchmark {
    private ChainBenchmark() {}

    public static void main(String[] arguments) throws InterruptedException {
        String phase = arguments.length == 3 ? arguments[2] : "";
        if (arguments.length != 2 && !phase.equals("create") && !phase.equals("repair")) {
            throw new IllegalArgumentException("expected DIRECTORY LINK_COUNT [create|repair]");
        }
        Path directory = Path.of(arguments[0]);
        int linkCount = Integer.parseInt(arguments[1]);
        LocalCluster cluster =
                phase.equals("repair") ? LocalCluster.open(directory) : ScriptOps.createCluster(directory, 2);
        try (ServiceClient services = new ServiceClient(cluster.getClusterFile());
                AdminClient admin = new AdminClient(cluster.getClusterFile())) {
            cluster.up();
            if (!phase.equals("repair")) {
                createChain(services, linkCount);
            }
            if (!phase.equals("create")) {
                measureRepair(admin, linkCount);
            }
        } finally {
            cluster.down();
        }
    }

    private static void createChain(ServiceClient services, int linkCount) throws InterruptedException {
        runCommand(services, "attacker", 0, List.of(ScriptOps.createSet("f", 1)));
        for (int link = 1; link <= linkCount; link++) {
            var call = ScriptOps.createCall(getService(link - 1), "k" + (link - 1), ScriptOps.createGet("f"));
            runCommand(services, "user", link, List.of(call, ScriptOps.createSet("f", 1)));
        }
    }

    private static void measureRepair(AdminClient admin, int linkCount) throws InterruptedException {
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
