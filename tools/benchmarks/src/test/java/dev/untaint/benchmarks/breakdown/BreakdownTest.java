package dev.untaint.benchmarks.breakdown;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.group.RepairTimeline.Phase;
import dev.untaint.control.group.RepairTimeline.Progress;
import dev.untaint.control.group.RepairTimeline.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class BreakdownTest {
    @TempDir
    Path directory;

    /** Ten shards have their feeds after 100 to 900 ms, and 2,000 ms. The leader's 4 cores idle after 1,000 ms. */
    private static Breakdown createBreakdown() {
        List<Progress> steps = new ArrayList<>();
        for (long index = 1; index <= 10; index++) {
            long endMillis = index == 10 ? 2_000 : 100 * index;
            steps.add(new Progress(Step.STAGED, "shard-" + index, endMillis, endMillis - 20, 7 * index));
        }
        List<Phase> phases = List.of(
                new Phase("a", "TRACE_AND_STAGE", 1, 20, "idle=300 fold=1500/3000", steps),
                new Phase("b", "PREPARE", 1, 2_010, "", List.of(new Progress(Step.PREPARED, null, null, 90, 0))));
        var samples = new Samples(
                4,
                new long[] {-2_000_000, 0, 1_000_000, 3_000_000},
                Map.of(
                        Counters.CPU_USER,
                        new long[] {0, 2_000_000, 5_000_000, 5_000_000},
                        Counters.CPU_IDLE,
                        new long[] {0, 6_000_000, 7_000_000, 15_000_000},
                        Counters.DISK_READ_BYTES,
                        new long[] {0, 0, 500_000_000, 500_000_000}));
        return new Breakdown(new Recording(
                null,
                2_100,
                Map.of("log-0-0", phases),
                Map.of("log-0-0", "a", "log-0-1", "b"),
                List.of("log-0-0", "log-0-1"),
                Map.of("a", samples),
                Map.of("a", new DiskSpeed(1_000_000_000, 100, 1_000)),
                Map.of("a", 1_000L),
                List.of("samples of b: timeout")));
    }

    @Test
    void tablesSeparateTheTailFromTheFirstNinetyPercent() {
        assertThat(createBreakdown().toMarkdown())
                .contains(
                        "not done after 2,100 ms",
                        "samples of b: timeout",
                        "| creation | 0 | 20 |",
                        "| round 1 | 20 | 2,010 |",
                        "| staged | 10 | 500 | 900 | 2,000 | 480; 880; 1,980 | 35 feed bytes | shard-10 (work 70, ",
                        "| prepared | 1 | never | never | never |",
                        "| round 1 | `fold` | 1,500 | 1,500 | 1,500 | log-0-0 |",
                        "| round 1: 20-900 | 1 | 75% | 0% | 0% | 0% | 0% | 25% | 75% | 500.0 |",
                        "| round 1, tail: 900-2,010 | 1 | 7% |");
    }

    @Test
    void limitsCountOnlyWhatTheRepairAddedToTheLiveTraffic() {
        assertThat(createBreakdown().toMarkdown())
                .contains(
                        "| 0.9 CPU s | 3.0 of 4 cores were idle before | 300 |",
                        "| 500 MB read | 1 at 1,000 MB/s; a page takes 100 us | 500 |",
                        "| round trip 1,000 us, sync 1,000 us | 23 |");
    }

    @Test
    void jsonHasTheGrowthInEachInterval() {
        JsonNode json = Breakdown.MAPPER.readTree(createBreakdown().toJson());

        JsonNode series = json.requiredAt("/machines/a/growths/cpu_user_millis");
        assertThat(series).hasSize(41);
        assertThat(List.of(series.get(19), series.get(20), series.get(30)))
                .map(JsonNode::intValue)
                .containsExactly(100, 300, 0);
    }

    @Test
    void machineCountersCoverOnlyTheGivenCoresDisksAndInterface() throws IOException {
        writeFile("stat", "cpu  99 0 0 0 0 0 0 0\ncpu0 50 0 0 0 0 0 0 0\ncpu1 1 2 3 4 5 6 7 8 0 0\nintr 1\n");
        writeFile("diskstats", " 254 0 vda 1 0 2 0 0 0 3 0 0 4 0\n 254 1 vda1 1 0 2 0 0 0 3 0 0 4 0\n");
        writeFile("net/dev", "Inter-| Receive\n lo: 9 9 0 0 0 0 0 0 9 9\n eth0:10 1 0 0 0 0 0 0 20 2\n");
        var machine = new MachineCounters(directory, MachineCounters.parseCores("1-2,5"), Set.of("vda"), "eth0");

        assertThat(machine.readCounters())
                .containsEntry(Counters.CPU_USER, 30_000L)
                .containsEntry(Counters.CPU_IO_WAIT, 50_000L)
                .containsEntry(Counters.CPU_INTERRUPT, 130_000L)
                .containsEntry(Counters.CPU_STEAL, 80_000L)
                .containsEntry(Counters.DISK_READ_BYTES, 1_024L)
                .containsEntry(Counters.DISK_BUSY, 4_000L)
                .containsEntry(Counters.SENT_BYTES, 20L)
                .containsEntry(Counters.PACKETS, 3L);
    }

    @Test
    void threadsAreSummedByKindAndKeepTheirTimeWhenTheyEnd() throws IOException {
        Map<String, Long> totals = new HashMap<>();
        writeThread("1", "log-10-0-loop-2", "5000 1000 1");
        writeThread("2", "background-31", "7000 0 1");
        try (var process = new ProcessThreads("log-10-0", true, directory)) {
            process.sampleThreads(100, (name, growth) -> totals.merge(name, growth, Long::sum));
            writeThread("1", "log-10-0-loop-2", "8000 1000 2");
            writeThread("2", "background-31", "");
            writeThread("3", "background-32", "2000 0 1");

            assertThat(process.sampleThreads(100, (name, growth) -> totals.merge(name, growth, Long::sum)))
                    .isEqualTo(3);
        }
        assertThat(totals)
                .containsEntry("log-10-0/event_loop_run_micros", 8L)
                .containsEntry("log-10-0/event_loop_queued_micros", 1L)
                .containsEntry("log-10-0/background_run_micros", 9L)
                .containsEntry("log-10-0/background_disk_wait_micros", 200L);
    }

    private void writeThread(String id, String name, String schedulerCounters) throws IOException {
        writeFile("task/" + id + "/comm", name + "\n");
        writeFile("task/" + id + "/stat", id + " (" + name + ") D 1");
        writeFile("task/" + id + "/schedstat", schedulerCounters);
    }

    private void writeFile(String name, String content) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.resolveSibling(""));
        Files.writeString(file, content);
    }
}
