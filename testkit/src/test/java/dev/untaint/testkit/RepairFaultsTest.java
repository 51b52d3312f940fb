package dev.untaint.testkit;

import static dev.untaint.testkit.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.AdminClient;
import dev.untaint.client.Selector;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Kills real processes during repairs under load. Log group 0 has the stream of {@code s0-0}, and group 1 that of
 * {@code s1-0}.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class RepairFaultsTest {
    private static final List<String> GROUP_1_NODES = List.of("log-1-0", "log-1-1", "log-1-2");
    private static final int FORGED_KEY_COUNT = 4;
    private static final long SLOW_STEP_MILLIS = 1_500;

    private final Set<String> emittedIds = new HashSet<>();
    private final List<String> pausedNodes = new ArrayList<>();

    @TempDir
    Path directory;

    private EffectSink sink;
    private ProcessCluster cluster;
    private CounterLoad load;
    private @Nullable Thread slowSteps;

    @BeforeEach
    void startCluster() throws Exception {
        sink = new EffectSink();
        cluster = new ProcessCluster(
                directory,
                ProcessCluster.createRestartSpec()
                        .service("slow", 1)
                        .logGroupCount(2)
                        .applicationSettings(Map.of("effect_url", sink.getUrl())));
        cluster.getNodes().up();
        load = new CounterLoad(cluster.getNodes().getClusterFile());
    }

    @AfterEach
    void stopCluster() throws InterruptedException {
        cluster.close();
        load.close();
        sink.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"coordinator", "log leader", "shard"})
    void repairSurvivesAKillInEachState(String role) throws Exception {
        for (String state : List.of("tracing", "planned", "staging", "fencing", "applying")) {
            String attacker = "attacker-" + state;
            forgeCommands(attacker);
            String victim = switch (role) {
                case "coordinator" ->
                    cluster.admin.getClusterStatus().at("/coordinator").asString();
                case "log leader" ->
                    cluster.admin.getClusterStatus().at("/log_leaders/1").asString();
                default -> "s0-0";
            };
            String id = holdRepairInState(attacker, state);

            cluster.getNodes().kill(victim);
            resumeRepair();
            cluster.getNodes().up();
            cluster.admin.applyRepair(id);

            assertThat(cluster.awaitRepair(id, attacker).getTaintedRequests()).isEqualTo(2 * FORGED_KEY_COUNT);
            assertThat(cluster.admin.getList(AdminClient.getRepairPath(id) + "/effects"))
                    .map(effect -> effect.path("status").asString())
                    .containsOnly("compensated")
                    .hasSize(FORGED_KEY_COUNT);
        }
        verifyCluster();
    }

    @Test
    void blockedRepairNamesWhatItWaitsForAndResumes() throws Exception {
        forgeCommands("attacker");
        cluster.getNodes().kill("s1-0");
        String id = holdRepairInState("attacker", "tracing");
        awaitBlockedOn(id, "log group 1");

        resumeRepair();
        awaitBlockedOn(id, "s1-0");

        cluster.getNodes().kill("log-0-1");
        cluster.getNodes().kill("log-0-2");
        awaitBlockedOn(id, "metadata group");

        cluster.getNodes().up();
        cluster.awaitRepair(id, "attacker");
        verifyCluster();
    }

    /** Forges writes on both services and an effect per key, each with one tainted reader. */
    private void forgeCommands(String attacker) throws InterruptedException {
        cluster.getNodes().up();
        for (int index = 0; index < FORGED_KEY_COUNT; index++) {
            String key = CounterLoad.getKey(index);
            emittedIds.add(cluster.runCommand(
                            attacker,
                            key,
                            Op.emit("reservation", 0),
                            Op.set("rate", 500),
                            Op.call(key, Op.add("called", 1_000_000)))
                    .body()
                    .at("/results/0")
                    .asString());
            cluster.runCommand("reader", key, Op.get("rate"), Op.add("count", 1_000_000));
        }
        waitUntil("the effects", () -> sink.executedIds.containsAll(emittedIds));
    }

    /** Starts a repair, and withholds what it needs to leave {@code state}. A paused shard does so for its lease. */
    private String holdRepairInState(String attacker, String state) throws InterruptedException {
        switch (state) {
            case "tracing" -> pausedNodes.addAll(GROUP_1_NODES);
            case "staging" -> pausedNodes.add("s1-0");
            case "fencing" -> {
                slowSteps = Thread.startVirtualThread(this::runSlowSteps);
                cluster.services.call("user", "slow", "warm-up", "block", 0).requireSuccess();
            }
            case "applying" -> sink.holdCompensations();
            default -> {}
        }
        for (String name : pausedNodes) {
            cluster.getNodes().pause(name);
        }
        String id = cluster.admin.createRepair(Selector.ofPrincipal(attacker), !state.equals("planned"));
        assertThat(cluster.admin
                        .awaitRepair(id, status -> status.getState().equals(state))
                        .getState())
                .isEqualTo(state);
        return id;
    }

    /** Keeps overlapping steps running until it is interrupted, so that each fence has one to wait for. */
    private void runSlowSteps() {
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; !Thread.currentThread().isInterrupted(); index++) {
                String key = "key-" + index;
                var _ = executor.submit(() -> cluster.services.call("user", "slow", key, "block", SLOW_STEP_MILLIS));
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(SLOW_STEP_MILLIS / 30));
            }
        }
    }

    private void resumeRepair() throws InterruptedException {
        if (slowSteps != null) {
            slowSteps.interrupt();
        }
        for (String name : pausedNodes) {
            cluster.getNodes().resume(name);
        }
        pausedNodes.clear();
        sink.releaseCompensations();
    }

    private void awaitBlockedOn(String id, String name) {
        waitUntil("blocked on " + name, () -> {
            var status = cluster.admin.getRepair(id);
            return status.getState().equals("blocked")
                    && status.getBlockedOn().stream().anyMatch(wait -> wait.contains(name));
        });
    }

    private void verifyCluster() throws InterruptedException {
        load.close();
        cluster.verifyHistory();
        cluster.verifyCounters(load);
        assertThat(sink.executedIds).as("no effect runs under a new id").isEqualTo(emittedIds);
        assertThat(sink.compensatedIds).isEqualTo(emittedIds);
    }
}
