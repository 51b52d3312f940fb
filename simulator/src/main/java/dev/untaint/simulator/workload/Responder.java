package dev.untaint.simulator.workload;

import dev.untaint.core.coordinator.CommandResult;
import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.coordinator.PolicyControl;
import dev.untaint.core.coordinator.Repair;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.LogNode;
import dev.untaint.simulator.environment.EventQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Contains principals and resubmits repairs, and notes when each containment was reported to be in force. */
public final class Responder {
    private static final long POLL_MICROS = 100_000;

    /** From the report that the containment was in force until the command to lift it, in logical time. */
    public record ContainedPeriod(String principal, long startTimestamp, long endTimestamp) {}

    private final Cluster cluster;
    private final EventQueue events;
    private final Administrator administrator;
    private final Map<String, Long> startTimestamps = new TreeMap<>();
    private final Set<String> containedPrincipals = new TreeSet<>();
    private final List<ContainedPeriod> periods = new ArrayList<>();
    private int pendingCount;

    public Responder(Cluster cluster, Administrator administrator) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.administrator = administrator;
    }

    /** Contains {@code principal}, which must never have been contained, and calls back once that is durable. */
    public void containPrincipal(String principal, Runnable onDurable) {
        pendingCount++;
        administrator.submit(new MetadataCommand.Contain(principal, 0, 0, true), _ -> {
            containedPrincipals.add(principal);
            pollContainment(principal);
            onDurable.run();
        });
    }

    public void liftContainment(String principal) {
        containedPrincipals.remove(principal);
        Long startTimestamp = startTimestamps.remove(principal);
        if (startTimestamp != null) {
            periods.add(new ContainedPeriod(principal, startTimestamp, events.createTimestamp()));
        }
        administrator.submit(new MetadataCommand.Lift(principal), _ -> pendingCount--);
    }

    public boolean isInForce(String principal) {
        return startTimestamps.containsKey(principal);
    }

    private void pollContainment(String principal) {
        if (!containedPrincipals.contains(principal)) {
            return;
        }
        for (LogNode node : cluster.getMetadataNodes()) {
            PolicyControl control =
                    node.getProcess().isRunning() ? node.getCoordinator().findPolicyControl() : null;
            if (control != null
                    && control.isContained(principal)
                    && control.getContainmentStatus().waitingFor().isEmpty()) {
                startTimestamps.put(principal, events.createTimestamp());
                return;
            }
        }
        events.schedule(POLL_MICROS, () -> pollContainment(principal));
    }

    /** Resubmits a repair as soon as it is done, unless it is cancelled or left as a plan. */
    public void resubmitWhenDone(long repairId, int requestsPerSecond) {
        pendingCount++;
        events.schedule(POLL_MICROS, () -> tryResubmit(repairId, requestsPerSecond));
    }

    private void tryResubmit(long repairId, int requestsPerSecond) {
        Repair.State state = cluster.getDurableState().getRepairs().stream()
                .filter(repair -> repair.id() == repairId)
                .findFirst()
                .orElseThrow()
                .state();
        if (state instanceof Repair.Done) {
            administrator.submit(new MetadataCommand.Resubmit(repairId, requestsPerSecond, false), result -> {
                pendingCount--;
                if (result instanceof CommandResult.Conflict) {
                    resubmitWhenDone(repairId, requestsPerSecond);
                }
            });
            return;
        }
        pendingCount--;
        if (state instanceof Repair.Queued || state instanceof Repair.Committed) {
            resubmitWhenDone(repairId, requestsPerSecond);
        }
    }

    /** Returns whether a containment is not lifted, or a resubmission is not done. */
    public boolean hasWork() {
        return pendingCount > 0
                || cluster.getDurableState().getResubmissions().stream()
                        .anyMatch(resubmission -> resubmission.result() == null);
    }

    public List<ContainedPeriod> getPeriods() {
        return periods;
    }
}
