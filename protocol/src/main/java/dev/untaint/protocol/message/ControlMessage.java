package dev.untaint.protocol.message;

import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.Since;
import dev.untaint.model.codec.Tag;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.Cause;
import dev.untaint.model.repair.Clearance;
import dev.untaint.model.repair.CommandThrottle;
import dev.untaint.model.repair.ContainmentScope;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.LiveLoad;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.Policy;
import dev.untaint.model.repair.ReplayProgress;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.repair.WorkShare;
import dev.untaint.model.replay.PassDecision;
import dev.untaint.model.replay.PassState;
import dev.untaint.model.replay.RecoveryState;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.step.CodeStop;
import dev.untaint.model.topology.LayoutState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages among log nodes. Each may be lost, reordered or duplicated. Tags 32-63. */
public sealed interface ControlMessage extends Message {
    /** The wall clock of a node of the metadata group, and its cluster time or 0. */
    @Tag(32)
    record TimeSample(long wallMillis, long clusterMillis) implements ControlMessage {}

    /**
     * Everything that the coordinator wants of a group, repeated until it changes. An attempt that is older than
     * {@code stamp}, and is named neither by a run nor by {@code commit}, is aborted.
     *
     * @param commit the last committed repair
     * @param tracedRepairIds the repairs that have a run or are about to get one. A group keeps what it has traced for
     *     them, for their next runs.
     * @param expireBeforeMillis no repair needs history before this time
     * @param obsoleteEpoch no command that is older than this epoch can still arrive anywhere
     */
    @Tag(33)
    record GroupDirective(
            Stamp stamp,
            @Nullable Decision commit,
            List<RunDirective> runs,
            List<Long> tracedRepairIds,
            long expireBeforeMillis,
            int obsoleteEpoch,
            LayoutState layout,
            PolicyDirective policy,
            WorkShare workShare)
            implements ControlMessage {

        public @Nullable RunDirective findRun(Stamp id) {
            return runs.stream().filter(run -> run.id().equals(id)).findFirst().orElse(null);
        }
    }

    /** {@code done} is false while the coordinator waits for the shards. */
    record Decision(int epoch, Stamp attempt, boolean done, boolean releasesHeld) {}

    /**
     * One run of the tracers of all groups, for one repair.
     *
     * @param setup absent once the group has reported on this run
     * @param round each round traces the history that is durable when it starts
     * @param attempt present if this round is fenced
     * @param cutoverTimestamp in the phase {@code PREPARE}, one that follows all steps before the fence; else 0
     */
    record RunDirective(
            Stamp id,
            @Nullable RunSetup setup,
            long round,
            RunPhase phase,
            @Nullable Stamp attempt,
            long cutoverTimestamp,
            @Nullable EngineDirective engine) {
        /** Returns the attempt, unless its shards only drain so far. */
        public @Nullable Stamp findFence() {
            return phase == RunPhase.DRAIN ? null : attempt;
        }
    }

    /**
     * The part of a {@link RunDirective} for the replay engine.
     *
     * @param cutTimestamp a round without an attempt covers every step up to it
     * @param decision the last one of the run
     * @param throttleWindow present once the replay has fallen behind the live traffic
     * @param completeRound the last round that all groups have completed, or 0
     */
    record EngineDirective(
            long cutTimestamp,
            PassDecision decision,
            @Nullable ThrottleWindow throttleWindow,
            long completeRound,
            EngineSet engines) {}

    /**
     * The period of the history from which each group derives its throttles. They expire unless another one follows.
     *
     * @param elapsedMillis the time that the replay has taken for that period
     * @param level each increase halves the throttled requests
     * @param includesMixed a handler may be throttled although its changed requests cannot be told from the others
     */
    record ThrottleWindow(long fromMillis, long toMillis, long elapsedMillis, int level, boolean includesMixed) {}

    /** The throttles of one group, and about how many of the clients' requests they prevent. */
    record Throttling(List<CommandThrottle> throttles, long preventedPerSecond) {
        public static final Throttling NONE = new Throttling(List.of(), 0);
    }

