package dev.untaint.protocol.environment;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.EvictedIds;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.MemberReport;
import dev.untaint.model.placement.PlacementTable;
import dev.untaint.protocol.message.PlacementMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A node's copy of the placement table, which its heartbeats keep current. It runs on the owner thread. */
public final class PlacementFollower {
    public static final long HEARTBEAT_MILLIS = 1_000;

    private final Network network;
    private final Consumer<Member> onMember;
    private final PlacementTable table = new PlacementTable();
    private final List<Member> lostRemovals = new ArrayList<>();
    /** The leader that has answered the last heartbeat. */
    private int leaderNodeId = Member.NONE;

    /** {@code onMember} gets each member that is new or has changed. */
    public PlacementFollower(Network network, Consumer<Member> onMember) {
        this.network = network;
        this.onMember = onMember;
    }

    public PlacementTable getTable() {
        return table;
    }

    public void sendHeartbeat(int layoutVersion, @Nullable MemberReport report) {
        var heartbeat =
                new PlacementMessage.Heartbeat(table.getVersion(), layoutVersion, report, List.copyOf(lostRemovals));
        for (int replica = 0; replica < NodeIds.REPLICA_COUNT; replica++) {
            int nodeId = NodeIds.ofLogNode(NodeIds.METADATA_GROUP, replica);
            if (leaderNodeId == Member.NONE || leaderNodeId == nodeId) {
                network.send(nodeId, heartbeat);
            }
        }
        leaderNodeId = Member.NONE;
    }

    /** Returns whether the table has changed. */
    public boolean onUpdate(int senderNodeId, PlacementMessage.Update update) {
        if (update.fromLeader()) {
            leaderNodeId = senderNodeId;
        }
        List<Member> removed = update.delta().version().term()
                        > table.getVersion().term()
                ? table.streamMembers().filter(PlacementFollower::isRemoved).toList()
                : List.of();
        // This node may have missed the removal of a member that has been evicted since.
        EvictedIds evictedIds = update.delta().evictedIds();
        List<Member> evicted = evictedIds == null
                ? List.of()
                : table.streamMembers()
                        .filter(member -> evictedIds.containsId(member.nodeId()))
                        .toList();
        boolean changed = table.applyDelta(update.delta());
        if (changed) {
            lostRemovals.addAll(removed);
            if (!lostRemovals.isEmpty()) {
                Set<String> removedNames = table.streamMembers()
                        .filter(PlacementFollower::isRemoved)
                        .map(Member::name)
                        .collect(Collectors.toSet());
                lostRemovals.removeIf(lost -> removedNames.contains(lost.name())
                        || table.getEvictedIds().containsId(lost.nodeId()));
            }
            evicted.forEach(member -> onMember.accept(member.withState(Member.State.REMOVED)));
            update.delta().members().forEach(onMember);
        }
        return changed;
    }

    /** A node of the cluster file that has got another id is listed as removed too. */
    private static boolean isRemoved(Member member) {
        return member.state() == Member.State.REMOVED && NodeIds.isJoinedNode(member.nodeId());
    }
}
