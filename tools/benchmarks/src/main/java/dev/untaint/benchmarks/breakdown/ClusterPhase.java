package dev.untaint.benchmarks.breakdown;

import dev.untaint.control.group.RepairTimeline;
import dev.untaint.control.group.RepairTimeline.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * One phase of a repair on all leaders. It lasts from its start on the first leader until the next phase starts.
 *
 * @param steps each step's subjects, in the order in which they ended it
 * @param times the text of each leader
 */
record ClusterPhase(String label, Window window, Map<Step, List<Subject>> steps, Map<String, String> times) {
    /** A log group, named after its leader, or a shard. One that never ended its step has the end of the phase. */
    record Subject(String name, boolean hasEnded, long endMillis, long pendingMillis, long work) {}

    /** Returns phases that cover the time from the submission to {@code endMillis} without a gap. */
    static List<ClusterPhase> mergeTimelines(Map<String, List<RepairTimeline.Phase>> timelines, long endMillis) {
        Map<String, Map<String, RepairTimeline.Phase>> partsByKey = new HashMap<>();
        timelines.forEach((leader, phases) -> phases.forEach(phase ->
                partsByKey.computeIfAbsent(phase.key(), _ -> new TreeMap<>()).put(leader, phase)));
        List<Map<String, RepairTimeline.Phase>> sorted = partsByKey.values().stream()
                .sorted(Comparator.comparingLong(ClusterPhase::getStartMillis)
                        .thenComparingLong(
                                parts -> parts.values().iterator().next().round()))
                .toList();
        List<ClusterPhase> phases = new ArrayList<>();
        long startMillis = sorted.isEmpty() ? endMillis : Math.max(0, getStartMillis(sorted.getFirst()));
        phases.add(new ClusterPhase("creation", new Window(0, startMillis), Map.of(), Map.of()));
        for (int index = 0; index < sorted.size(); index++) {
            long nextMillis = Math.max(
                    startMillis, index + 1 < sorted.size() ? getStartMillis(sorted.get(index + 1)) : endMillis);
            phases.add(mergeParts(sorted.get(index), new Window(startMillis, nextMillis)));
            startMillis = nextMillis;
        }
        return phases;
    }

    /** Returns the element below which {@code share} of the {@code sorted} ones lie, itself included. */
    static <T> T getQuantile(List<T> sorted, double share) {
        return sorted.get(Math.max(0, (int) Math.ceil(share * sorted.size() - 1e-9) - 1));
    }

    /** Returns the part of the phase until 90% of the subjects had ended each step. */
    Window getBodyWindow() {
        long endMillis = steps.values().stream()
                .mapToLong(subjects -> getQuantile(subjects, 0.9).endMillis)
                .max()
                .orElse(window.endMillis());
        return new Window(window.startMillis(), Math.clamp(endMillis, window.startMillis(), window.endMillis()));
    }

    private static long getStartMillis(Map<String, RepairTimeline.Phase> parts) {
        return parts.values().stream()
                .mapToLong(RepairTimeline.Phase::startMillis)
                .min()
                .orElseThrow();
    }

    private static ClusterPhase mergeParts(Map<String, RepairTimeline.Phase> parts, Window window) {
        Map<Step, Map<String, Subject>> subjectsByStep = new EnumMap<>(Step.class);
        Map<String, String> times = new TreeMap<>();
        parts.forEach((leader, part) -> {
            if (!part.times().isEmpty()) {
                times.put(leader, part.times());
            }
            for (RepairTimeline.Progress progress : part.steps()) {
                var subject = new Subject(
                        Objects.requireNonNullElse(progress.shard(), leader),
                        progress.endMillis() != null,
                        Objects.requireNonNullElse(progress.endMillis(), window.endMillis()),
                        progress.pendingMillis(),
                        progress.work());
                // After a failover, two leaders have seen the same shard.
                subjectsByStep
                        .computeIfAbsent(progress.step(), _ -> new TreeMap<>())
                        .merge(subject.name, subject, (old, next) -> old.endMillis <= next.endMillis ? old : next);
            }
        });
        Map<Step, List<Subject>> steps = new EnumMap<>(Step.class);
        subjectsByStep.forEach((step, subjects) -> steps.put(
                step,
                subjects.values().stream()
                        .sorted(Comparator.comparingLong(Subject::endMillis).thenComparingLong(Subject::pendingMillis))
                        .toList()));
        return new ClusterPhase(createLabel(parts.values().iterator().next()), window, steps, times);
    }

    private static String createLabel(RepairTimeline.Phase phase) {
        return switch (phase.name()) {
            case "PREPARE" -> "commit";
            case RepairTimeline.FINISH_PHASE -> "finish";
            case "DRAIN" -> "round " + phase.round() + ", drain";
            case "FENCE" -> "round " + phase.round() + ", fenced";
            default -> "round " + phase.round();
        };
    }
}