    /**
     * A run belongs to one leader of each group, and ends when any of them changes, unless it {@link #isRecoverable}.
     * The next run of the repair continues with the tracers that are left.
     *
     * @param epoch the epoch that the repair will have
     * @param retainedFromMillis history from this time on does not expire during the repair
     * @param scope present for a run of containments, whose {@code repairId} is negative
     * @param pins all that are in force, including those of earlier repairs
     * @param engine absent if the tracer computes the run
     */
    record RunSetup(
            long repairId,
            int epoch,
            Selector selector,
            long retainedFromMillis,
            List<Leader> leaders,
            @Nullable ContainmentScope scope,
            List<Pin> pins,
            List<Cause.DeclaredType> declaredTypes,
            @Nullable EngineSetup engine) {
        /** Returns whether a failed engine gets a successor. A removal could not withdraw a tentative taint. */
        public boolean isRecoverable() {
            return engine != null
                    && scope == null
                    && engine.kind().replays()
                    && engine.lostEpochs().isEmpty();
        }

        /** Returns a hash of all components but the leaders. */
        public long computeDigest() {
            return ByteSlice.computeHash(
                    leaders.size(), Codecs.get(RunSetup.class).encode(withLeaders(List.of())));
        }

        public RunSetup withLeaders(List<Leader> otherLeaders) {
            return new RunSetup(
                    repairId, epoch, selector, retainedFromMillis, otherLeaders, scope, pins, declaredTypes, engine);
        }

        public RunSetup withEngine(EngineSetup otherEngine) {
            return new RunSetup(
                    repairId, epoch, selector, retainedFromMillis, leaders, scope, pins, declaredTypes, otherEngine);
        }

        public RunSetup withRepairId(long otherRepairId) {
            return new RunSetup(
                    otherRepairId, epoch, selector, retainedFromMillis, leaders, scope, pins, declaredTypes, engine);
        }
    }

    record Leader(int nodeId, long term) {}

    enum RunPhase {
        TRACE,
        /** The first round of a repair that is applied at once. It stages what it can, and waits for no shard. */
        TRACE_AND_STAGE,
        STAGE,
        /** Only for a replay: the shards start no request, and let the running ones end. */
        DRAIN,
        FENCE,
        PREPARE
    }

    /**
     * The engines of a run. The successors of failed engines share one new id, and recover from the older engines.
     *
     * @param members by group
     * @param releasesMessages the recovering engines send the messages that they have withheld
     */
    record EngineSet(List<Engine> members, boolean releasesMessages) {}

    /** {@code id} is the run id of its revisions and tasks. That of a group's first engine is the run's own. */
    record Engine(Stamp id, Leader leader) {}

    /**
     * What a new coordinator needs to continue a run of the replay engine.
     *
     * @param coordinatorTerm that of the group's newest directive. The group follows no earlier coordinator.
     * @param setupDigest see {@link RunSetup#computeDigest}
     * @param directive the last that the group has got for the run
     */
    record RunPosition(
            long coordinatorTerm, long setupDigest, long round, boolean staging, EngineDirective directive) {}

    /**
     * The state of a group, sent by its leader on each change and periodically.
     *
     * @param prepared the undecided attempt that the group has durably promised to commit on demand
     * @param vacantShardIds the streams whose owners have failed, and for which no standby reaches the group
     */
    @Tag(34)
    record GroupReport(
            Stamp stamp,
            List<RunReport> runs,
            @Nullable Stamp prepared,
            FinishReport finish,
            LayoutReport layout,
            PolicyReport policy,
            LiveLoad load,
            List<Integer> vacantShardIds)
            implements ControlMessage {}

    /**
     * A round is complete when every group has settled it, and all report the same {@code batchCounts}.
     *
     * @param settledRound the round for which the group has nothing left to do, or 0
     * @param batchCounts the member batches that this group has found or traced, by source, without zeros
     * @param oldestMemberMillis {@link Long#MAX_VALUE} without members
     * @param refusal why the repair is impossible; else empty
     * @param unresponsiveMillis the longest time for which a shard that has yet to reach the fence has sent nothing
     * @param maxTimestamp the latest that a shard has reported
     * @param computing the round waits for the group's tracer or engine, and not only for shards
     */
    record RunReport(
            Stamp id,
            long repairId,
            long settledRound,
            List<BatchCount> batchCounts,
            TraceCounts counts,
            long oldestMemberMillis,
            String refusal,
            long unresponsiveMillis,
            long maxTimestamp,
            Activity activity,
            @Nullable EngineReport engine,
            boolean computing) {}

