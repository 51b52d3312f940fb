package dev.untaint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.Selector;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.testkit.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExplainCommandTest {
    @TempDir
    Path directory;

    @Test
    void namesTheReadThatDiffersAndLimitsALongChain() throws Exception {
        ClusterSpec.Builder spec =
                ClusterSpec.builder("script").service("s0", 1).service("s1", 1).logGroupCount(2);
        try (TestCluster cluster = TestCluster.start(directory, new ScriptApplication(), spec)) {
            runScript(cluster, "attacker", createSet("limit", 999), createCall(createSet("rate", 90)));
            String saleId = runScript(
                    cluster,
                    "buyer",
                    Map.of("op", "at_least", "field", "limit", "value", 0),
                    createCall(Map.of("op", "get", "field", "rate")),
                    createSet("total", 0));
            List<String> ids = new ArrayList<>();
            for (int index = 1; index <= 120; index++) {
                ids.add(runScript(cluster, "clerk", Map.of("op", "get", "field", "total"), createSet("total", index)));
            }
            cluster.plan(Selector.ofPrincipal("attacker"));

            assertThat(explain(saleId).requireSuccess())
                    .contains("ran get \"rate\" on s1")
                    .doesNotContain("limit");
            CommandResult longChain = explain(ids.getLast());
            assertThat(longChain.requireSuccess().lines()).hasSize(2 * 50);
            assertThat(longChain.err()).contains("--request " + ids.get(69));
        }
    }

    private CommandResult explain(String requestId) {
        return CommandResult.runCommand("repair", "explain", "--dir", directory, "1", "--request", requestId);
    }

    private static Object createSet(String field, int value) {
        return Map.of("op", "set", "field", field, "value", value);
    }

    private static Object createCall(Object op) {
        return Map.of("op", "call", "service", "s1", "key", "shop", "ops", List.of(op));
    }

    private static String runScript(TestCluster cluster, String principal, Object... ops) throws InterruptedException {
        return cluster.getServiceClient()
                .call(principal, "s0", "shop", "command", Map.of("ops", List.of(ops)))
                .requireSuccess()
                .getRequestId();
    }
}
