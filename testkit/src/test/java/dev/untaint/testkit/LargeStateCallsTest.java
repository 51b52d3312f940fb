package dev.untaint.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.launcher.ClusterSpec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Log nodes with 256 MiB of heap, which exit on an {@link OutOfMemoryError}, serve large imports and change feeds. */
class LargeStateCallsTest {
    private static final List<String> KEYS = List.of("a", "b", "c", "d");
    private static final int FIELD_COUNT = 5;

    /** Each byte takes six in JSON. */
    private static final String VALUE = "\u0001".repeat(1_000_000);

    @Test
    void largeLinesAreRefusedByNameAndLargeStepsReachTheFeedOnce(@TempDir Path directory) throws Exception {
        ClusterSpec.Builder spec =
                ClusterSpec.builder(SlowStepApplication.NAME).service("s0", 3).logJvmOptions(List.of("-Xmx256m"));
        try (ProcessCluster cluster = new ProcessCluster(directory, spec)) {
            cluster.getNodes().up();
            Map<String, ProcessHandle> processes = cluster.getNodes().findProcesses();
            String value = "{\"base64\":\"" + Base64.getEncoder().encodeToString(VALUE.getBytes(UTF_8)) + "\"}";

            assertThatThrownBy(() -> importLine(cluster, "k", 1, "{\"json\":[" + "{\"a\":{}},".repeat(900_000) + "0]}"))
                    .hasMessageContaining("line 1: value exceeds the limit max_value_bytes");
            assertThatThrownBy(() -> importLine(cluster, "k", 600_000, "1"))
                    .hasMessageContaining("MiB of memory for imports");
            for (String key : KEYS) {
                importLine(cluster, key, FIELD_COUNT, value);
            }

            assertThat(readChangedKeys(cluster)).containsExactlyInAnyOrderElementsOf(KEYS);
            assertThat(cluster.getNodes().findProcesses()).isEqualTo(processes);
        }
    }

    private static void importLine(ProcessCluster cluster, String key, int fieldCount, String value)
            throws InterruptedException {
        String line = IntStream.range(0, fieldCount)
                .mapToObj(index -> "\"" + index + "\":" + value)
                .collect(Collectors.joining(",", "{\"key\":\"" + key + "\",\"fields\":{", "}}"));
        cluster.admin.importState("s0", line.getBytes(UTF_8), 1);
    }

    private static List<String> readChangedKeys(ProcessCluster cluster) throws InterruptedException {
        List<String> keys = new ArrayList<>();
        String cursor = "start";
        for (boolean hasMore = true; hasMore; ) {
            JsonNode page = cluster.admin.readChanges("s0", cursor);
            assertThat(page.path("items").size()).isLessThanOrEqualTo(1);
            for (JsonNode item : page.path("items")) {
                assertThat(item.path("fields")
                                .valueStream()
                                .filter(field -> field.asString().equals(VALUE))
                                .count())
                        .isEqualTo(FIELD_COUNT);
                keys.add(item.path("key").asString());
            }
            cursor = page.path("next_cursor").asString();
            hasMore = page.path("has_more").asBoolean();
        }
        return keys;
    }
}
