package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.CommandRef;
import dev.untaint.api.Service;
import dev.untaint.config.ClusterFile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RootTokenRotationTest {
    private static final String NEW_TOKEN = "new-root-token";

    @Test
    void eachStepAcceptsTheTokenThatNodesInTheAdjacentStepsSend(@TempDir Path directory) throws Exception {
        Service service = Service.named("bank")
                .voidCommand(CommandRef.of("bank", "noop", Void.class), (_, _) -> {})
                .build();
        try (TestCluster cluster = TestCluster.start(directory, service)) {
            ClusterFile file = cluster.getClusterFile();
            String oldToken = file.readAdminToken();
            for (List<String> tokens : List.of(List.of(oldToken, NEW_TOKEN), List.of(NEW_TOKEN, oldToken))) {
                Files.write(file.adminTokenFile(), tokens);
                assertThat(file.readAdminToken()).as("the token that is sent").isEqualTo(tokens.getFirst());
                assertStatus(file, oldToken, 200);
                assertStatus(file, NEW_TOKEN, 200);
            }

            Files.writeString(file.adminTokenFile(), NEW_TOKEN + "\n\n");

            assertStatus(file, NEW_TOKEN, 200);
            assertStatus(file, oldToken, 401);
            assertStatus(file, "", 401);
        }
    }

    /** Every node but the coordinator forwards this call. During an election it gets 503, whatever the token. */
    private static void assertStatus(ClusterFile file, String token, int expected) {
        for (URI url : file.getAdminUrls()) {
            var response = new AtomicReference<>("");
            ProcessCluster.waitUntil("a response other than 503", () -> {
                try (var call = new RawAdminCall(url, "GET /v1/tokens HTTP/1.1", token, 0)) {
                    response.set(call.readResponse());
                }
                return !response.get().startsWith("HTTP/1.1 503");
            });
            assertThat(response.get()).startsWith("HTTP/1.1 " + expected);
        }
    }
}
