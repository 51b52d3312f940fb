package dev.untaint.simulator.workload;

import dev.untaint.control.coordinator.ContainmentStatus;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.coordinator.PolicyControl;
import dev.untaint.model.repair.Containment;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.environment.EventQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Contains principals, and notes when each containment was reported to be in force. */
public final class Responder {
    private static final long POLL_MICROS = 100_000;

    /**
     * From the report that the containment was in force until the command to lift or narrow it, in logical time.
     *
     * @param startMillis the latest time that a metadata node had at the start
     * @param retainedFromMillis earlier records may have expired at the start
     */
    public record ContainedPeriod(
            Containment containment,
            long startMillis,
            long retainedFromMillis,
            long startTimestamp,
            long endTimestamp) {}

    /** From the submission of a containment until its lift was durable, in logical time. */
    private record OrderedPeriod(String principal, long startTimestamp, long endTimestamp) {}

    private final Cluster cluster;
    private final EventQueue events;
    private final Administrator administrator;
    private final Map<String, ContainedPeriod> openPeriods = new TreeMap<>();
    /** The {@code fromMillis} that was last confirmed, by principal. */
    private final Map<String, Long> confirmedFromMillis = new TreeMap<>();

    private final List<ContainedPeriod> periods = new ArrayList<>();
    private final List<OrderedPeriod> orderedPeriods = new ArrayList<>();
    private int pendingCount;

    public Responder(Cluster cluster, Administrator administrator) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.administrator = administrator;
    }

    /** Contains {@code principal}, which must not be contained, and calls back once that is durable. */
    public void containPrincipal(String principal, Runnable onDurable) {
        pendingCount++;
        orderedPeriods.add(new OrderedPeriod(principal, events.createTimestamp(), DurableState.NEVER));
        confirmContainment(principal, 0, onDurable);
    }

    /** Sets the {@code fromMillis} of a containment with a confirmation, and calls back once that is durable. */
    public void confirmContainment(String principal, long fromMillis, Runnable onDurable) {
        endPeriod(principal);
        administrator.submit(
                nowMillis -> new MetadataCommand.Contain(
                        principal, fromMillis, nowMillis, false, cluster.getRetentionMillis()),
                _ -> {
                    confirmedFromMillis.put(principal, fromMillis);
                    pollContainment(principal);
                    onDurable.run();
                });
    }

    /** Contains a contained principal from the present time, without a confirmation. It must release nothing. */
    public void containAgain(String principal, Runnable onResponded) {
        administrator.submit(
                nowMillis -> new MetadataCommand.Contain(
                        principal, nowMillis, nowMillis, true, cluster.getRetentionMillis()),
                _ -> onResponded.run());
    }

    public void liftContainment(String principal) {
        endPeriod(principal);
        long liftTimestamp = events.createTimestamp();
        administrator.submit(new MetadataCommand.Lift(principal), _ -> {
            pendingCount--;
            orderedPeriods.replaceAll(period -> period.principal.equals(principal)
                            && period.startTimestamp < liftTimestamp
                            && period.endTimestamp == DurableState.NEVER
                    ? new OrderedPeriod(principal, period.startTimestamp, events.createTimestamp())
                    : period);
        });
    }

    /** Returns whether the metadata may have had a containment of {@code principal} between the two timestamps. */
    public boolean wasContained(String principal, long fromTimestamp, long toTimestamp) {
        return orderedPeriods.stream()
                .anyMatch(period -> period.principal.equals(principal)
                        && period.startTimestamp < toTimestamp
                        && period.endTimestamp > fromTimestamp);
    }

    public boolean isInForce(String principal) {
        return openPeriods.containsKey(principal);
    }

    /** Returns the status of each coordinator that believes it leads. */
    public List<ContainmentStatus> listContainmentStatuses() {
        return cluster.getMetadataNodes().stream()
                .filter(node -> node.getProcess().isRunning())
                .flatMap(node -> Stream.ofNullable(node.getCoordinator().findPolicyControl()))
                .map(PolicyControl::getContainmentStatus)
                .toList();
    }

    private void endPeriod(String principal) {
        confirmedFromMillis.remove(principal);
        ContainedPeriod open = openPeriods.remove(principal);
        if (open != null) {
            periods.add(new ContainedPeriod(
                    open.containment,
                    open.startMillis,
                    open.retainedFromMillis,
                    open.startTimestamp,
                    events.createTimestamp()));
        }
    }

    private void pollContainment(String principal) {
        Long fromMillis = confirmedFromMillis.get(principal);
        if (fromMillis == null || isInForce(principal)) {
            return;
        }
        for (ContainmentStatus status : listContainmentStatuses()) {
            Containment containment = status.findContainment(principal);
            if (containment != null
                    && containment.fromMillis() == fromMillis
                    && status.waitingFor().isEmpty()) {
                openPeriods.put(
                        principal,
                        new ContainedPeriod(
                                containment,
                                findLatestTimeMillis().orElse(Long.MAX_VALUE),
                                cluster.getDurableState().getExpiredBeforeMillis(),
                                events.createTimestamp(),
                                DurableState.NEVER));
                return;
            }
        }
        events.schedule(POLL_MICROS, () -> pollContainment(principal));
    }

    OptionalLong findLatestTimeMillis() {
        return cluster.getMetadataNodes().stream()
                .filter(node -> node.getProcess().isRunning())
                .flatMapToLong(node -> node.findAgreedTimeMillis().stream())
                .max();
    }

    /** Returns whether a containment is not lifted. */
    public boolean hasWork() {
        return pendingCount > 0;
    }

    public List<ContainedPeriod> getPeriods() {
        return periods;
    }
}
