package dev.untaint.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.cli.Main;
import dev.untaint.launcher.LocalCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class BenchCommandTest {
    private static final Path PROFILE = Path.of("../../profiles/demo.yaml");

    @TempDir
    Path directory;

    @Test
    void repairsAndVerifiesAShortIncidentAndStopsItsCluster() {
        Path output = directory.resolve("result.json");
        Path clusterDirectory = directory.resolve("cluster");

        String report = runBench(
                0,
                "--output",
                output,
                "--dir",
                clusterDirectory,
                "--set=repair.mode=remove",
                "--set=history.commands=1000",
                "--set=history.concurrency=50",
                "--set=traffic.requests_per_second=50",
                "--set=timing.warmup_seconds=1",
                "--set=timing.baseline_seconds=1");

        JsonNode result = JsonMapper.shared().readTree(output);
        assertThat(report).contains("Undid 60 forged requests", "bank_transfer", "VERIFIED: the oracle");
        assertThat(result.required("verified").booleanValue()).isTrue();
        assertThat(result.required("tainted_requests").longValue())
                .isGreaterThan(result.required("marked_requests").longValue())
                .isLessThan(result.required("key_level_suspects").longValue());
        assertThat(List.of(
                        "changed_fields",
                        "plan_seconds",
                        "repair_seconds",
                        "offered_rate",
                        "achieved_rate",
                        "untainted_throughput_ratio",
                        "worst_window_ratio",
                        "longest_hold_millis",
                        "query_p99_millis",
                        "command_p99_millis",
                        "query_p99_millis_during_repair",
                        "command_p99_millis_during_repair",
                        "cpu_micros_per_call",
                        "log_bytes_per_call"))
                .allMatch(member -> result.path(member).isNumber());
        assertThat(LocalCluster.open(clusterDirectory).findProcesses()).isEmpty();
    }

    @Test
    void writesTheClusterFileWithoutStartingNodes() {
        runBench(
                0,
                "--dir",
                directory,
                "--no-tracking",
                "--set=cluster.shards.ledger=3",
                "--service-hosts=127.0.0.1",
                "--log-hosts=127.0.0.1");

        LocalCluster cluster = LocalCluster.open(directory);
        assertThat(cluster.getClusterFile().getServiceNodes()).hasSize(14);
        assertThat(cluster.getClusterFile().settings().trackingEnabled()).isFalse();
        assertThat(cluster.findProcesses()).isEmpty();
    }

    @Test
    void refusesAnUnwritableOutputBeforeStarting() {
        Path output = directory.resolve("missing/result.json");

        assertThat(runBench(2, "--output", output))
                .contains("is not a writable file")
                .doesNotContain("\tat ");
    }

    /** Returns the standard output if {@code expectedStatus} is 0, and otherwise the standard error. */
    private static String runBench(int expectedStatus, Object... options) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int status = Main.createCommandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(Stream.concat(Stream.of("bench", "--profile", PROFILE), Arrays.stream(options))
                        .map(String::valueOf)
                        .toArray(String[]::new));
        assertThat(status).as("the exit status, after %s%s", out, err).isEqualTo(expectedStatus);
        return (expectedStatus == 0 ? out : err).toString();
    }
}
