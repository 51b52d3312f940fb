package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.AdminClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevokedTokenTest {
    @Test
    void neitherAPausedCoordinatorNorADelayedBodyOutlivesARevocation(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster = new ProcessCluster(directory, ProcessCluster.createRestartSpec())) {
            cluster.getNodes().up(node -> node instanceof LogNodeConfig);
            ClusterFile file = cluster.getNodes().getClusterFile();
            String slowToken = createToken(cluster, "slow");
            String token = createToken(cluster, "departed");
            String coordinator =
                    cluster.admin.get("/v1/coordinator").path("coordinator").asString();
            URI url = ((LogNodeConfig) file.getNode(coordinator)).adminUrl();

            String body = "{\"name\": \"late\", \"role\": \"operator\"}";
            try (var call = new RawAdminCall(url, "POST /v1/tokens HTTP/1.1", slowToken, body.length())) {
                call.sendText(body.substring(0, 1));
                Thread.sleep(300);
                cluster.admin.delete("/v1/tokens/slow");
                call.sendText(body.substring(1));
                assertThat(call.readResponse()).startsWith("HTTP/1.1 401");
            }

            cluster.getNodes().pause(coordinator);
            List<URI> otherUrls = file.getAdminUrls().stream()
                    .filter(other -> !other.equals(url))
                    .toList();
            try (AdminClient others = new AdminClient(otherUrls, file.readAdminToken(), Duration.ofMinutes(1))) {
                others.get("/v1/coordinator");
                others.delete("/v1/tokens/departed");
            }
            // The kernel queues these, so the node reads them before it learns of its successor.
            try (var read = new RawAdminCall(url, "GET /v1/identity HTTP/1.1", token, 0);
                    var rootRead = new RawAdminCall(url, "GET /v1/tokens HTTP/1.1", file.readAdminToken(), 0)) {
                List<String> otherNames = file.getLogNodes().stream()
                        .map(LogNodeConfig::name)
                        .filter(name -> !name.equals(coordinator))
                        .toList();
                for (String name : otherNames) {
                    cluster.getNodes().kill(name);
                }
                cluster.getNodes().resume(coordinator);
                assertThat(read.readResponse()).startsWith("HTTP/1.1 503");
                assertThat(rootRead.readResponse()).startsWith("HTTP/1.1 503");
            }
        }
    }

    private static String createToken(ProcessCluster cluster, String name) throws InterruptedException {
        return cluster.admin
                .post("/v1/tokens", Map.of("name", name, "role", "operator"))
                .path("token")
                .asString();
    }
}
