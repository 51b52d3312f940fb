package dev.untaint.core.resubmission;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The order that the handlers' code imposes on the steps of an undone request and its descendants. */
final class ProgramOrder {
    private record Sender(long requestId, Footprint.StepPoint step) {}

    private final Map<Long, Sender> sendersByChild = new HashMap<>();
    private final Map<Long, List<Footprint.ParallelCalls>> parallelCallsByRequest = new HashMap<>();

    void addFootprint(Footprint footprint) {
        long requestId = footprint.requestId();
        footprint.sendSteps().forEach(send -> sendersByChild.put(send.childId(), new Sender(requestId, send.step())));
        if (!footprint.parallelCalls().isEmpty()) {
            parallelCallsByRequest
                    .computeIfAbsent(requestId, _ -> new ArrayList<>())
                    .addAll(footprint.parallelCalls());
        }
    }

    /** Returns whether the tree has a child request or parallel calls. */
    boolean hasConcurrency() {
        return !sendersByChild.isEmpty() || !parallelCallsByRequest.isEmpty();
    }

    /** Returns {@code step} of {@code requestId}, and the step of each ancestor whose send led to it, by request. */
    Map<Long, Footprint.StepPoint> collectCauses(long requestId, Footprint.StepPoint step) {
        Map<Long, Footprint.StepPoint> causes = new HashMap<>();
        var cause = new Sender(requestId, step);
        while (cause != null && causes.putIfAbsent(cause.requestId, cause.step) == null) {
            cause = sendersByChild.get(cause.requestId);
        }
        return causes;
    }

    /** Returns whether {@code step} of {@code requestId} ends before the step with {@code causes} in every run. */
    boolean precedesStep(long requestId, Footprint.StepPoint step, Map<Long, Footprint.StepPoint> causes) {
        Footprint.StepPoint cause = causes.get(requestId);
        return cause != null
                && step.timestamp() <= cause.timestamp()
                && !areParallel(requestId, step.callPath(), cause.callPath());
    }

    /** Returns whether the two calls are, or descend from, two callees of one step. */
    private boolean areParallel(long requestId, String firstPath, String secondPath) {
        List<Footprint.ParallelCalls> parallelCalls = parallelCallsByRequest.get(requestId);
        if (parallelCalls == null || firstPath.isEmpty() || secondPath.isEmpty()) {
            return false;
        }
        List<String> first = List.of(firstPath.split("\\.", -1));
        List<String> second = List.of(secondPath.split("\\.", -1));
        for (int depth = 0; depth < Math.min(first.size(), second.size()); depth++) {
            if (!first.get(depth).equals(second.get(depth))) {
                String callerPath = String.join(".", first.subList(0, depth));
                int firstIndex = parseCalleeIndex(first.get(depth));
                int secondIndex = parseCalleeIndex(second.get(depth));
                return parallelCalls.stream()
                        .anyMatch(calls -> calls.callerPath().equals(callerPath)
                                && calls.hasCallee(firstIndex)
                                && calls.hasCallee(secondIndex));
            }
        }
        return false;
    }

    /** Returns -1 if {@code text} is no index. A compromised service can record any call path. */
    private static int parseCalleeIndex(String text) {
        try {
            return Integer.parseInt(text);
        } catch (NumberFormatException _) {
            return -1;
        }
    }
}
