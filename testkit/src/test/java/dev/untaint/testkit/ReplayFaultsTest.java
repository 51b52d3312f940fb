package dev.untaint.testkit;

import static dev.untaint.testkit.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.oracle.Value;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/**
 * Kills real processes during a replay under load. A forged limit makes honest commands skip their credit and their
 * child request, so the replay must add both to each of them, exactly once.
 */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class ReplayFaultsTest {
    private static final int KEY_COUNT = 4;
    private static final int COMMANDS_PER_STAGE = 200;

    private final AtomicLong acknowledgedCount = new AtomicLong();
    private volatile boolean stopped;

    @Test
    void everyHonestCommandIsCorrectedOnceDespiteKills(@TempDir Path directory) throws Exception {
        try (var cluster = new ProcessCluster(
                        directory, ProcessCluster.createRestartSpec().logGroupCount(2));
                var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.getNodes().up();
            List<Future<Long>> counts = new ArrayList<>();
            try {
                for (int index = 0; index < KEY_COUNT; index++) {
                    String key = CounterLoad.getKey(index);
                    cluster.runCommand("user", key, Op.call(key, Op.set("limit", 1)));
                    cluster.runCommand("attacker", key, Op.call(key, Op.set("limit", 0)));
                    counts.add(executor.submit(() -> runCommands(cluster, key)));
                }
                replayWithKills(cluster);
            } finally {
                stopped = true;
            }

            for (int index = 0; index < KEY_COUNT; index++) {
                Value count = Value.of(counts.get(index).get());
                cluster.awaitQuiescence();
                assertThat(cluster.readFields("s0", CounterLoad.getKey(index)))
                        .isEqualTo(Map.of("count", count, "sent", count));
                assertThat(cluster.readFields("s1", CounterLoad.getKey(index)))
                        .isEqualTo(Map.of("limit", Value.of(1), "called", count));
            }
        }
    }

    private void replayWithKills(ProcessCluster cluster) throws InterruptedException {
        awaitCommands();
        String id = cluster.admin.createRepair(RepairRequest.replay(Selector.ofPrincipal("attacker")), false);
        assertThat(cluster.admin.awaitRepair(id, RepairStatus::isPlanned).isPlanned())
                .isTrue();
        String leader = cluster.admin.getClusterStatus().at("/log_leaders/1").asString();

        cluster.admin.applyRepair(id);
        cluster.getNodes().kill(leader);
        cluster.getNodes().kill("s0-0");
        cluster.getNodes().up();

        RepairStatus status = cluster.admin.awaitRepair(id, RepairStatus::isDone);
        assertThat(status.isDone()).as("%s", status).isTrue();
        awaitCommands();
    }

    private void awaitCommands() {
        long expectedCount = acknowledgedCount.get() + COMMANDS_PER_STAGE;
        waitUntil("further commands", () -> acknowledgedCount.get() >= expectedCount);
    }

    /** Returns the number of commands, each of which is repeated until it is acknowledged. */
    private long runCommands(ProcessCluster cluster, String key) throws InterruptedException {
        var check = Map.of("op", "at_least", "field", "limit", "value", 1, "stop_if_false", true);
        var send = Map.of("op", "send", "service", "s0", "key", key, "ops", List.of(createIncrement("sent")));
        var call = Map.of(
                "op", "call", "service", "s1", "key", key, "ops", List.of(check, createIncrement("called"), send));
        String input = JsonMapper.shared().writeValueAsString(Map.of("ops", List.of(createIncrement("count"), call)));
        long count = 0;
        while (!stopped) {
            cluster.services
                    .callIdempotently("user", "s0", key, "command", input, "command-" + count++, Duration.ofMinutes(2))
                    .requireSuccess();
            acknowledgedCount.incrementAndGet();
        }
        return count;
    }

    private static Map<String, Object> createIncrement(String field) {
        return Map.of("op", "add", "field", field, "delta", 1);
    }
}
