package dev.untaint.model.placement;

import java.util.stream.IntStream;

/**
 * The members that host a shard. Any of them may be {@link Member#NONE}. An assignment grants nothing: only the shard's
 * log group decides who owns its stream.
 *
 * @param ownerId the member that was last known to serve the shard, from {@code writerEpoch} on
 * @param targetId the member that should serve it. The owner hands the shard over once that one has caught up.
 * @param standbyId the member that follows the stream, to take over if the owner fails
 */
public record Assignment(int shardId, int ownerId, long writerEpoch, int targetId, int standbyId) {
    /** A shard starts on its home member, whose node id is the shard's id. */
    public static Assignment createInitial(int shardId) {
        return new Assignment(shardId, Member.NONE, 0, shardId, Member.NONE);
    }

    public IntStream streamNodeIds() {
        return IntStream.of(ownerId, targetId, standbyId)
                .filter(nodeId -> nodeId != Member.NONE)
                .distinct();
    }

    public boolean hasNode(int nodeId) {
        return nodeId == ownerId || nodeId == targetId || nodeId == standbyId;
    }

    public boolean isMoving() {
        return ownerId != targetId;
    }

    /** Ends any move. A standby that has taken over changes roles with the previous owner. */
    public Assignment withOwner(int nodeId, long nextWriterEpoch) {
        return new Assignment(
                shardId,
                nodeId,
                nextWriterEpoch,
                nodeId,
                standbyId == nodeId || standbyId == Member.NONE ? ownerId : standbyId);
    }

    public Assignment withTarget(int nodeId) {
        return new Assignment(shardId, ownerId, writerEpoch, nodeId, standbyId);
    }

    public Assignment withStandby(int nodeId) {
        return new Assignment(shardId, ownerId, writerEpoch, targetId, nodeId);
    }
}
