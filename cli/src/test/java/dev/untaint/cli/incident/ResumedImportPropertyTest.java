package dev.untaint.cli.incident;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Interrupts, edits and resumes random imports, with other batches each time, while clients write. A resumption may
 * only change a field to the file's last value, and only if the import has last given it another one.
 */
class ResumedImportPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("untaint.importSeedCount", 24);
    private static final int THREAD_COUNT = 12;
    private static final int ATTEMPT_COUNT = 6;
    private static final int KEY_COUNT = 3;
    private static final List<String> NAMES = List.of("a", "b", "é");
    private static final List<String> VALUES = List.of("1", "2", "\"x,\\\"}\"", "{\"base64\":\"/w==\"}", "null");
    private static final String MALFORMED_VALUE = "1.5";

    private record Line(String key, Map<String, String> fields, int paddingCount) {
        String format() {
            String padding = " ".repeat(paddingCount);
            return fields.entrySet().stream()
                    .map(field -> padding + '"' + field.getKey() + "\":" + padding + field.getValue())
                    .collect(Collectors.joining(",", "{\"fields\":{", "},\"key\":\"" + key + "\"}\r\n"));
        }
    }

    @TempDir
    Path directory;

    @Test
    void resumptionSetsOnlyFieldsWhoseLastValueHasChanged() throws Exception {
        try (var cluster = TestCluster.start(
                        directory.resolve("cluster"),
                        new ScriptApplication(),
                        ClusterSpec.builder(ScriptApplication.NAME).service("s0", 1));
                var executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            List<Run> runs = IntStream.range(0, SEED_COUNT)
                    .mapToObj(seed -> new Run(cluster.getAdminClient(), seed))
                    .toList();
            for (Future<Void> result : executor.invokeAll(runs)) {
                result.get();
            }
        }
    }

    private final class Run implements Callable<Void> {
        private final AdminClient admin;
        private final String id;
        private final Random random;
        private final List<Line> lines = new ArrayList<>();
        private final List<List<Line>> earlierVersions = new ArrayList<>();
        private final Map<String, String> importedValues = new HashMap<>();
        private int fromLine = 1;
        private int clientValue;

        Run(AdminClient admin, int seed) {
            this.admin = admin;
            id = "seed" + seed + "-";
            random = new Random(seed);
        }

        @Override
        public Void call() throws Exception {
            IntStream.range(0, 8).forEach(_ -> lines.add(createLine()));
            for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
                boolean isLast = attempt == ATTEMPT_COUNT - 1;
                IntStream.range(0, attempt == 0 ? 0 : random.nextInt(3)).forEach(_ -> editFile());
                for (int index = lines.size() - 1; index >= 0; index--) {
                    if (lines.get(index).fields.containsValue(MALFORMED_VALUE) && (isLast || random.nextBoolean())) {
                        lines.remove(index);
                        fromLine = Math.min(fromLine, index + 1);
                    }
                }
                writeAsClients(attempt == 0 ? 1 : 0.5);
                Map<String, String> before = readState();
                boolean isComplete = runAttempt(attempt > 0, !isLast);
                checkChanges(before, attempt);
                assertThat(isComplete || !isLast)
                        .as("%s: the last attempt ends", id)
                        .isTrue();
            }
            assertThat(importedValues).as("%s: the imported values", id).containsAllEntriesOf(findLastValues());
            return null;
        }

        private void checkChanges(Map<String, String> before, int attempt) throws InterruptedException {
            Map<String, String> lastValues = findLastValues();
            readState().forEach((field, value) -> {
                if (!value.equals(before.get(field))) {
                    String previous = importedValues.put(field, value);
                    if (attempt > 0) {
                        assertThat(value)
                                .as("%s after attempt %d", field, attempt)
                                .isEqualTo(lastValues.get(field))
                                .isNotEqualTo(previous);
                    }
                }
            });
        }

        private boolean runAttempt(boolean isResumed, boolean mayBeInterrupted) throws Exception {
            Path file = Files.writeString(
                    directory.resolve(id + "state.jsonl"),
                    lines.stream().map(Line::format).collect(Collectors.joining()));
            var attempt = new FileImport(file, fromLine, 1 + random.nextInt(300));
            FileImport.BatchSink sink = (batch, firstLine, _) -> {
                admin.importState("s0", batch, firstLine, id);
                if (mayBeInterrupted && random.nextInt(4) == 0) {
                    throw new IOException("the response is lost");
                }
            };
            try {
                var _ = isResumed ? attempt.sendLastValues(sink) : attempt.sendAllFields(sink);
                return true;
            } catch (IOException | ApiException _) {
                return false;
            } finally {
                int resumeLine = (int) attempt.getResumeLine();
                fromLine = random.nextBoolean() ? resumeLine : 1 + random.nextInt(resumeLine);
            }
        }

        private void editFile() {
            earlierVersions.add(List.copyOf(lines));
            int index = random.nextInt(lines.size() + 1);
            fromLine = Math.min(fromLine, index + 1);
            switch (index == lines.size() ? 0 : random.nextInt(5)) {
                case 0 -> lines.add(index, createLine());
                case 1 -> {
                    Line line = createLine();
                    line.fields.put(pickElement(NAMES), MALFORMED_VALUE);
                    lines.add(index, line);
                }
                case 2 -> {
                    Line line = lines.get(index);
                    Map<String, String> fields = new LinkedHashMap<>(line.fields);
                    fields.computeIfPresent(
                            pickElement(NAMES), (_, old) -> old.equals(MALFORMED_VALUE) ? old : pickElement(VALUES));
                    lines.set(index, new Line(line.key, fields, random.nextInt(60)));
                }
                case 3 -> {
                    lines.remove(index);
                    fromLine = 1;
                }
                default -> {
                    List<Line> version = pickElement(earlierVersions);
                    lines.clear();
                    lines.addAll(version);
                    fromLine = 1;
                }
            }
        }

        private Line createLine() {
            Map<String, String> fields = new LinkedHashMap<>();
            IntStream.range(0, random.nextInt(4)).forEach(_ -> fields.put(pickElement(NAMES), pickElement(VALUES)));
            return new Line(id + random.nextInt(KEY_COUNT), fields, random.nextInt(2));
        }

        private <T> T pickElement(List<T> elements) {
            return elements.get(random.nextInt(elements.size()));
        }

        /** Another import stands for the clients. Each value is new. */
        private void writeAsClients(double probability) throws InterruptedException {
            var text = new StringBuilder();
            for (int key = 0; key < KEY_COUNT; key++) {
                for (String name : NAMES) {
                    if (random.nextDouble() < probability) {
                        text.append(new Line(id + key, Map.of(name, String.valueOf(--clientValue)), 0).format());
                    }
                }
            }
            if (!text.isEmpty()) {
                admin.importState("s0", text.toString().getBytes(UTF_8), 1);
            }
        }

        private Map<String, String> findLastValues() {
            Map<String, String> values = new HashMap<>();
            lines.forEach(line -> line.fields.forEach((name, value) -> values.put(line.key + " " + name, value)));
            return values;
        }

        private Map<String, String> readState() throws InterruptedException {
            Map<String, String> state = new HashMap<>();
            for (int key = 0; key < KEY_COUNT; key++) {
                for (String name : NAMES) {
                    state.put(id + key + " " + name, "null");
                }
            }
            for (JsonNode row :
                    admin.get("/v1/services/s0/state?limit=100&prefix=" + id).path("items")) {
                row.path("fields")
                        .forEachEntry((name, value) -> state.put(row.path("key").asString() + " " + name, "" + value));
            }
            return state;
        }
    }
}
