package dev.untaint.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.VersionedCodec;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.placement.Assignment;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.PlacementTable;
import dev.untaint.protocol.environment.PlacementFollower;
import dev.untaint.protocol.message.PlacementMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MemberEvictionTest {
    private PlacementState state = new PlacementState(null, _ -> true);

    /** Most pods are put into the table directly, since each command searches all of it for a name. */
    @Test
    void processesJoinAfterManyDeploymentsAndTheTableStaysBounded() {
        int lastId = joinProcess("permanent");
        for (int deployment = 0; deployment < 30; deployment++) {
            int nodeId = joinProcess("first-" + deployment);
            assertThat(nodeId).isGreaterThan(lastId);
            removeProcess("first-" + deployment);
            for (lastId = nodeId + 1; lastId < nodeId + 1_800; lastId++) {
                state.getTable().putMember(createMember(lastId, "pod-" + lastId).withState(Member.State.REMOVED));
            }
            lastId--;
            List<Integer> nodeIds = state.selectEvictions();
            if (!nodeIds.isEmpty()) {
                state.apply(new MetadataCommand.EvictMembers(nodeIds));
            }
            assertThat(state.getTable().streamMembers().count())
                    .isLessThanOrEqualTo(MemberEviction.KEPT_REMOVAL_COUNT + MemberEviction.MIN_BATCH_SIZE);
        }
        assertThat(state.getTable().findMember(NodeIds.FIRST_JOINED_NODE + 1)).isNull();
        assertThat(state.findConflict(createMember(Member.NONE, "first-0"))).contains("has been removed");
        assertThat(joinProcess("permanent")).isEqualTo(NodeIds.FIRST_JOINED_NODE);
    }

    @Test
    void evictedNameStillHasItsState() {
        joinProcess("permanent");
        int nodeId = joinProcess("ledger-1");
        removeProcess("ledger-1");

        state.apply(new MetadataCommand.EvictMembers(List.of(nodeId)));

        assertThat(state.getTable().findMember(nodeId)).isNull();
        assertThat(state.findMemberState("ledger-1")).isEqualTo(Member.State.REMOVED);
        assertThat(state.findMemberState("ledger-2")).isNull();
    }

    @Test
    void memberThatIsActiveOrAssignedIsNotEvicted() {
        int activeId = joinProcess("active");
        int ownerId = joinProcess("owner");
        state.getTable().putAssignment(Assignment.createInitial(0).withOwner(ownerId, 1));
        state.apply(new MetadataCommand.RepeatRemoval("owner"));

        state.apply(new MetadataCommand.EvictMembers(List.of(activeId, ownerId)));

        assertThat(state.getTable().streamMembers()).hasSize(2);
    }

    /** With restores from snapshots, and a copy of the table that misses most updates. */
    @Test
    void removalStaysFinalThroughRandomEvictions() {
        var random = new SplittableRandom(1);
        Codec<PlacementState.Snapshot> codec = new VersionedCodec<>(PlacementState.Snapshot.class);
        Map<Integer, Member> directory = new HashMap<>();
        var follower = new PlacementFollower((_, _) -> {}, member -> directory.put(member.nodeId(), member));
        Set<Integer> usedIds = new HashSet<>(Set.of(joinProcess("permanent")));
        List<Member> active = new ArrayList<>();
        List<Member> removed = new ArrayList<>();
        for (int step = 0; step < 1_000; step++) {
            int action = random.nextInt(20);
            if (action < 8 || active.isEmpty()) {
                active.add(createMember(joinProcess("pod-" + step), "pod-" + step));
                assertThat(usedIds.add(active.getLast().nodeId())).isTrue();
            } else if (action < 16) {
                removed.add(active.remove(random.nextInt(active.size())));
                removeProcess(removed.getLast().name());
            } else if (action < 18) {
                state.apply(new MetadataCommand.EvictMembers(
                        usedIds.stream().filter(_ -> random.nextInt(4) > 0).toList()));
            } else if (action == 18) {
                state = new PlacementState(codec.decode(codec.encode(state.createSnapshot())), _ -> true);
            } else {
                Stamp knownVersion = follower.getTable().getVersion();
                PlacementTable.Delta delta = state.getTable().createDelta(knownVersion);
                follower.onUpdate(0, new PlacementMessage.Update(delta, List.of(), true));
                assertThat(follower.getTable().streamMembers().toList())
                        .isEqualTo(state.getTable().streamMembers().toList());
                assertThat(directory.values().stream().filter(member -> member.state() == Member.State.ACTIVE))
                        .hasSize(active.size() + 1);
                for (Member member : removed) {
                    assertThat(state.findConflict(member)).contains("has been removed");
                    assertThat(state.findConflict(member.withNodeId(Member.NONE)))
                            .contains("has been removed");
                    assertThat(state.findConflict(createMember(member.nodeId(), "other")))
                            .contains("has been removed");
                }
                assertThat(active).allMatch(member -> state.findConflict(member).isEmpty());
            }
        }
    }

    private int joinProcess(String name) {
        CommandResult result = state.apply(new MetadataCommand.SaveMember(createMember(Member.NONE, name)));
        if (result instanceof CommandResult.Accepted(long nodeId)) {
            return (int) nodeId;
        }
        throw new AssertionError("the join of " + name + " got " + result);
    }

    private void removeProcess(String name) {
        assertThat(state.apply(new MetadataCommand.SetMemberState(name, Member.State.REMOVED)))
                .isInstanceOf(CommandResult.Accepted.class);
    }

    private static Member createMember(int nodeId, String name) {
        return new Member(nodeId, name, "service", "host", 1, "http://host", "host", 1, Member.State.ACTIVE);
    }
}
