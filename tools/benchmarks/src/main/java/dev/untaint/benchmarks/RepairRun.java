package dev.untaint.benchmarks;

import dev.untaint.benchmarks.BenchmarkResult.StateChange;
import dev.untaint.benchmarks.metrics.Interval;
import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.client.AdminClient;
import dev.untaint.client.ApplyBound;
import dev.untaint.client.ApplyOption;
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
 * @param sweptInterval from the same time until the sweep had ended too
 */
public record RepairRun(RepairStatus status, Interval interval, Interval sweptInterval, List<StateChange> states) {
    private static final long PROGRESS_INTERVAL_MILLIS = 5_000;

    /** Submits the repair, applies it with {@code options} without waiting for its plan, and waits until it is done. */
    public static RepairRun run(
            AdminClient admin,
            RepairRequest request,
            List<ApplyOption> options,
            Duration timeout,
            Consumer<String> progress)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        String id = admin.createRepair(request, options.isEmpty());
        if (!options.isEmpty()) {
            admin.applyRepair(id, ApplyBound.NONE, options.toArray(ApplyOption[]::new));
        }
        var states = new ArrayList<StateChange>();
        long[] printedMillis = {0};
        RepairStatus status = admin.awaitRepair(id, polled -> {
            Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
            boolean isNewState = states.isEmpty() || !states.getLast().state().equals(polled.getState());
            if (isNewState) {
                states.add(new StateChange(polled.getState(), elapsed.toMillis()));
            }
            if (isNewState || elapsed.toMillis() >= printedMillis[0] + PROGRESS_INTERVAL_MILLIS) {
                printedMillis[0] = elapsed.toMillis();
                progress.accept("  repair %s after %,d ms: %,d requests removed%s%s%s"
                        .formatted(
                                polled.getState(),
                                elapsed.toMillis(),
                                polled.getTaintedRequests(),
                                polled.isReplay() ? ", %,d run again".formatted(polled.getRerunRequests()) : "",
                                describeFraction(polled),
                                polled.getBlockedOn().isEmpty() ? "" : ", waiting for " + polled.getBlockedOn()));
            }
            return elapsed.compareTo(timeout) > 0
                    || (polled.isPlanned() && !options.containsAll(polled.listRequiredConfirmations()));
        });
        var interval = new Interval(startNanos, System.nanoTime());
        if (!status.isDone()) {
            throw new BenchmarkException(
                    "the repair is not done after %.1f s: %s".formatted(interval.getSeconds(), status.json()));
        }
        RepairStatus swept = status.isSwept() ? status : admin.awaitSweep(id);
        return new RepairRun(swept, interval, new Interval(startNanos, System.nanoTime()), states);
    }

    /** Waits for the section of the summary that counts the honest requests. */
    public BenchmarkResult.HonestRequests readHonestRequests(AdminClient admin) throws InterruptedException {
        if (!status.isReplay()) {
            return new BenchmarkResult.HonestRequests(0, 0, status.getTaintedRequests() - status.getMarkedRequests());
        }
        JsonNode counts = admin.awaitSummarySection(status.getId(), "honest_requests");
        return new BenchmarkResult.HonestRequests(
                counts.required("kept").longValue(),
                counts.required("corrected").longValue(),
                counts.required("lost").longValue());
    }

    /** Returns the rows of the summary that count a replay's lost requests by handler and reason. */
    JsonNode readStopReasons(AdminClient admin) throws InterruptedException {
        return admin.awaitSummarySection(status.getId(), "honest_requests").required("stop_reasons");
    }

    double getPlanSeconds() {
        return status.json().required("plan_seconds").asDouble();
    }

    public long getLongestHoldMillis() {
        return status.json().required("longest_hold_millis").asLong();
    }

    String describeTimings() {
        return ("repair_seconds %.2f, swept_seconds %.2f, plan_seconds %.2f, longest_hold_millis %d,"
                        + " tainted_requests %d, changed_fields %d")
                .formatted(
                        interval.getSeconds(),
                        sweptInterval.getSeconds(),
                        getPlanSeconds(),
                        getLongestHoldMillis(),
                        status.getTaintedRequests(),
                        status.getChangedFields());
    }

    private static String describeFraction(RepairStatus status) {
        return status.json().hasNonNull("replayed_until")
                ? ", at %.0f%% of the history"
                        .formatted(100 * status.json().at("/progress/fraction").asDouble(1))
                : "";
    }
}
