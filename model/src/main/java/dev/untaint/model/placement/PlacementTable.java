package dev.untaint.model.placement;

import dev.untaint.model.codec.Since;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.id.Stamp;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members and assignments of a cluster. The metadata group has the original, and every node a copy that it updates
 * with deltas, so a change costs its own size and not the cluster's. Only the entries of removed processes are ever
 * deleted. Not thread-safe.
 *
 * <p>A version's term changes when the metadata group has lost entries. A delta across terms has the whole table.
 */
public final class PlacementTable {
    /**
     * The entries that have changed after {@code fromSequence}, which is 0 for the whole table.
     *
     * @param evictedIds null unless they have changed
     */
    public record Delta(
            Stamp version,
            long fromSequence,
            List<Member> members,
            List<Assignment> assignments,
            @Since(13) @Nullable EvictedIds evictedIds) {}

    private record Versioned<T>(long sequence, T value) {}

    private final Map<Integer, Versioned<Member>> members = new TreeMap<>();
    private final Map<Integer, Versioned<Assignment>> assignments = new TreeMap<>();
    private Versioned<EvictedIds> evictedIds = new Versioned<>(0, EvictedIds.NONE);
    private Stamp version = Stamp.ZERO;

    public Stamp getVersion() {
        return version;
    }

    public void startTerm(long term) {
        version = new Stamp(term, version.sequence() + 1);
    }

    public @Nullable Member findMember(int nodeId) {
        Versioned<Member> entry = members.get(nodeId);
        return entry == null ? null : entry.value;
    }

    public Stream<Member> streamMembers() {
        return members.values().stream().map(Versioned::value);
    }

    /** The members of one delta count as changed together. */
    public Stream<Member> streamMembersByLastChange() {
        return members.values().stream()
                .sorted(Comparator.comparingLong(Versioned::sequence))
                .map(Versioned::value);
    }

    public EvictedIds getEvictedIds() {
        return evictedIds.value;
    }

    /** Deletes the entries of {@code removed}, which are joined processes. */
    public void evictMembers(List<Member> removed) {
        int endId =
                removed.stream().mapToInt(member -> member.nodeId() + 1).reduce(evictedIds.value.endId(), Math::max);
        removed.forEach(member -> members.remove(member.nodeId()));
        List<Integer> keptIds = members.keySet().stream()
                .filter(nodeId -> NodeIds.isJoinedNode(nodeId) && nodeId < endId)
                .toList();
        version = version.next();
        evictedIds = new Versioned<>(version.sequence(), new EvictedIds(endId, keptIds));
    }

    public Assignment getAssignment(int shardId) {
        Versioned<Assignment> entry = assignments.get(shardId);
        return entry == null ? Assignment.createInitial(shardId) : entry.value;
    }

    public Stream<Assignment> streamAssignments() {
        return assignments.values().stream().map(Versioned::value);
    }

    public void putMember(Member member) {
        version = version.next();
        members.put(member.nodeId(), new Versioned<>(version.sequence(), member));
    }

    public void putAssignment(Assignment assignment) {
        version = version.next();
        assignments.put(assignment.shardId(), new Versioned<>(version.sequence(), assignment));
    }

    /** Returns what a copy with {@code knownVersion} lacks. */
    public Delta createDelta(Stamp knownVersion) {
        if (!version.isAfter(knownVersion)) {
            return new Delta(version, version.sequence(), List.of(), List.of(), null);
        }
        long fromSequence = knownVersion.term() == version.term() ? knownVersion.sequence() : 0;
        return new Delta(
                version,
                fromSequence,
                listChanges(members, fromSequence),
                listChanges(assignments, fromSequence),
                evictedIds.sequence > fromSequence ? evictedIds.value : null);
    }

    /** Returns false, and changes nothing, if {@code delta} has nothing new or would leave a gap. */
    public boolean applyDelta(Delta delta) {
        boolean sameTerm = delta.version.term() == version.term();
        if (!delta.version.isAfter(version) || delta.fromSequence > (sameTerm ? version.sequence() : 0)) {
            return false;
        }
        if (!sameTerm) {
            members.clear();
            assignments.clear();
            evictedIds = new Versioned<>(0, EvictedIds.NONE);
        }
        version = delta.version;
        if (delta.evictedIds != null) {
            evictedIds = new Versioned<>(version.sequence(), delta.evictedIds);
            members.keySet().removeIf(delta.evictedIds::containsId);
        }
        delta.members.forEach(member -> members.put(member.nodeId(), new Versioned<>(version.sequence(), member)));
        delta.assignments.forEach(
                entry -> assignments.put(entry.shardId(), new Versioned<>(version.sequence(), entry)));
        return true;
    }

    private static <T> List<T> listChanges(Map<Integer, Versioned<T>> entries, long fromSequence) {
        return entries.values().stream()
                .filter(entry -> entry.sequence > fromSequence)
                .map(Versioned::value)
                .toList();
    }
}
