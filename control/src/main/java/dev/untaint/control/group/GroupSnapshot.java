package dev.untaint.control.group;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.control.lineage.LineageState;
import dev.untaint.model.codec.Evolvable;
import dev.untaint.model.codec.Since;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.Policy;
import dev.untaint.protocol.message.StreamMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The immutable state of a log group at a checkpoint, apart from its history.
 *
 * @param commits every committed repair
 * @param committed the committed repairs whose closures are still needed
 * @param expiredBeforeMillis records from this time on have not expired
 * @param worklists null if an earlier release has written the snapshot
 */
@Evolvable
public record GroupSnapshot(
        List<StreamState> streams,
        List<StreamMessage.Commit> commits,
        List<PreparedRepair> committed,
        @Nullable PreparedRepair prepared,
        Stamp savedRunId,
        List<MemberBatch> savedMembers,
        long expiredOffset,
        long expiredBeforeMillis,
        GroupLayoutSnapshot layout,
        Policy policy,
        @Since(4) LineageState.@Nullable Snapshot lineage,
        @Since(4) List<StreamLineages.Entry> streamLineages,
        @Since(4) List<StreamOwners.Entry> streamOwners,
        @Since(6) @Nullable RetainedWorklists worklists) {
    public static final GroupSnapshot EMPTY = new GroupSnapshot(
            List.of(),
            List.of(),
            List.of(),
            null,
            Stamp.ZERO,
            List.of(),
            0,
            0,
            GroupLayoutSnapshot.EMPTY,
            Policy.EMPTY,
            null,
            List.of(),
            List.of(),
            RetainedWorklists.EMPTY);

    public GroupSnapshot withClosures(
            List<PreparedRepair> repairs, @Nullable PreparedRepair undecided, List<MemberBatch> batches) {
        return new GroupSnapshot(
                streams,
                commits,
                repairs,
                undecided,
                savedRunId,
                batches,
                expiredOffset,
                expiredBeforeMillis,
                layout,
                policy,
                lineage,
                streamLineages,
                streamOwners,
                worklists);
    }
}
