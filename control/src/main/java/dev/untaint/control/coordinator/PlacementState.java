package dev.untaint.control.coordinator;

import dev.untaint.model.codec.Since;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.placement.Assignment;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.Move;
import dev.untaint.model.placement.PlacementTable;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The part of the metadata group's replicated state that holds the members, the assignments and the last moves. */
public final class PlacementState {
    private static final int MAX_MOVES = 200;

    /** The state in a checkpoint. The counts include the moves that are no longer listed. */
    @SuppressWarnings("ArrayRecordComponent") // It is never changed, and may have a million elements.
    public record Snapshot(
            PlacementTable.Delta table,
            List<Move> moves,
            long moveCount,
            long failoverCount,
            @Since(13) long[] evictedNameHashes) {}

    private final PlacementTable table = new PlacementTable();
    private final ArrayDeque<Move> moves = new ArrayDeque<>();
    private final IntPredicate isInLayout;
    private final MemberEviction eviction;
    private long moveCount;
    private long failoverCount;

    /** {@code isInLayout} tests a shard id. */
    PlacementState(@Nullable Snapshot snapshot, IntPredicate isInLayout) {
        this.isInLayout = isInLayout;
        eviction = new MemberEviction(table, moves, snapshot == null ? new long[0] : snapshot.evictedNameHashes);
        if (snapshot != null) {
            table.applyDelta(snapshot.table);
            moves.addAll(snapshot.moves);
            moveCount = snapshot.moveCount;
            failoverCount = snapshot.failoverCount;
        }
    }

    Snapshot createSnapshot() {
        return new Snapshot(
                table.createDelta(Stamp.ZERO), List.copyOf(moves), moveCount, failoverCount, eviction.getNameHashes());
    }

    /** Returns the node ids for an {@link MetadataCommand.EvictMembers} that is due, or none. */
    List<Integer> selectEvictions() {
        return eviction.selectBatch();
    }

    long getFailoverCount() {
        return failoverCount;
    }

    PlacementTable getTable() {
        return table;
    }

    /** Returns the last moves, oldest first. */
    Collection<Move> getMoves() {
        return moves;
    }

    CommandResult apply(MetadataCommand.PlacementCommand command) {
        return switch (command) {
            case MetadataCommand.SaveMember(Member member) -> saveMember(member);
            case MetadataCommand.SetMemberState(String name, Member.State state, boolean keepsRemoval) ->
                keepsRemoval && state != Member.State.REMOVED && isRemoved(name)
                        ? new CommandResult.Conflict(
                                "process " + name + " has been removed; join it under another name")
                        : setMemberState(name, state, false);
            case MetadataCommand.RepeatRemoval(String name) -> setMemberState(name, Member.State.REMOVED, true);
            case MetadataCommand.EvictMembers(List<Integer> nodeIds) -> {
                eviction.evictMembers(nodeIds);
                yield new CommandResult.Accepted(0);
            }
            case MetadataCommand.StartPlacementTerm(long term) -> {
                table.startTerm(term);
                yield new CommandResult.Accepted(0);
            }
            case MetadataCommand.SaveAssignments(List<Assignment> assignments, List<Move> newMoves) -> {
                assignments.forEach(table::putAssignment);
                newMoves.forEach(this::addMove);
                yield new CommandResult.Accepted(0);
            }
        };
    }

    /** Returns null only if no process has had {@code name}, so it also knows the evicted ones. */
    Member.@Nullable State findMemberState(String name) {
        Member member = findMember(name);
        if (member != null) {
            return member.state();
        }
        return eviction.isEvicted(name) ? Member.State.REMOVED : null;
    }

