package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StaleCallTest {
    private static final String REVOCATION = "DELETE /v1/tokens/ci HTTP/1.1";

    @Test
    void noNodeRunsAnAbandonedOrSupersededChange(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster = new ProcessCluster(directory, ProcessCluster.createRestartSpec())) {
            cluster.getNodes().up(node -> node instanceof LogNodeConfig);
            ClusterFile file = cluster.getNodes().getClusterFile();
            long sequence =
                    cluster.admin.get("/v1/audit-sequence").path("sequence").asLong();
            cluster.admin.post("/v1/tokens", Map.of("name", "ci", "role", "viewer"));

            for (LogNodeConfig node : file.getLogNodes()) {
                String superseded = REVOCATION + "\r\nUntaint-Audit-Sequence: " + sequence;
                String response;
                do {
                    try (var call = new RawAdminCall(node.adminUrl(), superseded, file.readAdminToken(), 0)) {
                        response = call.readResponse();
                    }
                } while (response.startsWith("HTTP/1.1 503"));
                assertThat(response).startsWith("HTTP/1.1 412").contains("stale_call");
            }
            for (LogNodeConfig node : file.getLogNodes()) {
                cluster.getNodes().pause(node.name());
                try (var call = new RawAdminCall(node.adminUrl(), REVOCATION, file.readAdminToken(), 0)) {
                    call.closeOutput();
                    cluster.getNodes().resume(node.name());
                    assertThat(call.readResponse()).startsWith("HTTP/1.1 503").contains("closed its connection");
                }
            }

            assertThat(cluster.admin.getList("/v1/tokens")).hasSize(1);
        }
    }
}
