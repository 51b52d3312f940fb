package dev.untaint.simulator.workload;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.environment.EventQueue;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Draws the kinds, targets and pins of repairs, upgrades the code between them, and releases what they hold. */
final class ReplayWorkload {
    private static final long POLL_MICROS = 100_000;
    private static final int MAX_POLL_COUNT = 100;

    private final Cluster cluster;
    private final DurableState state;
    private final EventQueue events;
    private final Administrator administrator;
    private final Deployment deployment;
    private final List<ServiceKey> keys;
    private final double pinProbability;
    private final double upgradeProbability;
    private final double registrationProbability;
    /** The field that the services may start to pin. */
    private final String serviceField;

    ReplayWorkload(Cluster cluster, Administrator administrator, Deployment deployment, List<ServiceKey> keys) {
        this.state = cluster.getDurableState();
        this.events = cluster.getEvents();
        this.administrator = administrator;
        this.deployment = deployment;
        this.keys = keys;
        this.cluster = cluster;
        registrationProbability = events.drawElement(List.of(0.0, 0.5, 1.0));
        upgradeProbability = events.drawElement(List.of(0.0, 0.3, 0.8));
        for (int count = events.drawBoolean(upgradeProbability) ? 2 : 0; count > 0; count--) {
            events.schedule(events.drawMicros(200, 1_500), this::upgradeIfNoRepairIsOpen);
        }
        serviceField = events.drawElement(ProgramGenerator.FIELDS);
        pinProbability = events.drawBoolean(0.3) ? 0.5 : 0;
        administrator.setReleaseProbability(events.drawBoolean(0.5) ? 0.5 : 0);
        state.addListener(durable -> {
            for (Release release : Release.listReleases(durable.record())) {
                if (events.drawBoolean(0.5)) {
                    administrator.scheduleAction(
                            events.drawMicros(20, 1_500),
                            () -> release.send(cluster, durable.shard().service()));
                }
            }
        });
    }

    boolean hasRemovableHandler() {
        return deployment.findRevision(deployment.getVersion(), Program.REMOVABLE_HANDLER) != null;
    }

    void createRepair(
            LongFunction<Selector> createSelector, boolean isOptional, boolean isApplied, Consumer<Long> onCreated) {
        if (events.drawBoolean(upgradeProbability)) {
            upgradeIfNoRepairIsOpen();
        }
        if (pinProbability > 0 && events.drawBoolean(0.2)) {
            administrator.scheduleAction(
                    events.drawMicros(1, 1_000), () -> deployment.setPinnedFields(List.of(serviceField)));
        }
        if (isOptional && events.drawBoolean(0.45)) {
            createUndo(isApplied, onCreated, MAX_POLL_COUNT);
        } else {
            RepairKind kind = events.drawBoolean(0.65) ? RepairKind.REPLAY : RepairKind.REMOVE;
            administrator.createRepair(kind, createSelector, 0, drawPins(), isApplied, onCreated);
        }
    }

    /** An open repair could commit with either version. */
    private void upgradeIfNoRepairIsOpen() {
        if (administrator.hasPendingCommands()
                || !state.getRepairs().stream()
                        .allMatch(repair ->
                                repair.state() instanceof Repair.Done || repair.state() instanceof Repair.Cancelled)) {
            return;
        }
        int version = deployment.getVersion();
        Map<String, Integer> revisions = new TreeMap<>();
        for (String handler : Program.HANDLERS) {
            int revision = Objects.requireNonNullElse(deployment.findRevision(version, handler), 0);
            revisions.put(handler, revision + (events.drawBoolean(0.5) ? 1 : 0));
        }
        if (events.drawBoolean(0.4)) {
            revisions.remove(Program.REMOVABLE_HANDLER);
        }
        List<Integer> earlierVersions = IntStream.rangeClosed(0, version)
                .filter(_ -> events.drawBoolean(registrationProbability))
                .boxed()
                .toList();
        deployment.deployVersion(cluster, new Deployment.Version(state.getEpoch(), revisions, earlierVersions));
    }

    private void createUndo(boolean isApplied, Consumer<Long> onCreated, int remainingPollCount) {
        RepairKind kind = events.drawBoolean(0.5) ? RepairKind.RESUBMIT : RepairKind.REVERT;
        List<Repair> targets = state.getRepairs().stream()
                .filter(repair -> repair.findCommit() != null
                        && (kind == RepairKind.RESUBMIT || !repair.kind().hasTarget()))
                .toList();
        if (!targets.isEmpty()) {
            administrator.createRepair(
                    kind, _ -> Selector.NONE, events.drawElement(targets).id(), drawPins(), isApplied, onCreated);
        } else if (remainingPollCount > 0) {
            administrator.scheduleAction(POLL_MICROS, () -> createUndo(isApplied, onCreated, remainingPollCount - 1));
        }
    }

    private List<Pin> drawPins() {
        return events.drawBoolean(pinProbability)
                ? List.of(new Pin(events.drawElement(keys).service(), events.drawElement(ProgramGenerator.FIELDS)))
                : List.of();
    }
}
