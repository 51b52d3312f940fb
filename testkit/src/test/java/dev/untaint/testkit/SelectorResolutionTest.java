package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.Application;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.launcher.ClusterSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class SelectorResolutionTest {
    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("sellers", "set_rate", Long.class);
    private static final long STEP_MILLIS = 2_500;

    /** Has one command, whose only step lasts {@link #STEP_MILLIS}. */
    private record SlowApplication(CountDownLatch stepStarted) implements Application {
        @Override
        public String name() {
            return "slow";
        }

        @Override
        public List<Service> services(Map<String, String> settings) {
            return List.of(Service.named(SET_RATE.service())
                    .voidCommand(
                            SET_RATE,
                            (context, rate) -> {
                                stepStarted.countDown();
                                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(STEP_MILLIS));
                                context.set(Field.int64("rate"), rate);
                            },
                            PUBLIC)
                    .build());
        }
    }

    @Test
    void resolvesWhileTheStatusListsACrashedShard(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster = new ProcessCluster(directory, ProcessCluster.createSpec())) {
            cluster.getNodes().up();
            cluster.runCommand("attacker", "shop", Op.set("rate", 99));
            cluster.getNodes().kill("s1-0");
            ProcessCluster.waitUntil(
                    "down_shards is [s1-0]",
                    () -> cluster.admin
                            .getClusterStatus()
                            .path("down_shards")
                            .toString()
                            .equals("[\"s1-0\"]"));

            JsonNode counts =
                    cluster.admin.checkSelection(new Selector("attacker", null, null, null, null, "s0", null, null));

            assertThat(counts.path("matched_requests").asInt()).isEqualTo(1);
        }
    }

    @Test
    void marksACommandWhoseFirstStepIsRunningAtTheEndOfTheSelector(@TempDir Path directory) throws Exception {
        CountDownLatch stepStarted = new CountDownLatch(1);
        ClusterSpec.Builder spec = ClusterSpec.builder("slow").service(SET_RATE.service(), 1);
        try (TestCluster cluster = TestCluster.start(directory, new SlowApplication(stepStarted), spec);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            AdminClient admin = cluster.getAdminClient();
            admin.listRepairs();
            Future<String> requestId = executor.submit(() -> cluster.getServiceClient()
                    .call("attacker", SET_RATE.service(), "shop", SET_RATE.name(), 99L)
                    .requireSuccess()
                    .getRequestId());
            assertThat(stepStarted.await(1, TimeUnit.MINUTES)).isTrue();

            String id = admin.createRepair(
                    new Selector("attacker", null, null, null, null, null, SET_RATE.name(), null), true);
            admin.awaitRepair(id, RepairStatus::isDone);

            assertThat(admin.getList(AdminClient.getRepairPath(id) + "/requests"))
                    .map(row -> row.path("request_id").asString())
                    .containsExactly(requestId.get());
        }
    }
}
