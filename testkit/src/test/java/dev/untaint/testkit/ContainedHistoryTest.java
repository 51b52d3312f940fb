package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.history.History;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A removal and a replay reach the history that a containment keeps beyond the retention. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class ContainedHistoryTest {
    private static final int RETENTION_SECONDS = 15;

    @Test
    void repairsAContainedForgeryThatIsPastRetention(@TempDir Path directory) throws InterruptedException {
        try (ScriptCluster cluster = startCluster(directory)) {
            AdminClient admin = cluster.cluster().getAdminClient();
            cluster.runCommand("user", "seller", Op.set("rate", 80));
            Thread.sleep(3_000); // Then the history has an older record, and no default start is 0.
            String firstId = cluster.runCommand("attacker", "seller", Op.add("rate", 100))
                    .getRequestId();
            cluster.runCommand("attacker", "seller", Op.add("rate", 320));
            admin.post("/v1/containments", Map.of("principal", "attacker"));
            Thread.sleep(TimeUnit.SECONDS.toMillis(RETENTION_SECONDS + 3));
            cluster.runCommand("user", "seller", Op.add("rate", 1));

            assertThat(admin.checkSelection(Selector.ofPrincipal("attacker"))
                            .required("matched_requests")
                            .intValue())
                    .isEqualTo(2);
            for (Selector selector :
                    List.of(Selector.ofRequestIds(List.of(firstId)), Selector.ofPrincipal("attacker"))) {
                RepairStatus status = admin.awaitRepair(
                        admin.createRepair(selector, true), repair -> repair.isDone() || repair.isCancelled());
                assertThat(status.getReason()).isNull();
                assertThat(status.getMarkedRequests()).isEqualTo(1);
            }
            assertThat(cluster.getFields("s0", "seller")).isEqualTo(Map.of("rate", 81));
        }
    }

    @Test
    void replaysATaintedRequestThatIsPastRetention(@TempDir Path directory) throws InterruptedException {
        try (ScriptCluster cluster = startCluster(directory)) {
            cluster.runCommand("attacker", "seller", Op.set("rate", 500));
            cluster.runCommand("user", "seller", Op.get("rate"), Op.add("sales", 1));
            cluster.cluster().getAdminClient().post("/v1/containments", Map.of("principal", "attacker"));
            Thread.sleep(TimeUnit.SECONDS.toMillis(RETENTION_SECONDS + 3));

            assertReplayKeepsTheSale(cluster);
        }
    }

    @Test
    void replaysATaintedRequestAfterTheContainmentsRunHasRestarted(@TempDir Path directory)
            throws InterruptedException {
        try (ScriptCluster cluster = startCluster(directory)) {
            AdminClient admin = cluster.cluster().getAdminClient();
            cluster.runCommand("user", "buyer", Op.set("rate", 1));
            Thread.sleep(2 * History.TIME_RESOLUTION_MILLIS); // Then that record can expire without the forgery.
            cluster.runCommand("attacker", "seller", Op.set("rate", 500));
            cluster.runCommand("user", "seller", Op.get("rate"), Op.add("sales", 1));
            admin.post("/v1/containments", Map.of("principal", "attacker", "from", "2020-01-01T00:00:00Z"));
            Thread.sleep(TimeUnit.SECONDS.toMillis(RETENTION_SECONDS + 1));
            // Another from restarts the run, so that only its oldest member pins the history.
            admin.post("/v1/containments", Map.of("principal", "attacker"));
            Thread.sleep(3_000); // Lets the log groups expire the history up to that pin.

            assertReplayKeepsTheSale(cluster);
        }
    }

    private static void assertReplayKeepsTheSale(ScriptCluster cluster) throws InterruptedException {
        RepairStatus status = cluster.cluster().repair(RepairRequest.replay(Selector.ofPrincipal("attacker")));

        assertThat(status.isDone()).as("%s", status).isTrue();
        assertThat(cluster.getFields("s0", "seller")).isEqualTo(Map.of("sales", 1));
    }

    private static ScriptCluster startCluster(Path directory) throws InterruptedException {
        ClusterSpec.Builder spec = ClusterSpec.builder(ScriptApplication.NAME)
                .service("s0", 1)
                .settings(Map.of("retention_seconds", RETENTION_SECONDS));
        return new ScriptCluster(TestCluster.start(directory, new ScriptApplication(), spec));
    }
}
