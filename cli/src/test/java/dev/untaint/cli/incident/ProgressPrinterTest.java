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

    private static String formatProgress(String statusJson) {
        var output = new StringWriter();
        new ProgressPrinter(new PrintWriter(output))
                .update(new RepairStatus(JsonMapper.shared().readTree(statusJson)));
        return output.toString().strip();
    }
}
