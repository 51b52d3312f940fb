package dev.untaint.cli;

import static dev.untaint.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.Selector;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class StateCommandTest {
    private static final String ROW = "{\"key\":\"%s\",\"fields\":{\"a\":1}}\n";
    private static final int MAX_FIELDS_PER_KEY = 100;

    @TempDir
    Path directory;

    private TestCluster cluster;

    @BeforeEach
    void startCluster() throws InterruptedException {
        cluster = TestCluster.start(
                directory.resolve("cluster"),
                new ScriptApplication(),
                ClusterSpec.builder(ScriptApplication.NAME)
                        .service("s0", 2)
                        .service("s1", 1)
                        .logGroupCount(2)
                        .settings(Map.of("max_fields_per_key", MAX_FIELDS_PER_KEY)));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void exportReturnsWhatWasImportedAndARepairUndoesIt() throws Exception {
        List<String> rows = new ArrayList<>(IntStream.range(0, 2_500)
                .mapToObj(index -> ROW.formatted("k" + index).strip())
                .toList());
        rows.add("{\"key\":\"ü/ %\",\"fields\":{\"a\":-9223372036854775808,"
                + "\"b\":\"é\\n\",\"c\":{\"base64\":\"/w==\"},\"d\":\"\"}}");
        importText("s0", "\uFEFF" + String.join("\r\n", rows)).requireSuccess();

        String exported = runState("export", "s0").requireSuccess();
        importText("s1", exported).requireSuccess();

        assertThat(exported.lines()).containsExactlyInAnyOrderElementsOf(rows);
        assertThat(runState("export", "s1").requireSuccess().lines().sorted())
                .isEqualTo(rows.stream().sorted().toList());
        assertThat(runState("changes", "s0").requireSuccess().lines()).hasSameSizeAs(rows);
        CommandResult page = runState("scan", "s0", "--prefix", "k24", "--limit", 100);
        String rest = runState("scan", "s0", "--prefix", "k24", "--cursor", getCursor(page))
                .requireSuccess();
        assertThat((page.out() + rest).lines()).hasSize(111).doesNotHaveDuplicates();
        assertThat(runCommand("audit", "--dir", directory.resolve("cluster")).requireSuccess())
                .contains("state.import", "2501 keys from line 1", "services/s0/state", "services/s0/changes");

        String cursor = getCursor(runState("changes", "s0", "--cursor", "now"));
        cluster.repair(Selector.ofPrincipal("untaint:import"));

        assertThat(runState("export", "s0").requireSuccess()).isEmpty();
        assertThat(runState("changes", "s0", "--cursor", cursor)
                        .requireSuccess()
                        .lines())
                .hasSameSizeAs(rows)
                .allSatisfy(line -> assertThat(line).contains("\"a\":null", "\"repair_epoch\":1"));
        assertThat(runState("changes", "s1", "--cursor", cursor).requireFailure())
                .contains("cursor is not one of");
        assertThat(runState("changes", "s0", "--cursor", cursor.substring(0, cursor.length() - 2))
                        .requireFailure())
                .contains("cursor is not one of");
    }

    @Test
    void importNamesABadLineAndResumes() throws Exception {
        String twoLines = ROW.formatted("first") + "\n";
        for (String line : List.of(
                "{\"key\":\"k\"",
                "[]",
                "{\"key\":7,\"fields\":{}}",
                "{\"key\":\"k\",\"fields\":{},\"other\":1}",
                "{\"key\":\"k\",\"fields\":{}} {}",
                "{\"key\":\"k\",\"fields\":{\"a\":1.5}}",
                "{\"key\":\"k\",\"fields\":{\"a\":9223372036854775808}}",
                "{\"key\":\"k\",\"fields\":{\"a\":1,\"a\":2}}",
                "{\"key\":\"k\",\"fields\":{\"a\":\"\\ud800\"}}",
                "{\"key\":\"k\",\"fields\":{\"a\":{\"base64\":\"!\"}}}")) {
            assertThat(importText("s0", twoLines + line).requireFailure())
                    .as(line)
                    .contains("line 3", "--from-line 1");
        }
        assertThat(runState("export", "s0").requireSuccess()).isEmpty();
        assertThat(importText("s1", twoLines + ROW.formatted("k".repeat(100_000)))
                        .requireFailure())
                .contains("line 3");

        importText(
                        "s0",
                        "bad\n\n{\"key\":\"k\",\"fields\":{\"a\":{\"json\":[1.10]},\"b\":2}}\n"
                                + "{\"key\":\"k\",\"fields\":{\"b\":null}}",
                        "--from-line",
                        2)
                .requireSuccess();

        assertThat(runState("export", "s0").requireSuccess().strip())
                .isEqualTo("{\"key\":\"k\",\"fields\":{\"a\":\"[1.10]\"}}");
        assertThat(runState("export", "s7").requireFailure()).contains("s7");
        String token = cluster.getAdminClient()
                .post("/v1/tokens", Map.of("name", "eve", "role", "viewer"))
                .path("token")
                .asString();
        Path tokenFile = Files.writeString(directory.resolve("token"), token);
        for (String command : List.of("scan", "changes")) {
            assertThat(runState(command, "s0", "--token-file", tokenFile).requireFailure())
                    .contains("operator");
        }
        assertThat(importText("s0", twoLines, "--token-file", tokenFile).requireFailure())
                .contains("operator");
    }

    @Test
    void resumedImportSetsOnlyTheKeysThatItsFirstAttemptHasNot() throws Exception {
        String firstRow = ROW.formatted("first");
        String error =
                importText("s1", firstRow + ROW.formatted("k".repeat(100_000))).requireFailure();
        String id = error.substring(error.lastIndexOf(' ')).strip();
        String laterRow = firstRow.replace("1}", "2}");
        importText("s1", laterRow).requireSuccess();

        importText("s1", firstRow + ROW.formatted("second"), "--from-line", 1, "--import-id", id)
                .requireSuccess();

        assertThat(runState("export", "s1").requireSuccess().lines())
                .containsExactlyInAnyOrder(
                        laterRow.strip(), ROW.formatted("second").strip());
        assertThat(importText("s1", firstRow, "--import-id", "1" + id.substring(id.indexOf('-')))
                        .requireFailure())
                .contains("more than 23 hours ago");
        importText("s1", firstRow).requireSuccess();
        assertThat(runState("export", "s1").requireSuccess()).contains(firstRow);
    }

    @Test
    void resumedImportSkipsAKeyThatACorrectionMovesToTheNextBatch() throws Exception {
        String movedRow = ROW.formatted("moved");
        String error =
                importText("s1", ROW.formatted("k".repeat(100_000)) + movedRow).requireFailure();
        String id = error.substring(error.lastIndexOf(' ')).strip();
        assertThat(runState("export", "s1").requireSuccess()).contains(movedRow);
        String laterRow = movedRow.replace("1}", "2}");
        importText("s1", laterRow).requireSuccess();

        String correctedRow = " ".repeat(4 << 20) + ROW.formatted("corrected");
        importText("s1", correctedRow + movedRow, "--from-line", 1, "--import-id", id)
                .requireSuccess();

        assertThat(runState("export", "s1").requireSuccess())
                .as("the keys after the resumption")
                .contains(laterRow);
    }

    @Test
    void undoneImportIsNotResumed() throws Exception {
        String error = importText("s1", ROW.formatted("first") + ROW.formatted("k".repeat(100_000)))
                .requireFailure();
        String id = error.substring(error.lastIndexOf(' ')).strip();
        cluster.repair(Selector.ofPrincipal("untaint:import"));

        for (String row : List.of(ROW.formatted("first"), ROW.formatted("first").replace("1}", "2}"))) {
            assertThat(importText("s1", row, "--import-id", id).requireFailure())
                    .contains("cannot be resumed")
                    .doesNotContain("To resume");
        }
        assertThat(runState("export", "s1").requireSuccess()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"a\":1}", "{}"})
    void undoneImportIsNotResumedFromALaterLine(String skippedFields) throws Exception {
        String error = importText("s1", ROW.formatted("first") + ROW.formatted("k".repeat(100_000)))
                .requireFailure();
        String id = error.substring(error.lastIndexOf(' ')).strip();
        cluster.repair(Selector.ofPrincipal("untaint:import"));

        String skippedRow = "{\"key\":\"first\",\"fields\":" + skippedFields + "}\n";

        CommandResult result =
                importText("s1", skippedRow + ROW.formatted("second"), "--from-line", "2", "--import-id", id);

        assertThat(runState("export", "s1").requireSuccess())
                .as("the keys after a resumption from line 2")
                .isEmpty();
        assertThat(result.requireFailure()).contains("line 1", "cannot be resumed");
    }

    @Test
    void resumptionSetsNoFieldBeforeItsFirstLineAndIgnoresBadLinesThere() throws Exception {
        String badRow = ROW.formatted("k".repeat(100_000));
        String error = importText("s1", ROW.formatted("first") + badRow).requireFailure();
        String id = error.substring(error.lastIndexOf(' ')).strip();
        cluster.repair(Selector.ofPrincipal("nobody"));
        String skippedRows = ROW.formatted("first").replace("1}", "2}") + badRow + "bad\n" + ROW.formatted("")
                + ROW.formatted("\\ud800") + ROW.formatted("new \\\"key\\\"");

        importText("s1", skippedRows + ROW.formatted("last"), "--from-line", 7, "--import-id", id)
                .requireSuccess();

        assertThat(runState("export", "s1").requireSuccess().lines())
                .containsExactlyInAnyOrder(
                        ROW.formatted("first").strip(), ROW.formatted("last").strip());
    }

    @Test
    void importIsNotResumedIfItReliesOnAnUndoneAttempt() throws Exception {
        String row = "{\"key\":\"k\",\"fields\":{\"a\":1,\"b\":%d}}\n";
        String error = importText("s1", row.formatted(1) + ROW.formatted("k".repeat(100_000)))
                .requireFailure();
        String id = error.substring(error.lastIndexOf(' ')).strip();
        importText("s1", row.formatted(2), "--import-id", id).requireSuccess();
        String firstRunId = JsonMapper.shared()
                .readTree(runState("changes", "s1")
                        .requireSuccess()
                        .lines()
                        .findFirst()
                        .orElseThrow())
                .path("request_id")
                .asString();
        cluster.repair(Selector.ofRequestIds(List.of(firstRunId)));

        for (int value : List.of(2, 3)) {
            assertThat(importText("s1", row.formatted(value), "--import-id", id).requireFailure())
                    .contains("cannot be resumed");
        }
        assertThat(importText("s1", row.formatted(2) + ROW.formatted("next"), "--from-line", 2, "--import-id", id)
                        .requireFailure())
                .contains("cannot be resumed");
        importText("s1", "{\"key\":\"k\",\"fields\":{\"a\":2,\"b\":2}}", "--import-id", id)
                .requireSuccess();
        assertThat(runState("export", "s1").requireSuccess()).contains("{\"a\":2,\"b\":2}");
    }

    @Test
    void resumedImportRunsAFailedKeyAgain() throws Exception {
        String fullRow = IntStream.range(0, MAX_FIELDS_PER_KEY)
                .mapToObj(index -> "\"f" + index + "\":1")
                .collect(Collectors.joining(",", "{\"key\":\"full\",\"fields\":{", "}}\n"));
        importText("s1", fullRow).requireSuccess();
        String error = importText("s1", ROW.formatted("full")).requireFailure();
        assertThat(error).contains("max_fields_per_key");
        String id = error.substring(error.lastIndexOf(' ')).strip();
        importText("s1", "{\"key\":\"full\",\"fields\":{\"f0\":null}}").requireSuccess();

        importText("s1", ROW.formatted("full"), "--import-id", id).requireSuccess();

        assertThat(runState("export", "s1").requireSuccess()).contains("\"a\":1");
        importText("s1", ROW.formatted("full").replace("1}", "2}")).requireSuccess();
        importText("s1", ROW.formatted("full"), "--import-id", id).requireSuccess();
        assertThat(runState("export", "s1").requireSuccess()).contains("\"a\":2");
    }

    private static String getCursor(CommandResult result) {
        result.requireSuccess();
        return result.err().substring(result.err().lastIndexOf(' ')).strip();
    }

    private CommandResult importText(String service, String text, Object... options) throws IOException {
        Path file = Files.writeString(directory.resolve("state.jsonl"), text);
        return runState(
                "import",
                service,
                Stream.concat(Stream.of(file), Arrays.stream(options)).toArray());
    }

    private CommandResult runState(String command, String service, Object... options) {
        return runCommand(Stream.concat(
                        Stream.of("state", command, service, "--dir", directory.resolve("cluster")),
                        Arrays.stream(options))
                .toArray());
    }
}
