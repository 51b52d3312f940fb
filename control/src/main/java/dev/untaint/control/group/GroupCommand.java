package dev.untaint.control.group;

import dev.untaint.control.lineage.LineageCommand;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Evolvable;
import dev.untaint.model.codec.Since;
import dev.untaint.model.codec.Tag;
import dev.untaint.model.codec.VersionedCodec;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.Policy;
import dev.untaint.model.topology.LayoutState;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.StreamMessage;

/** An entry of a log group's replicated log. */
@Evolvable(except = {GroupCommand.AppendRecords.class, GroupCommand.SaveMembers.class, GroupCommand.AddCopy.class})
sealed interface GroupCommand {
    Codec<GroupCommand> CODEC = new VersionedCodec<>(GroupCommand.class);

    @Tag(0)
    record Open(
            int shardId,
            StreamMessage.OpenStream owner,
            @Since(4) long timeMillis,
            @Since(4) int nodeId) implements GroupCommand {}

    @Tag(1)
    record AppendRecords(int shardId, long timeMillis, StreamMessage.Append append) implements GroupCommand {}

    @Tag(2)
    record Close(int shardId, long writerEpoch) implements GroupCommand {}

    /** Adds to the saved members, after discarding those of any other run. */
    @Tag(3)
    record SaveMembers(Stamp runId, MemberBatch batch) implements GroupCommand {}

    /** The closure of {@code repair} has no batches: it takes the saved members. */
    @Tag(4)
    record Prepare(PreparedRepair repair) implements GroupCommand {}

    @Tag(5)
    record Decide(
            Stamp attempt, boolean committed, @Since(9) boolean releasesHeld) implements GroupCommand {}

    @Tag(6)
    record DiscardMembers(Stamp runId) implements GroupCommand {}

    /** Earlier releases sent no {@link RetainWorklists} before it, and have no {@code hasRetainedWorklists}. */
    @Tag(7)
    record Expire(
            long offset,
            long beforeMillis,
            int obsoleteEpoch,
            @Since(6) boolean hasRetainedWorklists) implements GroupCommand {}

    @Tag(60)
    record RetainWorklists(RetainedWorklists added) implements GroupCommand {}

    /** Changes nothing. Its commit proves that the leader's state was current. */
    @Tag(8)
    record Barrier() implements GroupCommand {}

    /** A command for the {@link GroupLayout}. */
    sealed interface LayoutCommand extends GroupCommand {}

    /** Earlier releases applied it without {@code appliesLostMoves}, and their later commands depend on that. */
    @Tag(30)
    record FollowLayout(LayoutState layout, @Since(5) boolean appliesLostMoves) implements LayoutCommand {
        FollowLayout(LayoutState layout) {
            this(layout, true);
        }
    }

    /** The commit point of the handover of {@code sequence}, unless that is aborted already. */
    @Tag(31)
    record SealCopy(long sequence) implements LayoutCommand {}

    @Tag(32)
    record AbortHandover(long sequence) implements LayoutCommand {}

    @Tag(33)
    record AddCopy(ControlMessage.CopyReply reply) implements LayoutCommand {}

    @Tag(20)
    record SavePolicy(Policy policy) implements GroupCommand {}

    @Tag(70)
    record ChangeLineage(LineageCommand command) implements GroupCommand {}

    /** Counts the next epoch as committed, although this group has lost the repair's closure. */
    @Tag(71)
    record SkipRepair(StreamMessage.Commit commit) implements GroupCommand {}

    /**
     * After an accepted loss, the group has the cluster's layout, policy and epoch again.
     *
     * @param firstIntactTransferId no transfer from this one on had begun at the loss; 0 in earlier releases
     */
    @Tag(72)
    record FinishResumption(@Since(13) long firstIntactTransferId) implements GroupCommand {}
}
