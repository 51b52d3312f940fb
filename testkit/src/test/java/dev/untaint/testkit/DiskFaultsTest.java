package dev.untaint.testkit;

import static dev.untaint.testkit.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.ApiException;
import dev.untaint.oracle.Value;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Crashes real processes and damages their disks. SIGKILL keeps the page cache, so this does not test fsync. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class DiskFaultsTest {
    private static final String KEY = CounterLoad.getKey(0);

    @TempDir
    Path directory;

    private ProcessCluster cluster;

    @BeforeEach
    void startCluster() throws InterruptedException {
        cluster = new ProcessCluster(directory, ProcessCluster.createRestartSpec());
        cluster.getNodes().up();
    }

    @AfterEach
    void stopCluster() throws InterruptedException {
        cluster.close();
    }

    @Test
    void healsAFlippedBitAndAppliesEachCommandOnceAfterAllNodesCrash() throws Exception {
        CounterLoad load = new CounterLoad(cluster.getNodes().getClusterFile());
        try (load) {
            // A graceful stop flushes the store, which each crash then leaves behind the log.
            waitUntil("an acknowledgement", () -> load.getAcknowledgedCount(0) > 0);
            cluster.getNodes().stop("s0-0");
            cluster.getNodes().up();
            for (String value : List.of("in the Raft log", "in a checkpoint")) {
                cluster.runCommand("user", KEY, Op.set("note", value));
                if (value.equals("in a checkpoint")) {
                    cluster.admin.post("/v1/checkpoints", Map.of());
                }
                long expectedCount = load.getAcknowledgedCount(0) + 5;
                waitUntil("acknowledgements", () -> load.getAcknowledgedCount(0) >= expectedCount);
                cluster.killAllNodes();
                flipBits(cluster.getDataDirectory("log-0-0"), value);

                cluster.getNodes().up();
                assertThat(cluster.readFields("s0", KEY)).containsEntry("note", Value.of(value));
            }
        }
        cluster.verifyHistory();
        cluster.verifyCounters(load);

        // Without one healthy peer, each commit needs the damaged replica. The shard rebuilds from the log.
        cluster.getNodes().kill("log-0-1");
        cluster.killAndWipeNode("s0-0");
        cluster.getNodes().up(node -> node.name().equals("s0-0"));
        assertThat(cluster.readFields("s0", KEY)).containsEntry("note", Value.of("in a checkpoint"));
        cluster.verifyCounters(load);
    }

    @Test
    void twoReplicasWithoutAWriteWaitForItsOnlyHolder() throws Exception {
        cluster.getNodes().kill("log-0-2");
        cluster.runCommand("user", KEY, Op.set("note", "acknowledged"));
        cluster.getNodes().pause("log-0-0");
        cluster.killAndWipeNode("log-0-1");
        cluster.killAndWipeNode("s0-0");
        for (String name : List.of("log-0-1", "log-0-2", "s0-0")) {
            cluster.getNodes().startNode(name);
        }
        waitUntil("the shard's refusal", () -> {
            try {
                throw new AssertionError("served " + cluster.readFields("s0", KEY) + " without the only holder");
            } catch (ApiException e) {
                return e.getStatus() == HttpURLConnection.HTTP_UNAVAILABLE
                        && String.valueOf(e.getMessage()).matches("(?s).*(not serving|timed out).*");
            }
        });

        cluster.getNodes().resume("log-0-0");
        cluster.getNodes().up();
        assertThat(cluster.readFields("s0", KEY)).containsEntry("note", Value.of("acknowledged"));
    }

    /** Flips a bit of {@code text} in each file that has it. */
    private static void flipBits(Path dataDirectory, String text) throws IOException {
        int changedCount = 0;
        try (Stream<Path> files = Files.walk(dataDirectory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                byte[] content = Files.readAllBytes(file);
                int offset = new String(content, StandardCharsets.ISO_8859_1).indexOf(text);
                if (offset >= 0) {
                    content[offset] ^= 1;
                    Files.write(file, content);
                    changedCount++;
                }
            }
        }
        assertThat(changedCount).as("files with '%s'", text).isPositive();
    }
}