    /** Returns why {@code member} cannot be saved, or an empty string. */
    String findConflict(Member member) {
        Member named = findMember(member.name());
        Member previous = named != null ? named : table.findMember(member.nodeId());
        if (!member.isWithinLimits()) {
            return "a name or an address is too long, or the port is invalid";
        } else if ((named == null && eviction.isEvicted(member.name()))
                || table.getEvictedIds().containsId(member.nodeId())) {
            return "process " + member.name() + " has been removed";
        } else if (previous == null) {
            return member.nodeId() != Member.NONE || canAddJoinedNode()
                    ? ""
                    : "the limit of " + NodeIds.MAX_JOINED_NODES
                            + " joined processes is reached; remove those that no longer run";
        } else if (previous.state() == Member.State.REMOVED) {
            return "process " + previous.name() + " has been removed";
        }
        return named != null
                        && previous.service().equals(member.service())
                        && (member.nodeId() == Member.NONE
                                ? NodeIds.isJoinedNode(previous.nodeId())
                                : member.nodeId() == previous.nodeId() || isRenumbered(previous, member))
                ? ""
                : "the name or id of " + member.name() + " belongs to node " + previous.name() + " of service "
                        + previous.service();
    }

    /** A node of the cluster file may get another {@code shard_id} until its shard is added. */
    private boolean isRenumbered(Member previous, Member next) {
        return NodeIds.isShard(previous.nodeId())
                && NodeIds.isShard(next.nodeId())
                && !isInLayout.test(previous.nodeId())
                && table.findMember(next.nodeId()) == null;
    }

    private CommandResult saveMember(Member member) {
        String conflict = findConflict(member);
        if (!conflict.isEmpty()) {
            return new CommandResult.Conflict(conflict);
        }
        Member previous = findMember(member.name());
        if (previous != null && isRenumbered(previous, member)) {
            table.putMember(previous.withState(Member.State.REMOVED));
            previous = null;
        }
        int nodeId = previous != null
                ? previous.nodeId()
                : member.nodeId() != Member.NONE ? member.nodeId() : getNextJoinedNodeId();
        table.putMember(member.withNodeId(nodeId).withState(previous == null ? Member.State.ACTIVE : previous.state()));
        return new CommandResult.Accepted(nodeId);
    }

    private CommandResult setMemberState(String name, Member.State state, boolean removesOwner) {
        Member member = findMember(name);
        if (member == null) {
            return new CommandResult.NotFound("the cluster has no service process named " + name);
        } else if (state != Member.State.ACTIVE
                && table.streamMembers()
                        .noneMatch(other -> other.service().equals(member.service())
                                && other.state() == Member.State.ACTIVE
                                && !other.equals(member))) {
            return new CommandResult.Conflict(name + " is the last active process of service " + member.service());
        } else if (state == Member.State.REMOVED && !NodeIds.isJoinedNode(member.nodeId())) {
            return new CommandResult.Conflict(name + " is a node of the cluster file, which can only be drained");
        } else if (state == Member.State.REMOVED
                && !removesOwner
                && table.streamAssignments().anyMatch(assignment -> assignment.ownerId() == member.nodeId())) {
            return new CommandResult.Conflict(name + " still owns a shard; drain it first");
        }
        table.putMember(member.withState(state));
        return new CommandResult.Accepted(0);
    }

    private boolean isRemoved(String name) {
        Member member = findMember(name);
        return member != null && member.state() == Member.State.REMOVED;
    }

    private @Nullable Member findMember(String name) {
        return table.streamMembers()
                .filter(member -> member.name().equals(name))
                .min(Comparator.comparing(member -> member.state() == Member.State.REMOVED))
                .orElse(null);
    }

    private boolean canAddJoinedNode() {
        return NodeIds.isJoinedNode(getNextJoinedNodeId())
                && table.streamMembers()
                                .filter(member -> NodeIds.isJoinedNode(member.nodeId()))
                                .count()
                        < NodeIds.MAX_JOINED_NODES;
    }

    private int getNextJoinedNodeId() {
        return table.streamMembers()
                .mapToInt(member -> member.nodeId() + 1)
                .reduce(table.getEvictedIds().endId(), Math::max);
    }

    private void addMove(Move move) {
        moveCount++;
        failoverCount += move.failover() ? 1 : 0;
        moves.add(move);
        if (moves.size() > MAX_MOVES) {
            moves.removeFirst();
        }
    }
}
