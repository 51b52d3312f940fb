package dev.untaint.control.coordinator;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.LayoutChange.SplitShard;
import dev.untaint.model.topology.LayoutState;
import dev.untaint.model.topology.LayoutState.Transfer;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part of the metadata group's replicated state that orders the layout changes, one at a time.
 *
 * <pre>
 * idle -> copying <-> handing over -> idle, with the change
 *            +-> idle                 (cancelled)
 * </pre>
 */
final class LayoutDecisions {
    private static final CommandResult ACCEPTED = new CommandResult.Accepted(0);

    private final List<SplitShard> cancelledSplits;
    private LayoutState state;
    private Topology topology;

    LayoutDecisions(Topology initial, LayoutSnapshot snapshot) {
        state = snapshot.state();
        cancelledSplits = new ArrayList<>(snapshot.cancelledSplits());
        topology = initial.withChanges(state.changes());
    }

    LayoutSnapshot createSnapshot() {
        return new LayoutSnapshot(state, List.copyOf(cancelledSplits));
    }

    LayoutState getState() {
        return state;
    }

    /** Takes over a log group's copy of the layout, if this log has lost it. */
    void adoptState(LayoutState copy) {
        if (copy.sequence() > state.sequence()) {
            state = copy;
            topology = topology.withChanges(copy.changes());
        }
    }

    Topology getTopology() {
        return topology;
    }

    /** No handover starts while {@code applyingRepair}, which includes its resubmission. */
    CommandResult apply(MetadataCommand.LayoutCommand command, boolean applyingRepair) {
        Transfer transfer = state.transfer();
        return switch (command) {
            case MetadataCommand.ChangeLayout(LayoutChange change) -> startTransfer(change);
            case MetadataCommand.CancelLayoutChange _ -> cancelTransfer();
            case MetadataCommand.SetHandover(long sequence, boolean handingOver) -> {
                if (transfer != null && sequence == state.sequence() && !(handingOver && applyingRepair)) {
                    int attemptCount = transfer.attemptCount() + (handingOver ? 1 : 0);
                    setTransfer(new Transfer(
                            transfer.id(), transfer.change(), transfer.sourceGroup(), attemptCount, handingOver));
                }
                yield ACCEPTED;
            }
            case MetadataCommand.FinishLayoutChange(long sequence) -> {
                if (transfer != null && sequence == state.sequence()) {
                    topology = topology.withNextChange(transfer.change());
                    setTransfer(null);
                }
                yield ACCEPTED;
            }
        };
    }

    private CommandResult startTransfer(LayoutChange change) {
        Transfer transfer = state.transfer();
        if (isInEffect(change) || (transfer != null && transfer.change().equals(change))) {
            return ACCEPTED;
        }
        String error = transfer != null ? "another layout change is in progress" : findError(change);
        if (!error.isEmpty()) {
            return new CommandResult.Conflict(error);
        }
        if (change instanceof LayoutChange.SetRetired) {
            topology = topology.withNextChange(change);
            setTransfer(null);
            return ACCEPTED;
        }
        int sourceGroup = switch (change) {
            case LayoutChange.AddGroup _, LayoutChange.AddService _, LayoutChange.SetRetired _ ->
                NodeIds.METADATA_GROUP;
            case LayoutChange.MoveStream move ->
                topology.getShard(move.shardId()).group();
            case SplitShard split -> topology.getShard(split.sourceShardId()).group();
        };
        setTransfer(new Transfer(state.sequence() + 1, change, sourceGroup, 0, false));
        return ACCEPTED;
    }

