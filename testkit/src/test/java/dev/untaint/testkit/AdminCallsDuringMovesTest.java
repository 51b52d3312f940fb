package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.client.AdminClient;
import dev.untaint.client.Selector;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An answer that combines log groups has every stream exactly once, or is refused. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class AdminCallsDuringMovesTest {
    private static final int KEY_COUNT = 12;
    private static final int MOVE_COUNT = 12;

    @TempDir
    Path directory;

    private ScriptCluster cluster;
    private AdminClient admin;

    @BeforeEach
    void startCluster() throws InterruptedException {
        cluster = ScriptCluster.start(directory, 2);
        admin = cluster.cluster().getAdminClient();
        for (int index = 0; index < KEY_COUNT; index++) {
            cluster.runCommand("attacker", "key-" + index, Op.set("rate", 500));
        }
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void selectsEveryRequestWhileStreamsMove() throws Exception {
        Selector selector = new Selector("attacker", null, null, null, null, "s0", null, null);
        Callable<Integer> countSelected = () ->
                admin.checkSelection(selector).required("matched_requests").intValue();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> moves = executor.submit(() -> {
                for (int count = 0; count < MOVE_COUNT; count++) {
                    moveStream("s0-0");
                }
                return null;
            });
            List<Future<Set<Integer>>> counts = Stream.generate(
                            () -> executor.submit(() -> collectResults(countSelected, moves)))
                    .limit(3)
                    .toList();
            moves.get();
            for (Future<Set<Integer>> count : counts) {
                assertThat(count.get()).containsExactly(KEY_COUNT);
            }
        }
    }

    @Test
    void refusesACursorFromBeforeAMove() throws InterruptedException {
        cluster.runCommand("attacker", "key-0", Op.set("rate", 501));
        String search = getSecondPagePath("/v1/requests?principal=attacker&limit=1");
        String keyHistory = getSecondPagePath("/v1/key-history?service=s0&key=key-0&limit=1");
        admin.get(search);
        admin.get(keyHistory);

        moveStream("s0-0");

        assertThatThrownBy(() -> admin.get(search)).hasMessageContaining("the layout has changed");
        assertThatThrownBy(() -> admin.get(keyHistory)).hasMessageContaining("the layout has changed");
    }

    @Test
    void keepsTheTimeOfACompensationAcrossAMove() throws InterruptedException {
        String repairId = admin.createRepair(Selector.ofPrincipal("attacker"), true);
        admin.awaitRepair(repairId, status -> status.isDone());
        Thread.sleep(1_500); // Exceeds the resolution of the history's time index.
        Instant afterRepair = Instant.now();
        Thread.sleep(1_500);

        moveStream("s0-0");
        moveStream("s0-1");

        assertThat(listRowTypes("to=" + afterRepair)).containsExactly("compensation", "step");
        assertThat(listRowTypes("from=" + afterRepair)).isEmpty();
    }

    private static Set<Integer> collectResults(Callable<Integer> call, Future<?> moves) throws Exception {
        Set<Integer> results = new TreeSet<>();
        do {
            results.add(call.call());
        } while (!moves.isDone());
        return results;
    }

    private String getSecondPagePath(String path) throws InterruptedException {
        return path + "&cursor=" + admin.get(path).required("next_cursor").stringValue();
    }

    private List<String> listRowTypes(String filter) throws InterruptedException {
        return admin.getList("/v1/key-history?service=s0&key=key-0&" + filter).stream()
                .map(row -> row.required("type").stringValue())
                .toList();
    }

    private void moveStream(String shardName) throws InterruptedException {
        int group = 1 - admin.getLayout().findShard(shardName).orElseThrow().logGroup();
        admin.moveStream(shardName, group);
        while (admin.getLayout().change() != null) {
            Thread.sleep(20);
        }
    }
}
