package dev.untaint.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.AdminClient;
import dev.untaint.config.LogNodeConfig;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A list that has started cannot become a 503, so it waits for a log group's leader. */
@Timeout(300)
class ListsDuringElectionsTest {
    private static final int CHILDREN_PER_COMMAND = 100;
    private static final String PADDING = "x".repeat(1_000);

    @TempDir
    Path directory;

    private ScriptCluster scripts;
    private TestCluster cluster;

    @BeforeEach
    void startCluster() throws InterruptedException {
        scripts = ScriptCluster.start(directory, 2);
        cluster = scripts.cluster();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /** The history of group 0 outgrows the response's buffer, so the response starts before group 1 is called. */
    @Test
    void historyWaitsForTheLeaderOfALaterGroup() throws Exception {
        runCommands(4);
        List<String> expected = readLines(cluster.getAdminClient().openList("/v1/history"));

        stopLastGroup();
        InputStream list = cluster.getAdminClient().openList("/v1/history");

        assertCompletesAfterRestart(list, expected);
    }

    /** The rows outgrow the socket's buffers, so the last pages are read only once the client reads. */
    @Test
    void searchWaitsForALeaderBetweenPages() throws Exception {
        runCommands(50);
        List<String> expected = readLines(cluster.getAdminClient().openList("/v1/requests"));

        InputStream list = cluster.getAdminClient().openList("/v1/requests");
        stopLastGroup();

        assertCompletesAfterRestart(list, expected);
    }

    private void runCommands(int commandCount) throws InterruptedException {
        Op[] sends = IntStream.range(0, CHILDREN_PER_COMMAND)
                .mapToObj(index -> Op.send(index + PADDING, Op.add("count", 1)))
                .toArray(Op[]::new);
        for (int index = 0; index < commandCount; index++) {
            String key = "key-" + index;
            ProcessCluster.waitUntil(
                    "an acknowledged command",
                    () -> scripts.tryCommand(PADDING, key, sends).status() == HttpURLConnection.HTTP_OK);
        }
        cluster.awaitQuiescence();
    }

    private void stopLastGroup() {
        for (LogNodeConfig node : cluster.getClusterFile().getLogNodes(1).reversed()) {
            cluster.getNodes().stopNode(node.name());
        }
    }

    private void assertCompletesAfterRestart(InputStream list, List<String> expected) throws Exception {
        FutureTask<List<String>> lines = new FutureTask<>(() -> readLines(list));
        Thread.startVirtualThread(lines);
        cluster.getNodes().up();

        assertThat(Set.copyOf(lines.get())).hasSameSizeAs(lines.get());
        Set<String> requestIds = parseRequestIds(lines.get());
        assertThat(parseRequestIds(expected)).isNotEmpty().allMatch(requestIds::contains);
    }

    private static Set<String> parseRequestIds(List<String> lines) {
        return lines.stream()
                .map(line -> AdminClient.parseLine(line).required("request_id").asString())
                .collect(Collectors.toSet());
    }

    private static List<String> readLines(InputStream list) throws IOException {
        try (list) {
            return new String(list.readAllBytes(), UTF_8).lines().toList();
        }
    }
}
