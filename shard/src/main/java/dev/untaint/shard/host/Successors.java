package dev.untaint.shard.host;

import dev.untaint.model.placement.Assignment;
import dev.untaint.model.placement.Member;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.PlacementMessage;
import dev.untaint.protocol.message.PlacementMessage.Readiness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The processes that an owner asks to take its shard over, in the order of preference. It asks one more while those
 * before are unavailable or lag, and keeps asking them all. Time is counted in ticks, to which a pause of the owner
 * does not add. It runs on the owner thread.
 */
final class Successors {
    /** A current standby is ready after two polls. */
    private static final int LAG_TICKS = 10;

    private static final int READY_TICKS = 2;

    /** After this silence, a process without a copy is asked too. */
    private static final int SILENCE_TICKS = 20;

    private static final int TIMEOUT_TICKS = 60;
    private static final int MAX_SUCCESSORS = 4;

    /** Which processes may get the shard. */
    enum Scope {
        TARGET,
        /** Those that have a copy, or are to get one anyway. */
        COPIES,
        ANY_PROCESS
    }

    private static final class Successor {
        Readiness readiness = Readiness.CATCHING_UP;
        int silentTickCount;
        int lagTickCount;

        boolean isReady() {
            return readiness == Readiness.READY && silentTickCount <= READY_TICKS;
        }

        boolean isFollowing() {
            return readiness == Readiness.READY || readiness == Readiness.CATCHING_UP;
        }
    }

    private final HostContext host;
    private final ShardInfo info;
    private final Map<Integer, Successor> successorsByNode = new HashMap<>();
    private int lastReadyId = Member.NONE;
    private boolean hasReadySuccessor;

    Successors(HostContext host, ShardInfo info) {
        this.host = host;
        this.info = info;
    }

    /** Call it at each tick. Returns false if no process in {@code scope} is available. */
    boolean requestTakeover(Scope scope) {
        Assignment assignment = host.table.getAssignment(info.id());
        boolean hasResponsiveSuccessor = false;
        boolean hasAvailableSuccessor = false;
        hasReadySuccessor = false;
        for (int nodeId : listCandidateIds(scope, assignment)) {
            if (hasResponsiveSuccessor && !assignment.hasNode(nodeId) && nodeId != info.id()) {
                break;
            }
            Successor successor = successorsByNode.computeIfAbsent(nodeId, _ -> new Successor());
            host.environment.network().send(nodeId, new PlacementMessage.PrepareTakeover(info.id()));
            successor.silentTickCount++;
            successor.lagTickCount = successor.isReady() ? 0 : successor.lagTickCount + 1;
            hasResponsiveSuccessor |= successor.isFollowing() && successor.silentTickCount <= SILENCE_TICKS;
            hasAvailableSuccessor |=
                    successor.readiness != Readiness.UNAVAILABLE && successor.silentTickCount <= TIMEOUT_TICKS;
            if (successor.isReady()) {
                hasReadySuccessor = true;
                lastReadyId = nodeId;
            }
            if (successor.isFollowing() && successor.lagTickCount <= LAG_TICKS) {
                break;
            }
        }
        return hasAvailableSuccessor;
    }

    void onStatus(int nodeId, Readiness readiness) {
        Successor successor = successorsByNode.get(nodeId);
        if (successor != null) {
            successor.readiness = readiness;
            successor.silentTickCount = 0;
        }
    }

    /** Returns whether a process was ready at the last {@link #requestTakeover}. */
    boolean hasReadySuccessor() {
        return hasReadySuccessor;
    }

    int getLastReadyId() {
        return lastReadyId;
    }

    private List<Integer> listCandidateIds(Scope scope, Assignment assignment) {
        IntStream copyIds =
                IntStream.of(assignment.targetId(), assignment.standbyId(), assignment.ownerId(), info.id());
        IntStream nodeIds = switch (scope) {
            case TARGET -> IntStream.of(assignment.targetId());
            case COPIES -> copyIds;
            case ANY_PROCESS ->
                IntStream.concat(
                        copyIds,
                        host.table
                                .streamMembers()
                                .filter(member -> member.service().equals(info.service()))
                                .mapToInt(Member::nodeId));
        };
        return nodeIds.filter(
                        nodeId -> nodeId != Member.NONE && nodeId != host.self.nodeId() && !host.isDrained(nodeId))
                .distinct()
                .limit(MAX_SUCCESSORS)
                .boxed()
                .toList();
    }
}
