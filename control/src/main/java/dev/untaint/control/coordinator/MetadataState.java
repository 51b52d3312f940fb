package dev.untaint.control.coordinator;

import dev.untaint.control.coordinator.CommandResult.Accepted;
import dev.untaint.control.coordinator.CommandResult.Conflict;
import dev.untaint.control.lineage.LineageCommand;
import dev.untaint.control.lineage.LineageState;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.model.lineage.LogReceipt;
import dev.untaint.model.lineage.LossAcceptance;
import dev.untaint.model.placement.Replacement;
import dev.untaint.model.placement.ReplacementTable;
import dev.untaint.model.record.Cause;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.SignOff;
import dev.untaint.model.selector.IdCounts;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.Topology;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The replicated state of the metadata group. It changes only by commands, deterministically, on the owner thread. */
final class MetadataState {
    private static final int MAX_OPEN_REPAIRS = 100;

    /** Older cancelled repairs are forgotten. */
    private static final int MAX_CANCELLED_REPAIRS = 1_000;

    private final NavigableMap<Long, Repair> repairs = new TreeMap<>();
    private final Set<Pin> servicePins;
    private final LayoutDecisions layout;
    private final PolicyState policies;
    private final AdminRecords adminRecords;
    private final LineageState lineage;
    private PlacementState placement;
    private ReplacementTable replacements;
    private long lastRepairId;
    private long lastOrder;
    private long backupMillis;
    private List<Cause.DeclaredType> declaredTypes;

    MetadataState(Topology topology, MetadataSnapshot snapshot) {
        layout = new LayoutDecisions(topology, snapshot.layout());
        snapshot.repairs().forEach(this::putRepair);
        servicePins = new LinkedHashSet<>(snapshot.servicePins());
        lastRepairId = snapshot.lastRepairId();
        lastOrder = snapshot.lastOrder();
        lineage = new LineageState(LogIds.METADATA, snapshot.lineage());
        adminRecords = new AdminRecords(snapshot.adminRecords());
        policies = new PolicyState(
                snapshot.policies(), repairs::get, lineage.getAcceptance().timeMillis());
        placement = new PlacementState(snapshot.placement(), this::hasShard);
        backupMillis = snapshot.backupMillis();
        declaredTypes = snapshot.declaredTypes();
        replacements = Objects.requireNonNullElse(snapshot.replacements(), ReplacementTable.EMPTY);
    }

    private boolean hasShard(int shardId) {
        return layout.getTopology().findShard(shardId) != null;
    }

    /** Drops what a restored cluster must not inherit. */
    void forgetNodesAndBackup() {
        placement = new PlacementState(null, this::hasShard);
        replacements = ReplacementTable.EMPTY;
        backupMillis = 0;
    }

    List<Cause.DeclaredType> getDeclaredTypes() {
        return declaredTypes;
    }

    long getBackupMillis() {
        return backupMillis;
    }

    MetadataSnapshot createSnapshot() {
        return new MetadataSnapshot(
                List.copyOf(repairs.values()),
                lastRepairId,
                lastOrder,
                layout.createSnapshot(),
                policies.createSnapshot(),
                adminRecords.createSnapshot(),
                lineage.createSnapshot(),
                placement.createSnapshot(),
                replacements,
                List.copyOf(servicePins),
                backupMillis,
                declaredTypes);
    }

    LineageState getLineage() {
        return lineage;
    }

    PlacementState getPlacement() {
        return placement;
    }

    ReplacementTable getReplacements() {
        return replacements;
    }

    PolicyState getPolicies() {
        return policies;
    }

    LayoutDecisions getLayout() {
        return layout;
    }

    AdminRecords getAdminRecords() {
        return adminRecords;
    }

    Collection<Repair> getRepairs() {
        return repairs.values();
    }

    EarlierRepairs getEarlierRepairs() {
        return new EarlierRepairs(repairs, servicePins, policies);
    }

    @Nullable Repair findRepair(long repairId) {
        return repairs.get(repairId);
    }

    /** Returns the committed repair with the highest epoch. */
    @Nullable Repair findLastCommitted() {
        return repairs.values().stream()
                .filter(repair -> repair.findCommit() != null)
                .max(Comparator.comparingInt(
                        repair -> Objects.requireNonNull(repair.findCommit()).epoch()))
                .orElse(null);
    }

    int getEpoch() {
        return (int) repairs.values().stream()
                .filter(repair -> repair.findCommit() != null)
                .count();
    }

    /** Returns the one repair that is being applied: the committed one, or else the head of the queue. */
    @Nullable Repair findCurrent() {
        return repairs.values().stream()
                .filter(repair -> repair.state() instanceof Repair.Committed || repair.state() instanceof Repair.Queued)
                .min(Comparator.comparingLong(
                        repair -> repair.state() instanceof Repair.Queued queued ? queued.order() : 0))
                .orElse(null);
    }

