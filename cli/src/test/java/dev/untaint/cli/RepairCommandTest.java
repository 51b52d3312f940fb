package dev.untaint.cli;

import static dev.untaint.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class RepairCommandTest {
    @TempDir
    static Path directory;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws InterruptedException {
        cluster = TestCluster.start(
                directory,
                new ScriptApplication(),
                ClusterSpec.builder("script").service("s0", 1));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void plansAppliesAndReportsWithoutPassingOnEscapeSequences() throws Exception {
        setField("@attacker", "key\u001b[2J", "value\u202e\u009b");

        String id = planRepair("--principal", "@attacker", "--from", "1h ago")
                .path("id")
                .asString();
        assertThat(runRepair("status", id).requireSuccess()).containsPattern("State +planned");
        assertThat(runRepair("apply", id).requireSuccess()).containsPattern("State +done");

        assertThat(runRepair("report", id).requireSuccess())
                .containsIgnoringCase("key\\u001b[2J")
                .doesNotContain("\u001b", "\u202e", "\u009b");
        assertThat(runRepair("report", id, "--json").requireSuccess().lines().map(JsonMapper.shared()::readTree))
                .map(line -> line.path("before").asString(""))
                .contains("value\u202e\u009b");
        assertThat(runRepair("list").requireSuccess()).containsPattern("\n" + id + " +done +1 +1 +1 +remove\n");
        assertThat(runRepair("cancel", id).requireFailure()).contains("409");
    }

    @Test
    void selectsByASpreadsheetExportAndCancels() throws Exception {
        String forgedId = setField("operator", "a", "forged");
        setField("operator", "b", "legitimate");
        Path file = Files.writeString(directory.resolve("ids.csv"), "\ufeffNote;Request ID\r\nx;" + forgedId + "\r\n");

        JsonNode plan = planRepair("--ids-file", file);

        assertThat(plan.path("marked_requests").asInt()).isEqualTo(1);
        assertThat(runRepair("cancel", plan.path("id").asString()).requireSuccess())
                .containsPattern("State +cancelled");
    }

    @Test
    void failsWhenNothingMatchesOrNothingIsSelected() {
        assertThat(runRepair("plan", "--principal", "nobody").requireFailure()).contains("matched no");
        assertThat(runRepair("plan", "--from", "1h ago").requireFailure()).contains("--principal");
        assertThat(runRepair("status", "987654").requireFailure()).contains("404");
    }

    private static JsonNode planRepair(Object... options) {
        Object[] arguments =
                Stream.concat(Stream.of("--json"), Stream.of(options)).toArray();
        return JsonMapper.shared().readTree(runRepair("plan", arguments).requireSuccess());
    }

    private static CommandResult runRepair(String subcommand, Object... arguments) {
        return runCommand(Stream.concat(Stream.of("repair", subcommand, "--dir", directory), Stream.of(arguments))
                .toArray());
    }

    private static String setField(String principal, String key, String value) throws InterruptedException {
        Map<String, ?> script = Map.of("ops", List.of(Map.of("op", "set", "field", "f", "value", value)));
        return cluster.getServiceClient()
                .call(principal, "s0", key, "command", script)
                .requireSuccess()
                .getRequestId();
    }
}