    private boolean isInEffect(LayoutChange change) {
        return switch (change) {
            case LayoutChange.AddGroup(int group) -> group >= 0 && group < topology.getGroupCount();
            case LayoutChange.MoveStream(int shardId, int group) -> {
                ShardInfo shard = topology.findShard(shardId);
                Transfer transfer = state.transfer();
                boolean leaving = transfer != null
                        && transfer.change() instanceof LayoutChange.MoveStream move
                        && move.shardId() == shardId;
                yield shard != null && shard.group() == group && !leaving;
            }
            case SplitShard split -> {
                ShardInfo shard = topology.findShard(split.shardId());
                ShardInfo source = topology.findShard(split.sourceShardId());
                yield shard != null
                        && source != null
                        && shard.service().equals(source.service())
                        && shard.index() == split.index();
            }
            case LayoutChange.AddService added -> topology.getChanges().contains(added);
            case LayoutChange.SetRetired(String service, boolean retired, long _) ->
                topology.hasService(service) && topology.isRetired(service) == retired;
        };
    }

    private String findError(LayoutChange change) {
        int groupCount = topology.getGroupCount();
        if (change instanceof LayoutChange.AddGroup(int group)) {
            return group == groupCount ? "" : "the next log group must be " + groupCount + ", not " + group;
        } else if (change instanceof LayoutChange.AddService added) {
            return findServiceConflict(added);
        } else if (change instanceof LayoutChange.SetRetired(String service, boolean _, long _)) {
            return topology.hasService(service) ? "" : "the cluster has no service named " + service;
        } else if (change.group() < 0 || change.group() >= groupCount) {
            return "log group " + change.group() + " has not been added";
        } else if (change instanceof LayoutChange.MoveStream move && topology.findShard(move.shardId()) == null) {
            return "shard_id " + move.shardId() + " has not been added";
        }
        return change instanceof SplitShard split ? findSplitError(split) : "";
    }

    private String findServiceConflict(LayoutChange.AddService added) {
        if (topology.hasService(added.service())) {
            return "the cluster already has a service named " + added.service();
        }
        Set<Integer> usedIds = new HashSet<>();
        cancelledSplits.forEach(split -> usedIds.add(split.shardId()));
        for (ShardInfo shard : added.shards()) {
            if (!NodeIds.isShard(shard.id()) || topology.findShard(shard.id()) != null || !usedIds.add(shard.id())) {
                return "shard_id " + shard.id() + " is in use or out of range";
            } else if (shard.group() < 0 || shard.group() >= topology.getGroupCount()) {
                return "log group " + shard.group() + " has not been added";
            }
        }
        return added.shards().isEmpty() ? "a service needs at least one shard" : "";
    }

    private String findSplitError(SplitShard split) {
        ShardInfo holder = topology.findShard(split.shardId());
        if (holder != null) {
            return "shard_id " + split.shardId() + " belongs to " + holder.getName();
        }
        if (topology.findShard(split.sourceShardId()) == null || !topology.isWithinRange(split)) {
            return "shard_id " + split.sourceShardId() + " has no range of keys around hash " + split.firstHash();
        }
        // The new shard's store may hold what it fetched for the cancelled split, at the same positions.
        boolean conflicts = cancelledSplits.stream()
                .anyMatch(cancelled -> cancelled.shardId() == split.shardId()
                        && (cancelled.sourceShardId() != split.sourceShardId()
                                || cancelled.firstHash() != split.firstHash()));
        return conflicts
                ? "shard_id " + split.shardId() + " was used for a cancelled split of other keys; give the node a new"
                        + " shard_id and an empty data directory"
                : "";
    }

    private CommandResult cancelTransfer() {
        Transfer transfer = state.transfer();
        if (state.isHandingOver()) {
            return new CommandResult.Conflict("the layout change is handing over, and cannot be cancelled now");
        }
        if (transfer != null) {
            if (transfer.change() instanceof SplitShard split && !cancelledSplits.contains(split)) {
                cancelledSplits.add(split);
            }
            setTransfer(null);
        }
        return ACCEPTED;
    }

    private void setTransfer(@Nullable Transfer transfer) {
        state = new LayoutState(state.sequence() + 1, topology.getChanges(), transfer);
    }
}
