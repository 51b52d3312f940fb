package dev.untaint.simulator.invariant;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.simulator.environment.SimulatedProcess;
import dev.untaint.simulator.workload.Administrator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * P3: each shard activates each repair once, and applies each compensation once, between the commit and the end of
 * the sweep, which can follow {@code done}. A repair that makes no progress shows what blocks it, also while it sweeps.
 * That it finishes is the condition for checking a run at all.
 */
public final class ExactlyOnceInvariant implements Invariant {
    public static final String PROMISE = "P3";

    /** Progress that no poll shows, such as a new round, can postpone {@code blocked}, so this is twice the promise. */
    private static final long MAX_UNCHANGED_MILLIS = 2 * RepairStatus.BLOCKED_MILLIS;

    @Override
    public String getPromise() {
        return PROMISE;
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        checkActivations(run, report);
        checkCompensations(run, report);
        checkRepairs(run, report);
        checkBlockedStatus(run, report);
    }

    private static void checkActivations(RunRecord run, Consumer<String> report) {
        Map<Integer, Integer> epochs = new HashMap<>();
        run.forEachRecord(StreamRecord.Activation.class, (durable, activation) -> {
            for (ShardInfo shard : run.getDurableState().findInheritingShards(durable)) {
                if (epochs.merge(shard.id(), 1, Integer::sum) != activation.epoch()
                        || durable.timestamp() < run.getDurableState().getCommitTimestamp(activation.epoch())) {
                    report.accept("an activation is repeated, skipped or precedes its commit: " + durable);
                }
            }
        });
    }

    private static void checkCompensations(RunRecord run, Consumer<String> report) {
        // A later crash replaces the feed, so the end of a repair does not show that each feed was right.
        run.administrator().getShardErrors().stream()
                .filter(error -> error.matches("field .* has version \\d+, expected \\d+"))
                .forEach(report);
        Set<List<Object>> applied = new HashSet<>();
        run.forEachRecord(StreamRecord.Compensated.class, (durable, compensated) -> {
            for (StreamRecord.FieldChange change : compensated.changes()) {
                if (!applied.add(List.of(compensated.epoch(), durable.shard(), compensated.key(), change.field()))) {
                    report.accept("field " + change.field() + " is compensated a second time by " + durable);
                }
            }
            if (durable.timestamp() > run.getDurableState().getSweptTimestamp(compensated.epoch())) {
                report.accept("the sweep had ended before " + durable);
            }
        });
    }

    private static void checkRepairs(RunRecord run, Consumer<String> report) {
        List<Repair> repairs = run.getDurableState().getRepairs();
        if (repairs.size() != run.administrator().getCreatedCount()) {
            report.accept(run.administrator().getCreatedCount() + " idempotency keys created " + repairs);
        }
        for (Repair repair : repairs) {
            if (repair.state() instanceof Repair.Cancelled(String reason)) {
                String error = new CancellationCheck(run, repair).findError(reason);
                if (error != null) {
                    report.accept("repair " + repair.id() + " was refused although " + error + ": " + reason);
                }
            }
        }
    }

    private static void checkBlockedStatus(RunRecord run, Consumer<String> report) {
        Map<SimulatedProcess, Administrator.Poll> firstEqualPolls = new HashMap<>();
        for (Administrator.Poll poll : run.administrator().getPolls()) {
            Administrator.Poll first = firstEqualPolls.merge(
                    poll.process(),
                    poll,
                    (old, next) -> old.statuses().equals(next.statuses()) && old.shardProgress() == next.shardProgress()
                            ? old
                            : next);
            for (RepairStatus status : poll.statuses()) {
                boolean isWorking = switch (status.phase()) {
                    case TRACING, STAGING, FENCING, APPLYING -> true;
                    case DONE ->
                        status.repair().isSweeping() && status.blockedOn().isEmpty();
                    case PLANNED, BLOCKED, CANCELLED -> false;
                };
                if (isWorking && poll.timeMillis() - first.timeMillis() > MAX_UNCHANGED_MILLIS) {
                    report.accept(
                            "from " + first.timeMillis() + " to " + poll.timeMillis() + " ms the status was " + status);
                    return;
                }
                if (status.phase() == RepairStatus.Phase.BLOCKED
                        && status.blockedOn().isEmpty()) {
                    report.accept("repair " + status.repair().id() + " was blocked on nothing");
                    return;
                }
            }
        }
    }
}
