package dev.untaint.cli.incident;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.RepairStatus;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class ProgressPrinterTest {
    @Test
    void omitsUnknownRequestCount() {
        assertThat(formatProgress("""
                {"id": "1", "state": "blocked", "blocked_on": ["metadata group"], "tainted_requests": null}
                """)).isEqualTo("Repair 1: blocked on metadata group");
    }

    @Test
    void namesShardThatBlocksReapplication() {
        assertThat(formatProgress("""
                {"id": "1", "state": "done", "blocked_on": ["s1-0 (down)"], "tainted_requests": 2}
                """)).isEqualTo("Repair 1: done, blocked on s1-0 (down), 2 tainted requests");
    }

    @Test
    void usesTheSingularForOneRequest() {
        assertThat(formatProgress("""
                {"id": "1", "state": "done", "blocked_on": [], "tainted_requests": 1}
                """)).isEqualTo("Repair 1: done, 1 tainted request");
    }

    @Test
    void namesTheChainThatAReplayWaitsFor() {
        assertThat(formatProgress("""
                {"id": "1", "state": "tracing", "progress": {"fraction": 0.25},
                 "awaited_chain": {"service": "order", "key": "all", "field": "number"}}
                """))
                .isEqualTo("Repair 1: tracing, 25%, waiting for the chain on field number of key all of service order");
    }

    @Test
    void printsEachWarningOfARunningReplayOnce() {
        var output = new StringWriter();
        var printer = new ProgressPrinter(new PrintWriter(output));
        String json = "{\"id\": \"1\", \"mode\": \"replay\", \"state\": \"%s\", \"warnings\": [\"%d s behind\"]}";

        printer.update(new RepairStatus(JsonMapper.shared().readTree(json.formatted("tracing", 4))));
        printer.update(new RepairStatus(JsonMapper.shared().readTree(json.formatted("staging", 12))));

        assertThat(output.toString().lines())
                .containsExactly("Repair 1: tracing", "warning: 4 s behind", "Repair 1: staging");
    }

    private static String formatProgress(String statusJson) {
        var output = new StringWriter();
        new ProgressPrinter(new PrintWriter(output))
                .update(new RepairStatus(JsonMapper.shared().readTree(statusJson)));
        return output.toString().strip();
    }
}