    /**
     * The part of a {@link RunReport} for the replay engine.
     *
     * @param idleRound the round that the engine has processed with all its received batches, or 0
     * @param decisionSequence that of the last {@link PassDecision} that the engine has
     * @param cutTimestamp the last that the engine has, and that all shards have observed
     * @param sentCounts the batches that the engine has created, by receiving group
     * @param receivedCounts the batches that it has taken, by sending group
     * @param hasShardFailed a shard has failed, or got another owner, during the round
     * @param codeStops the distinct ones of all tasks of the run
     * @param position present while the newest directive is from a coordinator that has not continued the run
     */
    record EngineReport(
            long idleRound,
            int decisionSequence,
            long cutTimestamp,
            long[] sentCounts,
            long[] receivedCounts,
            PassState pass,
            boolean hasShardFailed,
            List<CodeStop> codeStops,
            @Nullable ReplayProgress progress,
            Throttling throttling,
            Stamp engineId,
            RecoveryState recovery,
            @Nullable RunPosition position) {}

    /**
     * The last repair that the group has committed. It is finished when {@code activity} waits for nothing.
     *
     * @param minFinishedEpoch the last epoch that all of the group's shards have finished
     * @param hasUnfinishedWork a shard that has work in {@code epoch} has not finished it
     * @param lostReplayEpochs the repairs of the replay engine that the group has lost, and applied without revisions
     * @param settled each shard for which {@code activity} waits has only its sweep left
     */
    record FinishReport(
            int epoch,
            int minFinishedEpoch,
            @Since(7) boolean hasUnfinishedWork,
            long changedFields,
            long longestHoldMillis,
            Activity activity,
            List<Integer> lostReplayEpochs,
            boolean settled) {}

    /** {@code progress} changes whenever work gets done. {@code waitingFor} names what the rest depends on. */
    record Activity(long progress, List<String> waitingFor) {}

    /** One tracer, as the origin of a sequence of member batches. */
    record MemberSource(int group, Stamp firstRunId) {}

    record BatchCount(MemberSource source, int count) {}

    /**
     * Batch {@code index}, from 0, of the members that {@code source} found.
     *
     * @param dependencies present in the last batch of one call of the tracer: the batches that may have its causes
     */
    @Tag(35)
    record Members(
            Stamp runId,
            MemberSource source,
            int index,
            @Nullable List<BatchCount> dependencies,
            MemberBatch batch) implements ExchangeMessage {}

    /** The sender has the first {@code batchCount} batches of the receiver's own source. */
    @Tag(36)
    record MembersAck(Stamp runId, int batchCount) implements ExchangeMessage {}

    /** Opens a run between two leaders: names the sender's own source, and the batches that it has. */
    @Tag(37)
    record MemberInventory(Stamp runId, MemberSource source, List<BatchCount> batchCounts, boolean needsReply)
            implements ExchangeMessage {}

    /** Requests a range of the batches of a source that has ended. */
    @Tag(38)
    record MembersRequest(Stamp runId, MemberSource source, int fromIndex, int toIndex) implements ExchangeMessage {}

    /**
     * Batch {@code index}, from 0, that the sender's replay engine has for the receiver's. A {@link MembersAck}
     * acknowledges it, or the {@code receivedCount} of a batch in the other direction. In both, {@code runId} is the
     * later of the two engines' ids.
     */
    @Tag(39)
    record ReplayBatch(Stamp runId, long index, long round, int decisionSequence, byte[] content, long receivedCount)
            implements ExchangeMessage {}

    /** A message between the leaders of one run. */
    sealed interface ExchangeMessage extends ControlMessage {
        Stamp runId();
    }

    /** A group's part in the transfer of the {@link LayoutState} with {@code sequence}. */
    record LayoutReport(long sequence, TransferProgress progress, long copiedBytes) {}

