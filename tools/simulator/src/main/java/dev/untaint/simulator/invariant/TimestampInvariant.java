package dev.untaint.simulator.invariant;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Suspension;
import dev.untaint.model.repair.Closure;
import dev.untaint.simulator.workload.ExecutedStep;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Timestamps are unique, and increase along a stream, a key, calls, replies, sends and cutovers. So do epochs. */
final class TimestampInvariant implements Invariant {
    @Override
    public String getPromise() {
        return "timestamps";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        Set<Long> timestamps = new HashSet<>();
        Map<Object, StreamRecord.Step> lastSteps = new HashMap<>();
        Map<Long, StreamRecord.Step> sendingSteps = new HashMap<>();
        Map<Long, List<StreamRecord.Step>> stepsByRequest = new LinkedHashMap<>();
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            if (step.timestamp() == Timestamps.NONE || !timestamps.add(step.timestamp())) {
                report.accept("a timestamp is missing or repeated in " + durable);
            }
            for (Closure closure : run.model().getClosures()) {
                if ((step.epoch() < closure.epoch()) != (step.timestamp() < closure.getCutoverTimestamp())) {
                    report.accept("the cutover of epoch " + closure.epoch() + " has the timestamp "
                            + closure.getCutoverTimestamp() + ", on the wrong side of " + durable);
                }
            }
            checkOrder(lastSteps.put(durable.shard().id(), step), step, report);
            checkOrder(lastSteps.put(new ServiceKey(durable.shard().service(), step.key()), step), step, report);
            checkOrder(sendingSteps.get(step.request().id()), step, report);
            for (Op op : step.ops()) {
                if (op instanceof Op.Send send) {
                    sendingSteps.put(send.childId(), step);
                }
            }
            stepsByRequest
                    .computeIfAbsent(step.request().id(), _ -> new ArrayList<>())
                    .add(step);
        });
        stepsByRequest
                .values()
                .forEach(steps -> checkCalls(
                        steps.stream()
                                .filter(step -> !ExecutedStep.isAborted(step))
                                .toList(),
                        report));
    }

    /** The recorded replies tell between which records of its caller a callee ran. */
    private static void checkCalls(List<StreamRecord.Step> steps, Consumer<String> report) {
        Map<String, Integer> calleeCounts = new HashMap<>();
        Map<String, StreamRecord.Step> previousSteps = new HashMap<>();
        for (StreamRecord.Step step : steps) {
            StreamRecord.Step previous = previousSteps.put(step.callPath(), step);
            for (RecordedOutput reply : step.details().suspensions().stream()
                    .filter(suspension -> suspension.kind() == Suspension.Kind.CALLS)
                    .flatMap(suspension -> suspension.replies().stream())
                    .toList()) {
                int index = calleeCounts.merge(step.callPath(), 1, Integer::sum) - 1;
                String prefix = (step.callPath().isEmpty() ? "" : step.callPath() + ".") + index + ".";
                for (StreamRecord.Step nested : steps) {
                    if ((nested.callPath() + ".").startsWith(prefix)) {
                        checkOrder(previous, nested, report);
                    }
                    // A callee that has not answered may still run.
                    if (prefix.equals(nested.callPath() + ".")
                            && !reply.outcome().isInterruption()) {
                        checkOrder(nested, step, report);
                    }
                }
            }
        }
    }

    private static void checkOrder(
            StreamRecord.@Nullable Step earlier, StreamRecord.Step later, Consumer<String> report) {
        if (earlier != null && (earlier.timestamp() >= later.timestamp() || earlier.epoch() > later.epoch())) {
            report.accept(later + " does not follow " + earlier);
        }
    }
}