    CommandResult apply(MetadataCommand command) {
        // Lost assignments are planned again, so they are no reason to stop.
        if (!(command instanceof MetadataCommand.ChangeLineage
                || command instanceof MetadataCommand.SaveAssignments
                || command instanceof MetadataCommand.StartPlacementTerm
                || command instanceof MetadataCommand.RecordBackup
                || command instanceof MetadataCommand.Barrier)) {
            lineage.advancePosition();
        }
        return switch (command) {
            case MetadataCommand.ChangeLineage(LineageCommand change) -> changeLineage(change);
            case MetadataCommand.AdoptGroupState adoption -> adoptGroupState(adoption);
            case MetadataCommand.FinishResumption _ -> {
                lineage.finishResumption();
                yield new Accepted(0);
            }
            case MetadataCommand.Barrier _ -> new Accepted(0);
            case MetadataCommand.RecordBackup(long cutMillis) -> {
                backupMillis = Math.max(backupMillis, cutMillis);
                yield new Accepted(0);
            }
            case MetadataCommand.Refuse(String reason) -> new CommandResult.Conflict(reason);
            case MetadataCommand.PlacementCommand placementCommand -> placement.apply(placementCommand);
            case MetadataCommand.ReplaceReplica(Replacement replacement) -> replaceReplica(replacement);
            case MetadataCommand.LayoutCommand layoutCommand ->
                layout.apply(layoutCommand, findCurrent() != null || policies.findRunning() != null);
            case MetadataCommand.PolicyCommand policy ->
                policies.apply(
                        policy,
                        this::findRepair,
                        layout.getState().isHandingOver(),
                        lineage.getAcceptance().timeMillis());
            case MetadataCommand.Audited(AuditEntry.Action action, byte[] encoded) -> {
                CommandResult result = apply(MetadataCommand.CODEC.decode(encoded));
                adminRecords.appendAuditEntry(action, result);
                yield result;
            }
            case MetadataCommand.RefuseAudited(AuditEntry.Action action, String reason) -> {
                adminRecords.refuseAuditedAction(action, reason);
                yield new Accepted(0);
            }
            case MetadataCommand.AddToken(AdminToken token) -> adminRecords.addToken(token);
            case MetadataCommand.RevokeToken(String name) -> adminRecords.revokeToken(name);
            case MetadataCommand.AddSignOff(SignOff signOff) -> adminRecords.addSignOff(signOff);
            case MetadataCommand.Create create -> createRepair(create);
            case MetadataCommand.SetDeclaredTypes(List<Cause.DeclaredType> types) -> {
                declaredTypes = types;
                yield new Accepted(0);
            }
            case MetadataCommand.AcceptServicePins(List<Pin> pins) -> {
                servicePins.addAll(pins);
                yield new Accepted(0);
            }
            case MetadataCommand.Apply apply ->
                updateRepair(apply.repairId(), repair -> switch (repair.state()) {
                    case Repair.Unapplied _ ->
                        repair.withState(new Repair.Queued(
                                ++lastOrder,
                                apply.maxTaintedRequests(),
                                apply.maxRerunRequests(),
                                apply.confirmations(),
                                apply.releasesHeld()));
                    case Repair.Cancelled _ -> null;
                    default -> repair;
                });
            case MetadataCommand.Cancel(long id, String reason, boolean onlyIfUnapplied) ->
                cancelRepair(id, reason, onlyIfUnapplied);
            case MetadataCommand.RecordPlan(long id, Repair.Plan plan) ->
                updateRepair(id, repair -> repair.withPlan(plan));
            case MetadataCommand.Suspend(long id, String reason) ->
                updateRepair(
                        id,
                        repair -> repair.state() instanceof Repair.Queued
                                ? repair.withState(new Repair.Unapplied(reason))
                                : null);
            case MetadataCommand.Commit(long id, Repair.Committed commit) ->
                updateRepair(
                        id,
                        repair -> repair.state() instanceof Repair.Queued && commit.epoch() == getEpoch() + 1
                                ? repair.withState(commit)
                                : null);
            case MetadataCommand.Settle(long id, Repair.Settlement settlement) ->
                updateRepair(
                        id,
                        repair -> repair.state() instanceof Repair.Committed commit && commit.settlement() == null
                                ? repair.withState(commit.withSettlement(settlement))
                                : null);
            case MetadataCommand.Finish(long id, Repair.Done done) ->
                updateRepair(id, repair -> repair.state() instanceof Repair.Committed ? repair.withState(done) : null);
        };
    }

    private CommandResult replaceReplica(Replacement replacement) {
        if (!replacements.canAdd(replacement)) {
            return new Conflict(replacement + " repeats the generation or the spare of an earlier replacement");
        }
        replacements = replacements.withReplacement(replacement);
        return new Accepted(0);
    }

    private CommandResult changeLineage(LineageCommand change) {
        if (change instanceof LineageCommand.AcceptLoss accept) {
            recordAcceptance(LogIds.METADATA, accept.acceptance());
            placement.getTable().startTerm(accept.acceptance().timeMillis());
            // The lost commands may have revoked any token, and cancelled any repair.
            adminRecords.listTokens().forEach(token -> adminRecords.revokeToken(token.name()));
            repairs.replaceAll((_, repair) -> repair.state() instanceof Repair.Queued
                    ? repair.withState(new Repair.Unapplied("stopped before the commit: a loss was accepted"))
                    : repair);
        } else if (change instanceof LineageCommand.SaveReceipts(List<LogReceipt> receipts)) {
            for (LogReceipt receipt : receipts) {
                if (receipt.acceptance()
                        .isAfter(lineage.getSavedReceipt(receipt.logId()).acceptance())) {
                    recordAcceptance(receipt.logId(), receipt.acceptance());
                }
            }
        }
        lineage.apply(change);
        return new Accepted(0);
    }