    /** {@code ABORTED} is the source's answer to a handover. The others describe the target. */
    enum TransferProgress {
        NONE,
        COPYING,
        LOADING_SHARD,
        READY,
        ABORTED,
        COMPLETE
    }

    /**
     * The target of a transfer asks for its next page.
     *
     * @param closureEpochs the closures that the target has. It needs all others up to {@code maxEpoch}.
     * @param batchCount the batches that it has of the first of those
     * @param lastReplyMillis the time of the last page that it has, or 0
     */
    @Tag(50)
    record CopyRequest(
            long transferId,
            long pageIndex,
            List<Integer> closureEpochs,
            int maxEpoch,
            int batchCount,
            CopyCursor cursor,
            long lastReplyMillis)
            implements ControlMessage {}

    /** {@code timeMillis} is the source's cluster time. */
    @Tag(51)
    record CopyReply(long transferId, long pageIndex, long timeMillis, CopyPage page) implements ControlMessage {}

    record PolicyDirective(
            Policy policy,
            List<Watch> watches,
            @Nullable Clearance clearance,
            PinCheck pinCheck,
            boolean holdsEffectsEverywhere) {
        public static final PolicyDirective EMPTY =
                new PolicyDirective(Policy.EMPTY, List.of(), null, PinCheck.NONE, false);
    }

    /** Requests those of {@code pins} whose field's history a repair up to {@code epoch} has changed. */
    record PinCheck(int epoch, long layoutVersion, List<Pin> pins) {
        public static final PinCheck NONE = new PinCheck(0, 0, List.of());
    }

    /**
     * What a group knows about pins.
     *
     * @param declaredPins those in the code of its shards
     * @param changedPins the result of {@code completedCheck}
     */
    record PinReport(List<Pin> declaredPins, PinCheck completedCheck, List<Pin> changedPins) {}

    /** Asks whether {@code principal} has sent a command after {@code afterMillis}. */
    record Watch(long repairId, String principal, long afterMillis) {}

    /**
     * How far a group follows the policy.
     *
     * @param version that of the policy in the group's log
     * @param laggingShards those that may serve without it
     * @param activeRepairIds the watches that have found a command
     */
    record PolicyReport(
            long version, List<String> laggingShards, HoldReport holds, List<Long> activeRepairIds, PinReport pins) {}

    /**
     * What the containments hold in a group's shards.
     *
     * @param uncountedShards those that are missing from the counts
     * @param unfinishedRequestIds the oldest that the last clearance has listed
     * @param hasDependentRequests an untainted request waits for an unfinished one
     * @param hasOldDependentRequests such a request is itself older than {@link #MIN_BLOCKING_AGE_MILLIS}
     * @param oldestMemberMillis the time of the oldest tainted request, or {@link Long#MAX_VALUE}
     * @param expiredBeforeMillis the time from which none of the group's records has expired
     * @param lossMillis the time of the group's last accepted loss, or 0
     */
    record HoldReport(
            long effectCount,
            long childCount,
            List<String> uncountedShards,
            Clearance.Progress clearance,
            List<Long> unfinishedRequestIds,
            boolean hasDependentRequests,
            boolean hasOldDependentRequests,
            long oldestMemberMillis,
            long expiredBeforeMillis,
            long lossMillis) {
        /** A shorter wait is not reported to the operator. */
        public static final long MIN_BLOCKING_AGE_MILLIS = 5_000;
    }

    /** A message between the leaders of two logs. The metadata group and log group 0 share their node ids. */
    @Tag(124)
    record LineageEnvelope(int senderLogId, int receiverLogId, LineageMessage body) implements ControlMessage {}

    /** The steps in which the coordinator takes the cut of a backup. */
    enum CutPhase {
        PROBE,
        HOLD,
        RELEASE
    }

    /**
     * @param index for a release, that of the hold's reply
     * @param timeoutMillis a hold ends after this time
     */
    @Tag(210)
    record CutRequest(Stamp cutId, CutPhase phase, int logId, long index, long timeoutMillis)
            implements ControlMessage {}

    @Tag(211)
    record CutReply(Stamp cutId, CutPhase phase, int logId, long term, long index) implements ControlMessage {}
}
