package dev.untaint.benchmarks.breakdown;

import static dev.untaint.benchmarks.breakdown.ClusterPhase.getQuantile;
import static dev.untaint.benchmarks.breakdown.MarkdownTable.formatNumber;
import static dev.untaint.benchmarks.breakdown.MarkdownTable.formatPercent;

import dev.untaint.benchmarks.breakdown.ClusterPhase.Subject;
import dev.untaint.control.group.RepairTimeline.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Formats when the groups and shards ended each step, and what the leaders' tracers spent their time on. */
record PhaseTables(Recording recording, List<ClusterPhase> phases) {
    private static final Pattern TIME_FORMAT = Pattern.compile("(?<name>[a-z_]+)=(?<millis>\\d+)");

    /** Up to this many subjects of a step's tail are described, if the tail is not short. */
    private static final int MAX_LAST_SUBJECTS = 3;

    private static final long SHORT_TAIL_MILLIS = 50;

    /** A part of a tracer's time is listed if it took this share of the phase on some leader. */
    private static final double MIN_TIME_SHARE = 0.02;

    String formatSteps() {
        var table = new MarkdownTable(List.of(
                "phase", "from", "to", "step", "count", "half", "90%", "last", "pending", "median work", "the last"));
        for (ClusterPhase phase : phases) {
            Window window = phase.window();
            table.addRow(List.of(phase.label(), formatNumber(window.startMillis()), formatNumber(window.endMillis())));
            phase.steps().forEach((step, subjects) -> table.addRow(createStepRow(window, step, subjects)));
        }
        return table.formatSection(
                "Phases",
                "Milliseconds since the submission at which half, 90% and all of the groups or shards had ended a step"
                        + " for the last time. `pending` is how long they spent in it: median, 90% and longest."
                        + " A group has its leader's name. The shares are those of its machine's cores in the phase.");
    }

    String formatTimes() {
        var table = new MarkdownTable(List.of("phase", "part", "median", "90%", "longest", "on"));
        for (ClusterPhase phase : phases) {
            parseTimes(phase.times()).forEach((name, millisByLeader) -> {
                List<Map.Entry<String, Long>> sorted = phase.times().keySet().stream()
                        .map(leader -> Map.entry(leader, millisByLeader.getOrDefault(leader, 0L)))
                        .sorted(Map.Entry.comparingByValue())
                        .toList();
                long longestMillis = sorted.getLast().getValue();
                if (longestMillis >= MIN_TIME_SHARE * Math.max(phase.window().getMillis(), recording.endMillis() / 4)) {
                    table.addRow(List.of(
                            phase.label(),
                            "`" + name + "`",
                            formatNumber(getQuantile(sorted, 0.5).getValue()),
                            formatNumber(getQuantile(sorted, 0.9).getValue()),
                            formatNumber(longestMillis),
                            sorted.getLast().getKey()));
                }
            });
        }
        return table.formatSection(
                "Tracers",
                "Elapsed milliseconds of the leaders' tracers or replay engines. `idle` is waiting for other groups or"
                        + " for shards, and `paused` is leaving the CPU to live traffic.");
    }

    private static Map<String, Map<String, Long>> parseTimes(Map<String, String> textsByLeader) {
        Map<String, Map<String, Long>> times = new LinkedHashMap<>();
        textsByLeader.forEach((leader, text) -> TIME_FORMAT
                .matcher(text)
                .results()
                .forEach(match -> times.computeIfAbsent(match.group("name"), _ -> new LinkedHashMap<>())
                        .merge(leader, Long.parseLong(match.group("millis")), Long::sum)));
        return times;
    }

    private List<String> createStepRow(Window window, Step step, List<Subject> subjects) {
        List<Long> pendingMillis =
                subjects.stream().map(Subject::pendingMillis).sorted().toList();
        List<Long> work = subjects.stream().map(Subject::work).sorted().toList();
        long tailMillis =
                subjects.getLast().endMillis() - getQuantile(subjects, 0.5).endMillis();
        List<Subject> last = new ArrayList<>(subjects.reversed()
                .subList(0, Math.min(subjects.size(), tailMillis < SHORT_TAIL_MILLIS ? 1 : MAX_LAST_SUBJECTS)));
        // All tracers become idle with the last member, so the one that the others waited for is the longest pending.
        Subject longest = subjects.stream()
                .max(Comparator.comparingLong(Subject::pendingMillis))
                .orElseThrow();
        if (step == Step.TRACED && !last.contains(longest)) {
            last.add(longest);
        }
        return List.of(
                "",
                "",
                "",
                step.name().toLowerCase(Locale.ROOT).replace('_', ' '),
                formatNumber(subjects.size()),
                formatEnd(getQuantile(subjects, 0.5)),
                formatEnd(getQuantile(subjects, 0.9)),
                formatEnd(subjects.getLast()),
                formatNumber(getQuantile(pendingMillis, 0.5)) + "; " + formatNumber(getQuantile(pendingMillis, 0.9))
                        + "; " + formatNumber(pendingMillis.getLast()),
                step.getWorkUnit().isEmpty() ? "" : formatNumber(getQuantile(work, 0.5)) + " " + step.getWorkUnit(),
                last.stream()
                        .map(subject -> describeSubject(window, step, subject))
                        .collect(Collectors.joining("; ")));
    }

    private static String formatEnd(Subject subject) {
        return subject.hasEnded() ? formatNumber(subject.endMillis()) : "never";
    }

    private String describeSubject(Window phaseWindow, Step step, Subject subject) {
        List<String> facts = new ArrayList<>();
        if (!step.getWorkUnit().isEmpty()) {
            facts.add("work " + formatNumber(subject.work()));
        }
        facts.add("pending " + formatNumber(subject.pendingMillis()));
        Samples samples = recording.findSamples(subject.name());
        if (samples != null && recording.samples().size() > 1) {
            CpuShares shares =
                    CpuShares.compute(List.of(samples), new Window(phaseWindow.startMillis(), subject.endMillis()));
            facts.add(recording.hosts().get(subject.name()) + " busy " + formatPercent(shares.getBusy()));
            facts.add("steal " + formatPercent(shares.steal()));
            facts.add("disk " + formatPercent(shares.diskWait()));
        }
        return subject.name() + " (" + String.join(", ", facts) + ")";
    }
}
