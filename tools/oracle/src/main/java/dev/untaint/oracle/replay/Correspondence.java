package dev.untaint.oracle.replay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Names the sleeps and calls of one execution of a call. Those with equal names correspond. */
final class Correspondence {
    /** The nth sleep of one duration. */
    private record SleepName(long durationMillis, int occurrence) {}

    /** The nth call to {@code callee} since {@code sleep}, which is null before the first one. */
    private record CallName(@Nullable SleepName sleep, Object callee, int occurrence) {}

    /** The names of what one step waits for: {@code calls} by their targets, and {@code steps} on any key. */
    private record WaitNames(List<Object> calls, List<Object> steps) {}

    /** {@code callees} has the original of each call, or null. */
    record Match(List<@Nullable CallTrace> callees, CallTrace.Link link) {}

    private final Map<Object, CallTrace> originalCallees = new HashMap<>();
    private final Map<Object, Integer> originalStepIndexes = new HashMap<>();
    private final Counter counter = new Counter();

    /** Both must have been reproduced. Every step of {@code trace} has ended with a wait. */
    Correspondence(@Nullable CallTrace original, CallTrace trace) {
        Counter originalCounter = new Counter();
        for (int index = 0; original != null && index < original.steps.size() - 1; index++) {
            StepTrace step = original.steps.get(index);
            WaitNames names = originalCounter.nameWait(step);
            for (int callee = 0; callee < names.calls.size(); callee++) {
                originalCallees.put(names.calls.get(callee), step.callees().get(callee));
            }
            for (Object name : names.steps) {
                originalStepIndexes.put(name, index + 1);
            }
        }
        trace.steps.forEach(counter::nameWait);
    }

    CallTrace.Link matchSleep(long durationMillis) {
        int index = findLatestStep(counter.nameSleep(durationMillis));
        return new CallTrace.Link(index, index == CallTrace.Link.NO_STEP ? durationMillis : CallTrace.Link.NO_SLEEP);
    }

    Match matchCalls(List<Target> targets) {
        WaitNames names = counter.nameCalls(targets);
        List<@Nullable CallTrace> callees = new ArrayList<>();
        names.calls.forEach(name -> callees.add(originalCallees.get(name)));
        return new Match(callees, new CallTrace.Link(findLatestStep(names), CallTrace.Link.NO_SLEEP));
    }

    private int findLatestStep(WaitNames names) {
        return names.steps.stream()
                .mapToInt(name -> originalStepIndexes.getOrDefault(name, CallTrace.Link.NO_STEP))
                .max()
                .orElse(CallTrace.Link.NO_STEP);
    }

    private static final class Counter {
        private final Map<Long, Integer> sleepCounts = new HashMap<>();
        private final Map<Object, Integer> callCounts = new HashMap<>();
        private @Nullable SleepName lastSleep;

        WaitNames nameWait(StepTrace step) {
            return step.callees().isEmpty()
                    ? nameSleep(step.sleepMillis())
                    : nameCalls(step.callees().stream()
                            .map(callee -> Objects.requireNonNull(callee.findTarget()))
                            .toList());
        }

        WaitNames nameSleep(long durationMillis) {
            SleepName name = new SleepName(durationMillis, sleepCounts.merge(durationMillis, 1, Integer::sum));
            lastSleep = name;
            callCounts.clear();
            return new WaitNames(List.of(), List.of(name));
        }

        WaitNames nameCalls(List<Target> targets) {
            WaitNames names = new WaitNames(new ArrayList<>(), new ArrayList<>());
            for (Target target : targets) {
                names.calls.add(nameCall(target));
                names.steps.add(nameCall(List.of(target.key().service(), target.handler())));
            }
            return names;
        }

        private CallName nameCall(Object callee) {
            return new CallName(lastSleep, callee, callCounts.merge(callee, 1, Integer::sum));
        }
    }
}
