package dev.untaint.server.admin.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.untaint.client.AdminClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.LocalCluster;
import dev.untaint.launcher.Ports;
import io.javalin.Javalin;
import io.javalin.http.Handler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The admin client and a forwarding node, between mocks of the old and the new coordinator. */
class ForwardedChangeTest {
    private static final String LIFT_PATH = "/v1/containments/lift";
    private static final String AUDIT_PAGE = """
            {"items": [{"sequence": 3, "action": "containment.create", "target": "mallory", "outcome": "accepted"},
                       {"sequence": 2, "action": "containment.lift", "target": "mallory", "outcome": "accepted"}]}
            """;

    private final List<Javalin> servers = new ArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(Javalin::stop);
    }

    @Test
    void clientDoesNotRepeatAChangeThatTheForwarderHasRetried(@TempDir Path directory) {
        ClusterFile file = createClusterFile(directory);
        AtomicInteger attemptCount = new AtomicInteger();
        try (var leaders = new LeaderClient(() -> file, "log-0-2");
                var admin = new AdminClient(List.of(file.getAdminUrls().get(2)), "token", Duration.ofMinutes(1))) {
            startNode(file, 0, context -> context.status(503).result("{\"message\": \"the coordinator changed\"}"));
            startNode(
                    file,
                    1,
                    context -> context.status(attemptCount.incrementAndGet() == 1 ? 412 : 200)
                            .result("{}"));
            startNode(file, 2, context -> leaders.forward(context, LeaderClient.COORDINATOR, Duration.ofMinutes(1)));

            assertThatThrownBy(() -> admin.post(LIFT_PATH, Map.of())).hasMessageContaining("It is not repeated");
        }
        assertThat(attemptCount).hasValue(1);
    }

    @ParameterizedTest
    @CsvSource({"Untaint-Submitted, 0", "Unrelated, 1"})
    void forwarderRepeatsAChangeWithoutASequenceOnlyIfItWasNotProposed(
            String header, int expectedCount, @TempDir Path directory) {
        ClusterFile file = createClusterFile(directory);
        AtomicInteger attemptCount = new AtomicInteger();
        try (var leaders = new LeaderClient(() -> file, "log-0-2");
                var admin = new AdminClient(List.of(file.getAdminUrls().get(2)), "token", Duration.ZERO)) {
            startNode(
                    file,
                    0,
                    context -> context.status(503).header(header, "true").result("{\"message\": \"no leader\"}"));
            startNode(file, 1, context -> context.result(Integer.toString(attemptCount.incrementAndGet())));
            startNode(file, 2, context -> leaders.forward(context, LeaderClient.COORDINATOR, Duration.ofMinutes(1)));

            assertThat(catchThrowable(() -> admin.postUnsequenced(LIFT_PATH, Map.of())) == null)
                    .isEqualTo(expectedCount == 1);
        }
        assertThat(attemptCount).hasValue(expectedCount);
    }

    private static ClusterFile createClusterFile(Path directory) {
        LocalCluster.create(
                directory,
                ClusterSpec.builder("script")
                        .service("s0", 1)
                        .basePort(Ports.findFreeRange(20))
                        .build());
        return LocalCluster.open(directory).getClusterFile();
    }

    private void startNode(ClusterFile file, int replica, Handler liftHandler) {
        servers.add(Javalin.create(config -> {
                    config.startup.showJavalinBanner = false;
                    config.routes.get("/v1/audit-sequence", context -> context.result("{\"sequence\": 1}"));
                    config.routes.get("/v1/audit", context -> context.result(AUDIT_PAGE));
                    config.routes.post(LIFT_PATH, liftHandler);
                })
                .start("127.0.0.1", file.getAdminUrls().get(replica).getPort()));
    }
}