    private void recordAcceptance(int logId, LossAcceptance acceptance) {
        adminRecords.appendAuditEntry(
                new AuditEntry.Action(
                        acceptance.timeMillis(),
                        acceptance.actor(),
                        "loss.accept",
                        LogIds.getName(logId),
                        acceptance.reason()),
                new Accepted(0));
    }

    private CommandResult adoptGroupState(MetadataCommand.AdoptGroupState adoption) {
        policies.adoptPolicy(adoption.policy());
        layout.adoptState(adoption.layout());
        Repair adopted = adoption.repair();
        if (adopted != null) {
            // A repair commits only when the one before it is done.
            repairs.replaceAll((_, repair) -> repair.state() instanceof Repair.Committed commit
                    ? repair.withState(new Repair.Done(commit, 0, 0, adopted.createdMillis()))
                    : repair);
            putRepair(repairs.getOrDefault(adopted.id(), adopted).withState(adopted.state()));
            lastRepairId = Math.max(lastRepairId, adopted.id());
        }
        return new Accepted(0);
    }

    private CommandResult createRepair(MetadataCommand.Create create) {
        for (Repair repair : repairs.values()) {
            if (!create.idempotencyKey().isEmpty() && create.idempotencyKey().equals(repair.idempotencyKey())) {
                return repair.requestDigest() == create.requestDigest()
                        ? new Accepted(repair.id())
                        : new Conflict("idempotency_key was used with another request, for repair " + repair.id());
            }
        }
        if (repairs.values().stream().filter(Repair::isOpen).count() >= MAX_OPEN_REPAIRS) {
            return new Conflict("the limit of " + MAX_OPEN_REPAIRS + " open repairs is reached; cancel a plan first");
        }
        long openIdCount = repairs.values().stream()
                .filter(Repair::isOpen)
                .mapToLong(repair -> repair.getIdCounts().getTotal())
                .sum();
        long idCount = IdCounts.countIds(create.selector()).getTotal();
        if (create.maxOpenIds() > 0 && openIdCount > 0 && idCount > 0 && openIdCount + idCount > create.maxOpenIds()) {
            return new Conflict(
                    "the open repairs have %d ids, and the heap of a metadata node permits %d; cancel a plan first"
                            .formatted(openIdCount, create.maxOpenIds()));
        }
        CommandResult targetError = getEarlierRepairs().findTargetError(create);
        if (targetError != null) {
            return targetError;
        }
        boolean hasTarget = create.kind().hasTarget();
        Repair.State state = create.apply() ? new Repair.Queued(++lastOrder, Long.MAX_VALUE) : new Repair.Unapplied("");
        putRepair(new Repair(
                ++lastRepairId,
                hasTarget ? Selector.NONE : create.selector(),
                create.criteria(),
                create.idempotencyKey(),
                create.requestDigest(),
                create.timeMillis(),
                null,
                state,
                create.retentionMillis(),
                null,
                create.kind(),
                hasTarget ? create.targetRepairId() : 0,
                create.pins()));
        return new Accepted(lastRepairId);
    }

    private CommandResult cancelRepair(long repairId, String reason, boolean onlyIfUnapplied) {
        Repair current = repairs.get(repairId);
        if (onlyIfUnapplied && current != null && current.state() instanceof Repair.Queued) {
            return new Conflict(
                    "repair " + repairId + " is not cancelled: it has been applied since it was shown as a plan");
        }
        CommandResult result = updateRepair(
                repairId,
                repair -> repair.isUncommitted()
                        ? repair.withState(new Repair.Cancelled(reason))
                        : repair.state() instanceof Repair.Cancelled ? repair : null);
        repairs.descendingMap().values().stream()
                .filter(repair -> repair.state() instanceof Repair.Cancelled)
                .skip(MAX_CANCELLED_REPAIRS)
                .toList()
                .forEach(repair -> repairs.remove(repair.id()));
        return result;
    }

    /** {@code transition} returns null if the repair's state forbids it. */
    private CommandResult updateRepair(long repairId, Function<Repair, @Nullable Repair> transition) {
        Repair repair = repairs.get(repairId);
        if (repair == null) {
            return new CommandResult.NotFound("repair " + repairId + " does not exist");
        }
        Repair next = transition.apply(repair);
        if (next == null) {
            return new Conflict(
                    "repair " + repairId + (repair.findCommit() != null ? " has committed" : " is cancelled"));
        }
        putRepair(next);
        return new Accepted(repairId);
    }

    private void putRepair(Repair repair) {
        repairs.put(repair.id(), repair.dropIdsIfEnded());
    }
}
