package dev.untaint.control.coordinator;

import dev.untaint.control.lineage.LineageCommand;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Evolvable;
import dev.untaint.model.codec.Since;
import dev.untaint.model.codec.Tag;
import dev.untaint.model.codec.VersionedCodec;
import dev.untaint.model.placement.Assignment;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.Move;
import dev.untaint.model.placement.Replacement;
import dev.untaint.model.placement.ReplacementTable;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.ResubmissionProgress;
import dev.untaint.model.repair.Confirmation;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.Policy;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.repair.SignOff;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.LayoutState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of the metadata group's log. */
@Evolvable
public sealed interface MetadataCommand {
    Codec<MetadataCommand> CODEC = new VersionedCodec<>(MetadataCommand.class);

    /**
     * An empty {@code idempotencyKey} always creates a repair. {@code maxOpenIds} bounds the ids of all open repairs'
     * selectors, unless it is 0.
     *
     * @param selector ignored if {@code kind} has a target
     * @param targetRepairId ignored unless {@code kind} has a target
     */
    @Tag(0)
    record Create(
            Selector selector,
            String criteria,
            boolean apply,
            String idempotencyKey,
            long requestDigest,
            long timeMillis,
            @Since(5) long retentionMillis,
            @Since(5) long maxOpenIds,
            @Since(9) RepairKind kind,
            @Since(9) long targetRepairId,
            @Since(9) List<Pin> pins)
            implements MetadataCommand {
        /** Creates a removal without pins. */
        public Create(
                Selector selector,
                String criteria,
                boolean apply,
                String idempotencyKey,
                long requestDigest,
                long timeMillis,
                long retentionMillis,
                long maxOpenIds) {
            this(
                    selector,
                    criteria,
                    apply,
                    idempotencyKey,
                    requestDigest,
                    timeMillis,
                    retentionMillis,
                    maxOpenIds,
                    RepairKind.REMOVE,
                    0,
                    List.of());
        }

        /** Creates a repair whose selector was not resolved from other criteria. */
        public Create(
                Selector selector,
                boolean apply,
                String idempotencyKey,
                long requestDigest,
                long timeMillis,
                long retentionMillis) {
            this(selector, "", apply, idempotencyKey, requestDigest, timeMillis, retentionMillis, 0);
        }
    }

    /**
     * Queues a plan. It becomes a plan again if it would remove more than {@code maxTaintedRequests}, rerun more than
     * {@code maxRerunRequests}, or requires a confirmation that is not among {@code confirmations}.
     *
     * @param releasesHeld the shards release all effects and child requests that this repair holds
     */
    @Tag(1)
    record Apply(
            long repairId,
            long maxTaintedRequests,
            @Since(9) long maxRerunRequests,
            @Since(9) List<Confirmation> confirmations,
            @Since(9) boolean releasesHeld)
            implements MetadataCommand {
        public Apply(long repairId, long maxTaintedRequests) {
            this(repairId, maxTaintedRequests, Long.MAX_VALUE, List.of(), false);
        }
    }

    /** Puts pins that services have declared in force, for all further repairs. */
    @Tag(30)
    record AcceptServicePins(List<Pin> pins) implements MetadataCommand {}

    /** Replaces the compensators and reconcilers with which further repairs decide about consequences. */
    @Tag(125)
    record SetDeclaredTypes(List<Cause.DeclaredType> types) implements MetadataCommand {}

    @Tag(2)
    record Cancel(long repairId, String reason, @Since(4) boolean onlyIfUnapplied) implements MetadataCommand {
        public Cancel(long repairId, String reason) {
            this(repairId, reason, false);
        }
    }

    @Tag(3)
    record RecordPlan(long repairId, Repair.Plan plan) implements MetadataCommand {}

    /** Returns a queued repair to a plan. */
    @Tag(4)
    record Suspend(long repairId, String reason) implements MetadataCommand {}

    /** The commit point of a repair. */
    @Tag(5)
    record Commit(long repairId, Repair.Committed commit) implements MetadataCommand {}

    @Tag(6)
    record Finish(long repairId, Repair.Done done) implements MetadataCommand {}

    @Tag(91)
    record Settle(long repairId, Repair.Settlement settlement) implements MetadataCommand {}

    /** Changes nothing. Its commit proves that the leader's state was current. */
    @Tag(7)
    record Barrier() implements MetadataCommand {}

    /** An encoded command and its audit entry, in one record, so that neither exists without the other. */
    @Tag(8)
    record Audited(AuditEntry.Action action, byte[] command) implements MetadataCommand {}

    /** Changes nothing, and fails with {@code reason}. It carries the audit entry of an action that a node refused. */
    @Tag(12)
    record Refuse(String reason) implements MetadataCommand {}

    /** Corrects the audit entry of an action that the coordinator had admitted, and that a shard has refused. */
    @Tag(103)
    record RefuseAudited(AuditEntry.Action action, String reason) implements MetadataCommand {}

    @Tag(9)
    record AddToken(AdminToken token) implements MetadataCommand {}

    @Tag(10)
    record RevokeToken(String name) implements MetadataCommand {}

