package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.AdminClient;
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

/** A repair and its resubmission reach the history that a containment keeps beyond the retention. */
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

    private static ScriptCluster startCluster(Path directory) throws InterruptedException {
        ClusterSpec.Builder spec = ClusterSpec.builder(ScriptApplication.NAME)
                .service("s0", 1)
                .settings(Map.of("retention_seconds", RETENTION_SECONDS));
        return new ScriptCluster(TestCluster.start(directory, new ScriptApplication(), spec));
    }
}
