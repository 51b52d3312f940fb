package dev.untaint.cli;

import static dev.untaint.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.Selector;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.testkit.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The exit statuses and the outputs that docs/command-line.md promises. */
class DocumentedStatusTest {
    @TempDir
    static Path directory;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws InterruptedException {
        cluster = TestCluster.start(
                directory,
                new ScriptApplication(),
                ClusterSpec.builder("script").service("s0", 1));
        runScript("mallory", "command", Map.of("op", "set", "field", "rate", "value", 99));
        runScript("ada", "command", Map.of("op", "get", "field", "rate"));
        runScript("bob", "query", Map.of("op", "get", "field", "rate"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"nobody, rows.jsonl, 1", "nobody, rows.csv, 1", "ada, rows.jsonl, 0", "ada, rows.csv, 0"})
    void exportedSearchFailsWithoutAMatch(String principal, String fileName, int exitStatus) {
        Path file = directory.resolve(fileName);

        assertThat(runCommand("find", "requests", "--dir", directory, "--principal", principal, "--output", file)
                        .exitStatus())
                .isEqualTo(exitStatus);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "repair export 1 unknown",
                "repair plan",
                "find requests --limit 0",
                "state export s0 --output keys.csv"
            })
    void usageErrorHasStatus2(String arguments) {
        CommandResult result = runCommand(Stream.concat(Stream.of(arguments.split(" ")), Stream.of("--dir", directory))
                .toArray());

        assertThat(result.exitStatus()).as("%s", result).isEqualTo(2);
    }

    @Test
    void jsonPreviewHasEveryList() throws InterruptedException {
        String id = cluster.plan(Selector.ofPrincipal("mallory")).getId();

        assertThat(runCommand("repair", "preview", "--dir", directory, id, "--json")
                        .requireSuccess())
                .contains("\"list\":\"undone\"", "\"list\":\"exposed\"");
    }

    /** The nodes of this cluster have no pid files, like those of another machine. */
    @Test
    void statusCallsNoRunningNodeStopped() {
        assertThat(runCommand("cluster", "status", "--dir", directory).requireSuccess())
                .contains("running")
                .doesNotContain("stopped");
    }

    private static void runScript(String principal, String handler, Object op) throws InterruptedException {
        cluster.getServiceClient()
                .call(principal, "s0", "shop", handler, Map.of("ops", List.of(op)))
                .requireSuccess();
    }
}