    @Tag(11)
    record AddSignOff(SignOff signOff) implements MetadataCommand {}

    /** A command for the {@link LayoutDecisions}. */
    sealed interface LayoutCommand extends MetadataCommand {}

    /** Starts a transfer. It is accepted without one if {@code change} is in effect or in progress. */
    @Tag(60)
    record ChangeLayout(LayoutChange change) implements LayoutCommand {}

    @Tag(61)
    record CancelLayoutChange() implements LayoutCommand {}

    /** Starts a handover, or ends one that the source has aborted, if the layout state still has {@code sequence}. */
    @Tag(62)
    record SetHandover(long sequence, boolean handingOver) implements LayoutCommand {}

    @Tag(63)
    record FinishLayoutChange(long sequence) implements LayoutCommand {}

    /** Changes the containments or the resubmissions. */
    sealed interface PolicyCommand extends MetadataCommand {}

    /** With {@code refusesNarrowing}, it conflicts if the principal is contained from an earlier time. */
    @Tag(40)
    record Contain(
            String principal,
            long fromMillis,
            long timeMillis,
            @Since(4) boolean refusesNarrowing,
            @Since(6) long retentionMillis)
            implements PolicyCommand {}

    @Tag(41)
    record Lift(String principal) implements PolicyCommand {}

    /** Ends the hold with which a restored cluster starts, and unless it keeps that, the wait for a reapply. */
    @Tag(105)
    record ReleaseEffects(
            @Since(12) long timeMillis,
            @Since(12) boolean onlyCompensators,
            @Since(12) boolean keepsReapplicationHold) implements PolicyCommand {
        public ReleaseEffects(long timeMillis, boolean onlyCompensators) {
            this(timeMillis, onlyCompensators, false);
        }
    }

    /** Holds all effects, unless an operator has released them since {@code lossMillis}. 0 ends that hold. */
    @Tag(118)
    record AwaitReapplication(long lossMillis) implements PolicyCommand {}

    /** Gives the containments that an earlier release has created the retention that they lack. */
    @Tag(45)
    record RecordRetention(long retentionMillis) implements PolicyCommand {}

    /** Only logs of schema version 3 have this. It still counts as a change of the policy, and releases nothing. */
    @Tag(42)
    record RecordUntraced(long containmentId, String problem) implements PolicyCommand {}

    /**
     * Starts a resubmission, or changes the rate of a running one. With {@code repeatsIfDone}, a finished one starts
     * again for the requests that it skipped.
     *
     * @param timeMillis the cluster time of the call, or 0 if it is unknown
     */
    @Tag(43)
    record Resubmit(
            long repairId,
            int requestsPerSecond,
            boolean retryFailed,
            @Since(4) boolean repeatsIfDone,
            @Since(8) long timeMillis)
            implements PolicyCommand {
        public Resubmit(long repairId, int requestsPerSecond, boolean retryFailed, boolean repeatsIfDone) {
            this(repairId, requestsPerSecond, retryFailed, repeatsIfDone, 0);
        }
    }

    @Tag(44)
    record FinishResubmission(long repairId, ResubmissionProgress total) implements PolicyCommand {}

    @Tag(70)
    record ChangeLineage(LineageCommand command) implements MetadataCommand {}

    /** Takes over what the log groups remember, after an accepted loss. {@code repair} has the next epoch. */
    @Tag(71)
    record AdoptGroupState(
            Policy policy, LayoutState layout, @Nullable Repair repair) implements MetadataCommand {}

    /** No log group remembers anything that this log lacks. */
    @Tag(72)
    record FinishResumption() implements MetadataCommand {}

    /** A command for the {@link PlacementState}. */
    sealed interface PlacementCommand extends MetadataCommand {}

    /** Adds a member or changes its addresses. One without a node id gets one, which the result has. */
    @Tag(80)
    record SaveMember(Member member) implements PlacementCommand {}

    /** {@code keepsRemoval} is false only in the log of an earlier release, whose replay must give the same state. */
    @Tag(81)
    record SetMemberState(
            String name, Member.State state, @Since(7) boolean keepsRemoval) implements PlacementCommand {
        public SetMemberState(String name, Member.State state) {
            this(name, state, true);
        }
    }

    @Tag(82)
    record SaveAssignments(List<Assignment> assignments, List<Move> moves) implements PlacementCommand {}

    /** A node has a newer placement table than this log, so all nodes must load the whole table again. */
    @Tag(83)
    record StartPlacementTerm(long term) implements PlacementCommand {}

    /** Removes a process whose removal was lost, even if it owns shards, which then fail over. */
    @Tag(84)
    record RepeatRemoval(String name) implements PlacementCommand {}

    /** See {@link MemberEviction}. */
    @Tag(85)
    record EvictMembers(List<Integer> nodeIds) implements PlacementCommand {}

    /** A backup with the cut of {@code cutMillis} is complete. */
    @Tag(106)
    record RecordBackup(long cutMillis) implements MetadataCommand {}

    /** Conflicts unless {@link ReplacementTable#canAdd} holds. */
    @Tag(90)
    record ReplaceReplica(Replacement replacement) implements MetadataCommand {}
}
