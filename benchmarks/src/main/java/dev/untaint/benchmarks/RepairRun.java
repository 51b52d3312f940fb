package dev.untaint.benchmarks;

import dev.untaint.benchmarks.BenchmarkResult.StateChange;
import dev.untaint.benchmarks.figures.Interval;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * A finished repair of the attack, as a polling client saw it.
 *
 * @param interval from submitting the repair until a poll returned {@code done}
 */
public record RepairRun(RepairStatus status, Interval interval, List<StateChange> states) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Submits the repair and waits until it is done. */
    public static RepairRun run(AdminClient admin, RepairRequest request, Duration timeout, Consumer<String> progress)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        String id = admin.createRepair(request, true);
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

    /** Waits for the section of the summary that counts the honest requests. */
    public BenchmarkResult.HonestRequests readHonestRequests(AdminClient admin, Duration timeout)
            throws InterruptedException {
        if (!status.isReplay()) {
            return new BenchmarkResult.HonestRequests(0, 0, status.getTaintedRequests() - status.getMarkedRequests());
        }
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            JsonNode summary = admin.get(AdminClient.getRepairPath(status.getId()) + "/summary");
            JsonNode counts = summary.path("honest_requests");
            if (counts.isObject()) {
                return new BenchmarkResult.HonestRequests(
                        counts.required("kept").longValue(),
                        counts.required("corrected").longValue(),
                        counts.required("lost").longValue());
            } else if (System.nanoTime() - deadlineNanos > 0) {
                throw new BenchmarkException("the summary has no honest_requests after " + timeout + ": " + summary);
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    double getPlanSeconds() {
        return status.json().required("plan_seconds").asDouble();
    }

    public long getLongestHoldMillis() {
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
