package dev.untaint.cli;

import dev.untaint.client.ServiceClient;
import dev.untaint.launcher.Applications;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The training run of the JVM's AOT cache, which the build starts. It runs each role once in one JVM, so that every
 * later process maps their classes already loaded and linked. See {@code journal/start-up.md}.
 */
final class AotTraining {
    private static final String APPLICATION = "script";
    private static final long TIMEOUT_SECONDS = 120;
    private static final int SWEPT_KEY_COUNT = 20;
    private static final String SCRIPT = """
            {"ops": [
              {"op": "set", "field": "a", "value": "x"}, {"op": "add", "field": "b", "delta": 1}, {"op": "get_all"},
              {"op": "call", "service": "s1", "key": "k", "ops": [{"op": "at_least", "field": "a", "value": 0}]},
              {"op": "send", "service": "s1", "key": "k", "ops": [{"op": "delete", "field": "a"}]},
              {"op": "emit", "type": "reservation", "payload": 1}]}
            """;

    private static final String SLEEPING_SCRIPT = """
            {"ops": [{"op": "get", "field": "a"}, {"op": "sleep", "ms": 100}, {"op": "get", "field": "a"}]}
            """;

    /** Its callee and its child read the field of {@link #FORGED_SCRIPT}, so a replay runs all three calls again. */
    private static final String REPLAYED_SCRIPT = """
            {"ops": [
              {"op": "call", "service": "s1", "key": "rates", "ops": [{"op": "get", "field": "rate"}]},
              {"op": "call", "service": "s1", "key": "unchanged", "ops": [{"op": "add", "field": "b", "delta": 1}]},
              {"op": "get", "field": "a"}, {"op": "set", "field": "a", "value": "y"},
              {"op": "send", "service": "s1", "key": "rates", "ops": [{"op": "get_all"}]},
              {"op": "emit", "type": "email", "payload": 1}]}
            """;

    private static final String FORGED_SCRIPT = """
            {"ops": [{"op": "set", "field": "rate", "value": 99}, {"op": "add", "field": "b", "delta": 1}]}
            """;

    private AotTraining() {}

    /** Takes an empty directory for the cluster. */
    static void main(String[] arguments) throws InterruptedException {
        CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .execute(() -> Runtime.getRuntime().halt(1));
        ClusterSpec.Builder spec =
                ClusterSpec.builder(APPLICATION).service("s0", 1).service("s1", 1);
        spec.basePort(Ports.findFreeRange(spec.build()));
        ClusterDirectory directory = ClusterDirectory.create(Path.of(arguments[0]), spec.build());
        String directoryOption = "--dir=" + directory.path();
        // The nodes end with the JVM. Their data is discarded, so a graceful stop would only lengthen the build.
        InProcessCluster cluster = InProcessCluster.start(directory, Applications.load(APPLICATION));
        try (ServiceClient client = new ServiceClient(cluster.getClusterFile())) {
            client.callWithJson("attacker", "s0", "k", "command", SCRIPT).requireSuccess();
            // No call accesses these keys during the repair, so the sweep compensates them.
            for (int index = 0; index < SWEPT_KEY_COUNT; index++) {
                client.callWithJson("attacker", "s0", "swept" + index, "command", SCRIPT)
                        .requireSuccess();
            }
            client.callWithJson("user", "s0", "k", "command", SCRIPT).requireSuccess();
            client.callWithJson("user", "s0", "k", "query", "{\"ops\": [{\"op\": \"get\", \"field\": \"a\"}]}");
            Main.createCommandLine().execute("cluster", "status", directoryOption);
            Main.createCommandLine().execute("repair", "plan", directoryOption, "--principal=attacker");
            runUnderTraffic(client, () -> Main.createCommandLine().execute("repair", "apply", directoryOption, "1"));
            Main.createCommandLine().execute("repair", "report", directoryOption, "1");
            client.callWithJson("forger", "s1", "rates", "command", FORGED_SCRIPT)
                    .requireSuccess();
            client.callWithJson("user", "s0", "replayed", "command", REPLAYED_SCRIPT)
                    .requireSuccess();
            Main.createCommandLine().execute("repair", "plan", directoryOption, "--principal=forger", "--replay");
            runUnderTraffic(client, () -> Main.createCommandLine().execute("repair", "apply", directoryOption, "2"));
        }
        System.exit(0);
    }

    /** The calls straddle the activation, so the cache has the classes that holds, lookups and restarts need. */
    private static void runUnderTraffic(ServiceClient client, Runnable action) {
        AtomicBoolean running = new AtomicBoolean(true);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (String handler : List.of("command", "command", "query", "query")) {
                var _ = executor.submit(() -> {
                    while (running.get()) {
                        client.callWithJson("user", "s0", "k", handler, SLEEPING_SCRIPT);
                    }
                    return null;
                });
            }
            try {
                action.run();
            } finally {
                running.set(false);
            }
        }
    }
}
