package dev.untaint.benchmarks.breakdown;

import static dev.untaint.benchmarks.breakdown.MarkdownTable.formatNumber;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Formats the least time in which the hardware could do the work that this repair did until it was done. That work is
 * what the counters grew beyond their rates under live traffic alone.
 */
record LimitTable(Recording recording) {
    /** The creation, the members, the prepare, the commit, the groups' decision, the activation, and the end. */
    private static final int COMMIT_COUNT = 7;

    /** The submission, two rounds, the feeds, the fence, its round, the prepare, the decision, the activation. */
    private static final int ROUND_TRIP_COUNT = 9;

    /** Below this, the repair takes its cores from the live traffic, and the added work says nothing. */
    private static final double MIN_IDLE_SHARE = 0.1;

    String formatLimits() {
        var table = new MarkdownTable(List.of("resource", "work", "capacity", "least ms"));
        List<Samples> logMachines = recording.logNodes().stream()
                .map(recording::findSamples)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        addCpuRow(table, "log machines' cores", logMachines);
        addCpuRow(
                table,
                "service machines' cores",
                recording.samples().values().stream()
                        .filter(samples -> !logMachines.contains(samples))
                        .toList());
        Collection<DiskSpeed> disks = recording.disks().values();
        if (!disks.isEmpty() && !logMachines.isEmpty()) {
            addDiskRows(table, logMachines, disks);
        }
        if (!recording.roundTripMicros().isEmpty()) {
            long roundTripMicros = getMedian(recording.roundTripMicros().values(), micros -> micros);
            long syncMicros = disks.isEmpty() ? 0 : getMedian(disks, DiskSpeed::syncMicros);
            table.addRow(List.of(
                    "coordination",
                    ROUND_TRIP_COUNT + " round trips, and " + COMMIT_COUNT + " commits of a round trip and a sync",
                    "round trip " + formatNumber(roundTripMicros) + " us, sync "
                            + (disks.isEmpty() ? "unknown" : formatNumber(syncMicros) + " us"),
                    formatNumber(
                            (ROUND_TRIP_COUNT * roundTripMicros + COMMIT_COUNT * (roundTripMicros + syncMicros)) / 1e3,
                            0)));
        }
        return table.formatSection(
                "Limits",
                "The work that the repair added to the live traffic's until `done`, spread evenly over the capacity."
                        + " Speeds are the medians over machines, measured before the repair.");
    }

    private void addCpuRow(MarkdownTable table, String resource, List<Samples> machines) {
        if (machines.isEmpty()) {
            return;
        }
        double micros = machines.stream()
                .mapToDouble(samples -> Stream.of(Counters.CPU_USER, Counters.CPU_SYSTEM, Counters.CPU_INTERRUPT)
                        .mapToDouble(name -> getAddedGrowth(samples, name))
                        .sum())
                .sum();
        int coreCount = machines.stream().mapToInt(Samples::coreCount).sum();
        CpuShares before = CpuShares.compute(machines, Recording.BASELINE);
        double freeCores = coreCount * (before.idle() + before.diskWait());
        table.addRow(List.of(
                resource,
                formatNumber(micros / 1e6, 1) + " CPU s",
                formatNumber(freeCores, 1) + " of " + coreCount + " cores were idle before",
                freeCores < MIN_IDLE_SHARE * coreCount ? "" : formatNumber(Math.max(0, micros) / 1e3 / freeCores, 0)));
    }

    private void addDiskRows(MarkdownTable table, List<Samples> machines, Collection<DiskSpeed> disks) {
        long bytesPerSecond = getMedian(disks, DiskSpeed::readBytesPerSecond);
        List<Double> byteCounts = machines.stream()
                .map(samples -> Math.max(0, getAddedGrowth(samples, Counters.DISK_READ_BYTES)))
                .sorted()
                .toList();
        double totalBytes = byteCounts.stream().mapToDouble(count -> count).sum();
        table.addRow(List.of(
                "log machines' disks",
                formatNumber(totalBytes / 1e6, 0) + " MB read",
                "%d at %s MB/s; a page takes %s us"
                        .formatted(
                                machines.size(),
                                formatNumber(bytesPerSecond / 1e6, 0),
                                formatNumber(getMedian(disks, DiskSpeed::readMicros))),
                formatNumber(1e3 * totalBytes / bytesPerSecond / machines.size(), 0)));
        if (machines.size() > 1) {
            table.addRow(List.of(
                    "the busiest disk alone",
                    formatNumber(byteCounts.getLast() / 1e6, 0) + " MB read",
                    "",
                    formatNumber(1e3 * byteCounts.getLast() / bytesPerSecond, 0)));
        }
    }

    private double getAddedGrowth(Samples samples, String name) {
        var window = new Window(0, Objects.requireNonNullElse(recording.doneMillis(), recording.endMillis()));
        return samples.getGrowth(name, window) - 1e3 * window.getMillis() * samples.getRate(name, Recording.BASELINE);
    }

    private static <T> long getMedian(Collection<T> items, ToLongFunction<T> getValue) {
        return ClusterPhase.getQuantile(
                items.stream().map(getValue::applyAsLong).sorted().toList(), 0.5);
    }
}
