package dev.untaint.benchmarks.breakdown;

import static dev.untaint.benchmarks.breakdown.MarkdownTable.formatNumber;
import static dev.untaint.benchmarks.breakdown.MarkdownTable.formatPercent;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Formats what the machines and the nodes' threads did in each phase, until 90% had ended it, and in its tail. */
record MachineTables(Recording recording, List<ClusterPhase> phases) {
    /** A shorter window has less than one sample. */
    private static final long MIN_WINDOW_MILLIS = 100;

    /** The threads of one log node, or of all service processes of one machine. */
    private record Owner(String name, Samples samples) {}

    String formatMachines() {
        var table = new MarkdownTable(List.of(
                "window",
                "machines",
                "user",
                "system",
                "interrupts",
                "steal",
                "disk wait",
                "idle",
                "busiest",
                "read MB/s",
                "reads/s",
                "written MB/s",
                "disk busy",
                "sent MB/s",
                "packets/s",
                "CPU stall",
                "I/O stall",
                "memory stall"));
        Map<String, List<Samples>> machinesByRole = new LinkedHashMap<>();
        List<Samples> listed = new ArrayList<>();
        listOwnersByRole().forEach((role, owners) -> {
            List<Samples> machines = owners.stream()
                    .map(Owner::samples)
                    .distinct()
                    .filter(samples -> !listed.contains(samples))
                    .toList();
            listed.addAll(machines);
            if (!machines.isEmpty()) {
                machinesByRole.put(recording.samples().size() == 1 ? "1" : machines.size() + " " + role, machines);
            }
        });
        listWindows()
                .forEach((label, window) -> machinesByRole.forEach(
                        (role, machines) -> table.addRow(createMachineRow(label, role, machines, window))));
        return table.formatSection(
                "Machines",
                "Means per machine. The first six add up to its cores' time, and interrupts are mostly the network."
                        + " `busiest` is the highest sum of the first three. A stall is the time in which some thread"
                        + " waited. Windows below " + MIN_WINDOW_MILLIS + " ms are left out.");
    }

    String formatThreads() {
        List<String> headers = new ArrayList<>(List.of("window", "nodes"));
        Arrays.stream(ThreadKind.values())
                .forEach(kind -> headers.add(kind.getLabel().replace('_', ' ')));
        headers.addAll(List.of("background on disk", "most background", "busiest event loop"));
        var table = new MarkdownTable(headers);
        Map<String, List<Owner>> ownersByRole = listOwnersByRole();
        listWindows()
                .forEach((label, window) -> ownersByRole.forEach(
                        (role, owners) -> table.addRow(createThreadRow(label, role, owners, window))));
        return table.formatSection(
                "Threads",
                "Running threads, and in brackets those that waited for a core: the mean per log node, or per machine"
                        + " for services. The last two are maxima. Tracers and replay engines are background threads.");
    }

    private Map<String, Window> listWindows() {
        Map<String, Window> windows = new LinkedHashMap<>();
        windows.put("before", Recording.BASELINE);
        for (ClusterPhase phase : phases) {
            Window body = phase.getBodyWindow();
            for (Window window :
                    List.of(body, new Window(body.endMillis(), phase.window().endMillis()))) {
                if (window.getMillis() >= MIN_WINDOW_MILLIS) {
                    windows.put(
                            "%s%s: %s-%s"
                                    .formatted(
                                            phase.label(),
                                            window.equals(body) ? "" : ", tail",
                                            formatNumber(window.startMillis()),
                                            formatNumber(window.endMillis())),
                            window);
                }
            }
        }
        return windows;
    }

    private Map<String, List<Owner>> listOwnersByRole() {
        Map<String, List<Owner>> owners = new LinkedHashMap<>();
        owners.put("leaders", listLogOwners(true));
        owners.put("followers", listLogOwners(false));
        owners.put(
                "services",
                recording.samples().values().stream()
                        .filter(samples ->
                                samples.counters().containsKey(Counters.getBusiestLoopName(Counters.SERVICES)))
                        .map(samples -> new Owner(Counters.SERVICES, samples))
                        .toList());
        owners.values().removeIf(List::isEmpty);
        return owners;
    }

    private List<Owner> listLogOwners(boolean hasLed) {
        return recording.logNodes().stream()
                .filter(name -> recording.timelines().containsKey(name) == hasLed)
                .filter(name -> recording.findSamples(name) != null)
                .map(name -> new Owner(name, Objects.requireNonNull(recording.findSamples(name))))
                .toList();
    }

    private static List<String> createMachineRow(String label, String role, List<Samples> machines, Window window) {
        CpuShares shares = CpuShares.compute(machines, window);
        ToDoubleFunction<String> rates = name -> getMean(machines, samples -> samples.getRate(name, window));
        return List.of(
                label,
                role,
                formatPercent(shares.user()),
                formatPercent(shares.system()),
                formatPercent(shares.interrupts()),
                formatPercent(shares.steal()),
                formatPercent(shares.diskWait()),
                formatPercent(shares.idle()),
                formatPercent(getMax(
                        machines,
                        samples -> CpuShares.compute(List.of(samples), window).getBusy())),
                formatNumber(rates.applyAsDouble(Counters.DISK_READ_BYTES), 1),
                formatNumber(1e6 * rates.applyAsDouble(Counters.DISK_READS), 0),
                formatNumber(rates.applyAsDouble(Counters.DISK_WRITTEN_BYTES), 1),
                formatPercent(rates.applyAsDouble(Counters.DISK_BUSY)),
                formatNumber(rates.applyAsDouble(Counters.SENT_BYTES), 1),
                formatNumber(1e6 * rates.applyAsDouble(Counters.PACKETS), 0),
                formatPercent(rates.applyAsDouble(Counters.CPU_STALL)),
                formatPercent(rates.applyAsDouble(Counters.IO_STALL)),
                formatPercent(rates.applyAsDouble(Counters.MEMORY_STALL)));
    }

    private static List<String> createThreadRow(String label, String role, List<Owner> owners, Window window) {
        List<String> row = new ArrayList<>(List.of(label, owners.size() + " " + role));
        for (ThreadKind kind : ThreadKind.values()) {
            double running = getMean(owners, createRate(name -> Counters.getRunName(name, kind), window));
            double queued = getMean(owners, createRate(name -> Counters.getQueuedName(name, kind), window));
            row.add(running + queued < 0.005 ? "" : formatNumber(running, 2) + " (" + formatNumber(queued, 2) + ")");
        }
        Stream.of(
                        getMean(owners, createRate(Counters::getDiskWaitName, window)),
                        getMax(owners, createRate(name -> Counters.getRunName(name, ThreadKind.BACKGROUND), window)),
                        getMax(owners, createRate(Counters::getBusiestLoopName, window)))
                .forEach(value -> row.add(formatNumber(value, 2)));
        return row;
    }

    private static ToDoubleFunction<Owner> createRate(UnaryOperator<String> getCounterName, Window window) {
        return owner -> owner.samples.getRate(getCounterName.apply(owner.name), window);
    }

    private static <T> double getMean(Collection<T> items, ToDoubleFunction<T> getValue) {
        return items.stream().mapToDouble(getValue).average().orElse(0);
    }

    private static <T> double getMax(Collection<T> items, ToDoubleFunction<T> getValue) {
        return items.stream().mapToDouble(getValue).max().orElse(0);
    }
}
