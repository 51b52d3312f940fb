package dev.untaint.simulator.invariant;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.Confirmation;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.replay.ChildBinding;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.Topology;
import dev.untaint.oracle.replay.Key;
import dev.untaint.oracle.replay.RepairResult;
import dev.untaint.oracle.replay.Risk;
import dev.untaint.simulator.replay.CorrectedHistories;
import dev.untaint.simulator.replay.ReportedRevisions;
import dev.untaint.simulator.replay.SentChild;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Checks that the counts at the commit of {@code epoch} require the confirmations that the oracle does, for the same
 * effect types, and that each was given. A shard that is down cannot report its effects, so it requires
 * {@code allow_compensations} if it has work, and the repair holds or changes something, or could on that shard.
 */
record ConfirmationCheck(RunRecord run, CorrectedHistories.Epoch epoch) {
    void check(Consumer<String> report) {
        Repair repair = run.histories().getRepair(epoch.closure().repairId());
        TraceCounts counts = Objects.requireNonNull(repair.findCommit()).counts();
        String prefix = "CONFIRMATIONS: epoch " + epoch.closure().epoch();
        Set<Confirmation> expected = EnumSet.noneOf(Confirmation.class);
        epoch.result().listRisks().forEach(risk -> expected.add(convertRisk(risk)));

        long offlineCount = counts.countFindings(Finding.Kind.OFFLINE_SHARDS);
        if (offlineCount == 0) {
            checkTypes(counts, error -> report.accept(prefix + error + ": " + counts));
        } else if (offlineCount > countClosedShardsWithWork(repair)) {
            report.accept(prefix + " counts a shard as offline that was open, or has no work: " + counts);
        }
        List<Confirmation> required = Confirmation.listRequired(counts);
        long childCount = counts.countFindings(Finding.Kind.MARKED_CHILDREN);
        checkMarkedChildren(childCount, error -> report.accept(prefix + error));
        if (childCount > 0) {
            expected.add(Confirmation.ALLOW_MARKED_CHILDREN);
        }
        if (offlineCount > 0 && mayHoldWork(repair) && required.contains(Confirmation.ALLOW_COMPENSATIONS)) {
            expected.add(Confirmation.ALLOW_COMPENSATIONS);
        }
        if (!Set.copyOf(required).equals(expected)
                || !run.administrator().getConfirmations(repair.id()).containsAll(expected)) {
            report.accept(prefix + " requires " + required + ", expected " + expected + ": " + counts);
        }
    }

    private static Confirmation convertRisk(Risk risk) {
        return switch (risk) {
            case KEEPS_PINNED_WRITE -> Confirmation.KEEP_PINNED_WRITES;
            case COMPENSATES_EFFECT -> Confirmation.ALLOW_COMPENSATIONS;
            case MOVES_REQUEST -> Confirmation.ALLOW_MOVED_REQUESTS;
            case RUNS_OTHER_CODE -> Confirmation.ALLOW_OTHER_CODE;
        };
    }

    /** The oracle has checked which requests are removed. An earlier selector's children may count, but need not. */
    private void checkMarkedChildren(long count, Consumer<String> report) {
        Closure closure = epoch.closure();
        Map<Long, RequestInfo> children = new HashMap<>();
        for (ReportedRevisions.Row row : epoch.reportedCalls()) {
            ChildBinding send = row.call().path().isEmpty() ? row.call().findSend() : null;
            if (send != null) {
                children.put(
                        row.call().request().id(), send.toSelectable(row.call().request()));
            }
        }
        SentChild.listAll(run.getDurableState())
                .forEach(child -> children.put(child.request().id(), child.request()));
        List<RequestInfo> selected = children.values().stream()
                .filter(child ->
                        (MemberBatch.isSelected(closure.findCause(child.id())) || isLeftByRestoredSender(child))
                                && !run.model().isRemoved(child.parentId(), closure.epoch()))
                .filter(this::mayBeInExplicitRange)
                .toList();
        Selector selector = closure.selector();
        boolean hasRange = selector.fromMillis() > selector.defaultFromMillis() && selector.requestIds() == null;
        long minCount = selected.stream()
                .filter(child ->
                        hasRange && closure.findCause(child.id()) == MemberBatch.MARKED && !selector.includes(child))
                .count();
        if (count < minCount || count > selected.size()) {
            report.accept(
                    " counts " + count + " marked children of kept senders, expected " + minCount + " of " + selected);
        }
    }

    /** Returns whether this repair or an earlier one selects the principal of {@code child} from a given start. */
    private boolean mayBeInExplicitRange(RequestInfo child) {
        return run.model().getClosures().stream()
                .filter(closure -> closure.epoch() <= epoch.closure().epoch())
                .map(Closure::selector)
                .anyMatch(selector -> selector.fromMillis() > selector.defaultFromMillis()
                        && (selector.principal() == null || selector.principal().equals(child.principal()))
                        && !selector.includes(child));
    }

    /** Returns whether {@code child} stays removed, and its sender was removed before this repair. */
    private boolean isLeftByRestoredSender(RequestInfo child) {
        Closure closure = epoch.closure();
        return closure.findCause(child.id()) == Closure.NO_CAUSE
                && run.model().isRemoved(child.id(), closure.epoch())
                && run.model().isRemoved(child.parentId(), closure.epoch() - 1);
    }

    private void checkTypes(TraceCounts counts, Consumer<String> report) {
        Set<String> expected = epoch.result().effects().compensatedTypes().stream()
                .map(type -> type.service() + "/" + type.name())
                .collect(Collectors.toSet());
        Set<String> counted = counts.findings().stream()
                .filter(finding -> finding.kind() == Finding.Kind.COMPENSATED_EFFECTS)
                .map(Finding::subject)
                .collect(Collectors.toSet());
        if (!counted.equals(expected)) {
            report.accept(" compensates the types " + counted + ", expected " + expected);
        }
    }

    /** Only a replay can hold or change more than earlier repairs have. */
    private boolean mayHoldWork(Repair repair) {
        RepairResult result = epoch.result();
        return repair.kind().replays()
                || !result.heldChildren().isEmpty()
                || !result.effects().unexecutedTypes().isEmpty();
    }

    private long countClosedShardsWithWork(Repair repair) {
        List<Key> keys = new ArrayList<>();
        epoch.result().changes().forEach(change -> keys.add(change.key()));
        epoch.reportedCalls().forEach(row -> keys.add(row.key()));
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            if (epoch.closure().contains(step.request().id())) {
                keys.add(new Key(durable.shard().service(), step.key()));
            }
        });
        Topology topology = run.getDurableState().getTopology();
        Set<Integer> closedIds = run.administrator().getClosedShardIds(repair.id());
        return closedIds.stream()
                .filter(id -> keys.stream()
                        .anyMatch(key ->
                                key.service().equals(topology.getShard(id).service())
                                        && topology.followSplits(id, key.name())
                                                == Objects.requireNonNull(topology.findOwner(key.service(), key.name()))
                                                        .id()))
                .count();
    }
}
