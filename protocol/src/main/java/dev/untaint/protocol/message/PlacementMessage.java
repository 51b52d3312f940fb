package dev.untaint.protocol.message;

import dev.untaint.model.codec.Tag;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.MemberReport;
import dev.untaint.model.placement.PlacementTable;
import dev.untaint.model.topology.LayoutChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages by which nodes follow the placement table. Each may be lost, reordered or duplicated. Tags 105-111. */
public sealed interface PlacementMessage extends Message {
    /**
     * Asks a replica of the metadata group for what is new. A log node sends no {@code report}.
     *
     * @param lostRemovals the removed processes of an earlier term of the table that the present one has not removed
     */
    @Tag(105)
    record Heartbeat(
            Stamp tableVersion, int layoutVersion, @Nullable MemberReport report, List<Member> lostRemovals)
            implements PlacementMessage {}

    /**
     * The answer to a heartbeat, also sent on each change. {@code layoutChanges} is empty unless there are new ones.
     */
    @Tag(106)
    record Update(PlacementTable.Delta delta, List<LayoutChange> layoutChanges, boolean fromLeader)
            implements PlacementMessage {}

    /** The owner of a shard asks another process of its service to catch up, and to claim the stream at its release. */
    @Tag(107)
    record PrepareTakeover(int shardId) implements PlacementMessage {}

    @Tag(108)
    record TakeoverStatus(int shardId, Readiness readiness) implements PlacementMessage {}

    /** The sender's probes reach the receiver, but have not reached the shard's owner for seconds. */
    @Tag(109)
    record OwnerUnreachable(int shardId) implements PlacementMessage {}

    /**
     * The coordinator lists the shards of the receiver's service that other processes own, and that still wait for a
     * current standby. It tells a process that is starting, or that has a spare copy of one of them.
     *
     * @param processId that of the receiver's last report, which the list takes into account
     */
    @Tag(111)
    record MissingStandbys(long processId, List<Integer> shardIds) implements PlacementMessage {}

    enum Readiness {
        READY,
        CATCHING_UP,
        UNAVAILABLE,
        /** The process runs, but its copy gets no responses of the log group for now. */
        DISCONNECTED
    }
}
