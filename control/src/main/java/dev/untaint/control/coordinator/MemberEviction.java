package dev.untaint.control.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.Move;
import dev.untaint.model.placement.PlacementTable;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Bounds the entries of removed processes in the placement table, which every node holds. The metadata group alone
 * keeps a hash of each evicted name, and refuses it as before. It is part of the {@link PlacementState}.
 */
final class MemberEviction {
    /** Nodes can report only these removals if the metadata group loses them. */
    static final int KEPT_REMOVAL_COUNT = 4_096;

    static final int MIN_BATCH_SIZE = 2_048;

    private final PlacementTable table;
    private final Collection<Move> moves;

    /** Ascending. It is replaced, never changed, so snapshots share it. */
    private long[] nameHashes;

    MemberEviction(PlacementTable table, Collection<Move> moves, long[] nameHashes) {
        this.table = table;
        this.moves = moves;
        this.nameHashes = nameHashes;
    }

    long[] getNameHashes() {
        return nameHashes;
    }

    boolean isEvicted(String name) {
        return Arrays.binarySearch(nameHashes, hashName(name)) >= 0;
    }

    /** Returns the ids of the oldest removals, or none if they are too few for a batch. Replicas may differ in it. */
    List<Integer> selectBatch() {
        if (table.streamMembers().filter(MemberEviction::isRemoved).count() < KEPT_REMOVAL_COUNT + MIN_BATCH_SIZE) {
            return List.of();
        }
        List<Integer> nodeIds = filterEvictable(table.streamMembersByLastChange()).stream()
                .map(Member::nodeId)
                .toList();
        int count = nodeIds.size() - KEPT_REMOVAL_COUNT;
        return count < MIN_BATCH_SIZE ? List.of() : List.copyOf(nodeIds.subList(0, count));
    }

    /** Skips the members that are not removed, or that an assignment or a listed move names. */
    void evictMembers(List<Integer> nodeIds) {
        Set<Integer> selectedIds = Set.copyOf(nodeIds);
        List<Member> members =
                filterEvictable(table.streamMembers().filter(member -> selectedIds.contains(member.nodeId())));
        nameHashes = LongStream.concat(
                        Arrays.stream(nameHashes), members.stream().mapToLong(member -> hashName(member.name())))
                .sorted()
                .toArray();
        table.evictMembers(members);
    }

    private List<Member> filterEvictable(Stream<Member> members) {
        Set<Integer> namedIds = Stream.concat(
                        table.streamAssignments()
                                .flatMap(entry -> Stream.of(entry.ownerId(), entry.standbyId(), entry.targetId())),
                        moves.stream().flatMap(move -> Stream.of(move.fromNodeId(), move.toNodeId())))
                .collect(Collectors.toSet());
        return members.filter(member -> isRemoved(member) && !namedIds.contains(member.nodeId()))
                .toList();
    }

    private static boolean isRemoved(Member member) {
        return member.state() == Member.State.REMOVED && NodeIds.isJoinedNode(member.nodeId());
    }

    /** It is stored, so it must never change. A collision only refuses a new name. */
    private static long hashName(String name) {
        return UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getLeastSignificantBits();
    }
}
