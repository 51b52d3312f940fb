package dev.untaint.benchmarks.breakdown;

import static dev.untaint.benchmarks.breakdown.MarkdownTable.formatNumber;

import dev.untaint.control.group.RepairTimeline;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Where the time of one repair went, as {@code docs/benchmark.md} describes it. Immutable. */
public final class Breakdown {
    static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    /** The tables have the longest phases, and the JSON all. */
    private static final int MAX_PRINTED_PHASES = 12;

    private static final int MAX_PRINTED_FAILURES = 3;

    /** With this many intervals, a machine takes about 20 KB of JSON. */
    private static final int MAX_INTERVALS = 150;

    private static final long MIN_INTERVAL_MILLIS = 100;

    /** {@code growths} has each counter's growth in each interval, with times in milliseconds and sizes in KB. */
    private record MachineSeries(int coreCount, Map<String, long[]> growths) {}

    private record Document(
            @Nullable Long doneMillis,
            long endMillis,
            List<String> failures,
            Map<String, String> hosts,
            Map<String, Long> roundTripMicros,
            Map<String, DiskSpeed> disks,
            Map<String, List<RepairTimeline.Phase>> timelines,
            long seriesStartMillis,
            long seriesIntervalMillis,
            Map<String, MachineSeries> machines) {}

    private final Recording recording;

    Breakdown(Recording recording) {
        this.recording = recording;
    }

    public String toJson() {
        long startMillis = Recording.BASELINE.startMillis();
        long spanMillis = recording.endMillis() - startMillis;
        long intervalMillis = MIN_INTERVAL_MILLIS * Math.ceilDiv(spanMillis, MIN_INTERVAL_MILLIS * MAX_INTERVALS);
        List<Window> windows = IntStream.range(0, (int) Math.ceilDiv(spanMillis, intervalMillis))
                .mapToObj(index ->
                        new Window(startMillis + index * intervalMillis, startMillis + (index + 1) * intervalMillis))
                .toList();
        Map<String, MachineSeries> machines = new TreeMap<>();
        recording.samples().forEach((host, samples) -> machines.put(host, createSeries(samples, windows)));
        return MAPPER.writeValueAsString(new Document(
                        recording.doneMillis(),
                        recording.endMillis(),
                        recording.failures(),
                        recording.hosts(),
                        recording.roundTripMicros(),
                        recording.disks(),
                        recording.timelines(),
                        startMillis,
                        intervalMillis,
                        machines))
                + "\n";
    }

    public String toMarkdown() {
        List<ClusterPhase> allPhases = ClusterPhase.mergeTimelines(recording.timelines(), recording.endMillis());
        List<ClusterPhase> longest = allPhases.stream()
                .sorted(Comparator.comparingLong(phase -> -phase.window().getMillis()))
                .limit(MAX_PRINTED_PHASES)
                .toList();
        List<ClusterPhase> phases = allPhases.stream().filter(longest::contains).toList();
        var phaseTables = new PhaseTables(recording, phases);
        var machineTables = new MachineTables(recording, phases);
        return describeRun(allPhases.size() - phases.size())
                + new LimitTable(recording).formatLimits()
                + phaseTables.formatSteps()
                + phaseTables.formatTimes()
                + machineTables.formatMachines()
                + machineTables.formatThreads();
    }

    private String describeRun(int omittedPhaseCount) {
        var text = new StringBuilder("## Where the time went\n\n");
        Long doneMillis = recording.doneMillis();
        text.append(
                        doneMillis == null
                                ? "The repair was not done after "
                                : "The repair was done after " + formatNumber(doneMillis) + " ms, and swept after ")
                .append(formatNumber(recording.endMillis()))
                .append(" ms.");
        if (omittedPhaseCount > 0) {
            text.append(" The tables omit its %d shortest phases.".formatted(omittedPhaseCount));
        }
        recording.samples().values().stream()
                .mapToDouble(samples -> samples.getRate(Counters.SAMPLER, new Window(0, recording.endMillis())))
                .average()
                .ifPresent(
                        cores -> text.append(" Sampling took %s cores per machine.".formatted(formatNumber(cores, 2))));
        List<String> failures = recording.failures();
        if (!failures.isEmpty()) {
            text.append("\nMissing measurements: %d, such as ".formatted(failures.size()))
                    .append(String.join("; ", failures.subList(0, Math.min(failures.size(), MAX_PRINTED_FAILURES))));
        }
        return text.append('\n').toString();
    }

    private static MachineSeries createSeries(Samples samples, List<Window> windows) {
        Map<String, long[]> growths = new TreeMap<>();
        for (String name : samples.counters().keySet()) {
            String scaledName = name.replace("_micros", "_millis").replace("_bytes", "_kilobytes");
            double scale = scaledName.equals(name) ? 1 : 1e-3;
            long[] values = windows.stream()
                    .mapToLong(window -> Math.round(scale * samples.getGrowth(name, window)))
                    .toArray();
            if (Arrays.stream(values).anyMatch(value -> value != 0)) {
                growths.put(scaledName, values);
            }
        }
        return new MachineSeries(samples.coreCount(), growths);
    }
}
