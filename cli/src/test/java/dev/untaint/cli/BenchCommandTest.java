package dev.untaint.cli;

import static dev.untaint.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.launcher.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class BenchCommandTest {
    private static final Path PROFILE = Path.of("../profiles/demo.yaml");

    @TempDir
    Path directory;

    @Test
    void repairsAndVerifiesAShortIncidentAndStopsItsCluster() {
        Path output = directory.resolve("result.json");
        Path clusterDirectory = directory.resolve("cluster");

        String report = runCommand(
                        "bench",
                        "--profile",
                        PROFILE,
                        "--output",
                        output,
                        "--dir",
                        clusterDirectory,
                        "--set=repair.mode=remove",
                        "--set=history.commands=1000",
                        "--set=history.concurrency=50",
                        "--set=traffic.requests_per_second=50",
                        "--set=timing.warmup_seconds=1",
                        "--set=timing.baseline_seconds=1")
                .requireSuccess();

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
        runCommand(
                        "bench",
                        "--profile",
                        PROFILE,
                        "--dir",
                        directory,
                        "--no-tracking",
                        "--set=cluster.shards.ledger=3",
                        "--service-hosts=127.0.0.1",
                        "--log-hosts=127.0.0.1")
                .requireSuccess();

        LocalCluster cluster = LocalCluster.open(directory);
        assertThat(cluster.getClusterFile().getServiceNodes()).hasSize(14);
        assertThat(cluster.getClusterFile().settings().trackingEnabled()).isFalse();
        assertThat(cluster.findProcesses()).isEmpty();
    }

    @Test
    void refusesAnUnwritableOutputBeforeStarting() {
        Path output = directory.resolve("missing/result.json");

        assertThat(runCommand("bench", "--profile", PROFILE, "--output", output).requireFailure())
                .contains("is not a writable file");
    }
}
