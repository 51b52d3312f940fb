package dev.untaint.benchmarks;

import dev.untaint.benchmarks.BenchmarkResult.StateChange;
import dev.untaint.benchmarks.figures.Interval;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A finished repair of the attack, as a polling client saw it.
 *
 * @param interval from submitting the repair until a poll returned {@code done}
 */
record RepairRun(RepairStatus status, Interval interval, List<StateChange> states) {

    /** Submits the repair and waits until it is done. */
    static RepairRun run(AdminClient admin, Duration timeout, Consumer<String> progress) throws InterruptedException {
        long startNanos = System.nanoTime();
        String id = admin.createRepair(Selector.ofPrincipal(Workload.ATTACKER), true);
        var states = new ArrayList<StateChange>();
        RepairStatus status = admin.awaitRepair(id, polled -> {
            Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
            if (states.isEmpty() || !states.getLast().state().equals(polled.getState())) {
                states.add(new StateChange(polled.getState(), elapsed.toMillis()));
                progress.accept("  repair %s after %,d ms: %,d requests tainted%s"
                        .formatted(
                                polled.getState(),
                                elapsed.toMillis(),
                                polled.getTaintedRequests(),
                                polled.getBlockedOn().isEmpty() ? "" : ", waiting for " + polled.getBlockedOn()));
            }
            return elapsed.compareTo(timeout) > 0;
        });
        var interval = new Interval(startNanos, System.nanoTime());
        if (!status.isDone()) {
            throw new BenchmarkException(
                    "the repair is not done after %.1f s: %s".formatted(interval.getSeconds(), status.json()));
        }
        return new RepairRun(status, interval, states);
    }

    double getPlanSeconds() {
        return status.json().required("plan_seconds").asDouble();
    }

    long getLongestHoldMillis() {
        return status.json().required("longest_hold_millis").asLong();
    }

    String describeTimings() {
        return "repair_seconds %.2f, plan_seconds %.2f, longest_hold_millis %d, tainted_requests %d, changed_fields %d"
                .formatted(
                        interval.getSeconds(),
                        getPlanSeconds(),
                        getLongestHoldMillis(),
                        status.getTaintedRequests(),
                        status.getChangedFields());
    }
}
