package dev.untaint.protocol.message;

import dev.untaint.model.codec.Since;
import dev.untaint.model.codec.Tag;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.lineage.Lineage;
import dev.untaint.model.lineage.StreamReceipt;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.repair.Clearance;
import dev.untaint.model.repair.CommandThrottle;
import dev.untaint.model.repair.Evaluation;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.LiveLoad;
import dev.untaint.model.repair.Policy;
import dev.untaint.model.repair.WorkShare;
import dev.untaint.model.selector.RequestOrigin;
import dev.untaint.model.step.CodeStop;
import dev.untaint.model.topology.LayoutChange;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages between a shard and the leader of its log group. Each may be lost, reordered or duplicated. Tags 0-31.
 */
public sealed interface StreamMessage extends ShardMessage {
    /** A message that a shard sends. */
    sealed interface FromShard extends StreamMessage {}

    /** A message that a log node sends. */
    sealed interface FromGroup extends StreamMessage {}

    /**
     * Asks to own the stream. It is repeated until it is answered, which takes until another process's lease has ended.
     *
     * @param processId random, and constant for the life of the process
     * @param openSequence increases each time this process has discarded its state
     * @param layoutDigest of the initial layout in the cluster file of the shard
     * @param receipt absent if the shard knows nothing of the stream
     */
    @Tag(0)
    record OpenStream(
            long processId,
            long openSequence,
            long layoutDigest,
            @Since(4) @Nullable StreamReceipt receipt) implements FromShard {
        public OpenStream(long processId, long openSequence, long layoutDigest) {
            this(processId, openSequence, layoutDigest, null);
        }
    }

    /** The owner gets no acknowledgements, perhaps because the log has lost earlier appends. */
    @Tag(125)
    record CheckReceipt(StreamReceipt receipt) implements FromShard {}

    /** The group serves nothing until an operator restores its data, or accepts the loss. */
    @Tag(126)
    record GroupStopped(String reason) implements FromGroup {}

    /**
     * The shard owns the stream, whose records up to {@code endPosition} are durable. It has no lease yet.
     *
     * @param idLimitMillis no earlier owner created an id with a later time
     * @param lineage its last branch is the new owner's, and starts at {@code writerEpoch}
     * @param layoutChanges the group's layout, which has the receivers of all pending sends
     * @param copyId the copy that has become the stream, as in {@link StreamPending}
     */
    @Tag(1)
    record StreamOpened(
            long term,
            long processId,
            long openSequence,
            long writerEpoch,
            long endPosition,
            long idLimitMillis,
            long clusterTimeMillis,
            Lineage lineage,
            List<LayoutChange> layoutChanges,
            long copyId)
            implements FromGroup {}

    /**
     * Records to append, or a heartbeat if there are none. A retransmission is identical to the original.
     *
     * @param sequence consecutive from 1 in each writer epoch
     * @param records each record as a byte string of {@link StreamRecord#CODEC}, from {@code firstPosition}
     * @param idLimitMillis once this is acknowledged, the shard may create ids with times up to it
     * @param summary null while the shard is recovering
     * @param release the shard has stopped answering, so its lease ends now, and idLimitMillis is its last id's time
     * @param leaseExtensionMillis lengthens the lease while commits are slow. No lease ends before an earlier append's.
     * @param timestamp no step up to the last record has a later one
     */
    @Tag(2)
    record Append(
            long writerEpoch,
            long sequence,
            long firstPosition,
            int recordCount,
            byte[] records,
            long idLimitMillis,
            @Nullable StreamSummary summary,
            boolean release,
            @Since(4) int leaseExtensionMillis,
            @Since(9) long timestamp)
            implements FromShard {
        /** Creates an append that says nothing of its timestamps. */
        public Append(
                long writerEpoch,
                long sequence,
                long firstPosition,
                int recordCount,
                byte[] records,
                long idLimitMillis,
                @Nullable StreamSummary summary,
                boolean release,
                int leaseExtensionMillis) {
            this(
                    writerEpoch,
                    sequence,
                    firstPosition,
                    recordCount,
                    records,
                    idLimitMillis,
                    summary,
                    release,
                    leaseExtensionMillis,
                    0);
        }

        public Append(
                long writerEpoch,
                long sequence,
                long firstPosition,
                int recordCount,
                byte[] records,
                long idLimitMillis,
                @Nullable StreamSummary summary,
                boolean release) {
            this(writerEpoch, sequence, firstPosition, recordCount, records, idLimitMillis, summary, release, 0);
        }
    }

    /**
     * A standby asks where the stream ends, and has its receipt checked like an owner's.
     *
     * @param current at the last response, its store lacked so little that it could take over at once
     * @param disconnected it has had no response for seconds, so an offer may not reach it either
     * @param claiming it is the process that should get the stream next
     * @param ownerDomain the owner's failure domain, or an empty string if that is unknown or also the standby's
     */
    @Tag(14)
    record Follow(
            long followId,
            long layoutDigest,
            StreamReceipt receipt,
            boolean current,
            boolean disconnected,
            boolean claiming,
            int cutOffCallerCount,
            String ownerDomain)
            implements FromShard {}

    /** A current standby counts {@code callerCount} processes that reach it, but not the owner. */
    @Tag(110)
    record CallersCutOff(long writerEpoch, int callerCount) implements FromGroup {}

    /** The records up to {@code endPosition} are durable, and belong to {@code lineage}. */
    @Tag(15)
    record Followed(long followId, long term, Lineage lineage, long endPosition, long clusterTimeMillis)
            implements FromGroup {}

    /** The stream has no owner, and the receiving standby should open it. */
    @Tag(16)
    record StreamOffered() implements FromGroup {}

    /** The answer to an {@link OpenStream}: another node has the stream or gets it next, so the receiver stands by. */
    @Tag(17)
    record StreamTaken(long processId, long openSequence) implements FromGroup {}

    /** All appends up to {@code sequence} are durable. */
    @Tag(3)
    record AppendAck(long term, long writerEpoch, long sequence, long clusterTimeMillis) implements FromGroup {}

    /** No further append of {@code writerEpoch} becomes durable. The shard discards its state and opens again. */
    @Tag(4)
    record StreamClosed(long writerEpoch) implements FromGroup {}

    /** {@code leaderReplica} is -1 if the sender knows no leader. */
    @Tag(5)
    record NotLeader(int leaderReplica) implements FromGroup {}

    /**
     * Asks for the next page of the stream. The answer is a base page if {@code baseCursor} is present or the records
     * after {@code afterPosition} have expired.
     */
    @Tag(6)
    record Fetch(long fetchId, long afterPosition, byte @Nullable [] baseCursor, long copyId) implements FromShard {
        /** Creates a fetch of the stream itself, and not of the copy that a {@link StreamPending} has named. */
        public Fetch(long fetchId, long afterPosition, byte @Nullable [] baseCursor) {
            this(fetchId, afterPosition, baseCursor, 0);
        }
    }

    /** {@code writerEpoch} is the stream's after the page was read, or 0 for the page of a copy. */
    @Tag(7)
    record Fetched(long fetchId, StreamPage page, CopiedBase base, long writerEpoch) implements FromGroup {
        public Fetched(long fetchId, StreamPage page, CopiedBase base) {
            this(fetchId, page, base, 0);
        }
    }

    /** The records up to {@code position} are the pages of a base state, as the transfer has cut it. */
    record CopiedBase(long transferId, long position) {
        public static final CopiedBase NONE = new CopiedBase(0, 0);
    }

    /**
     * The repair state that the shard must follow. The shard ignores one that is not after the last that it took.
     *
     * @param commits the committed repairs that the stream may not have activated, in epoch order
     * @param epoch the number of committed repairs
     * @param fence the attempt for which the shard must hold commands and effects
     * @param feed absent if the shard has nothing staged. A committed epoch without a feed has no work for the shard.
     * @param lossMillis the time of the group's last accepted loss, or 0
     * @param expiredBeforeMillis the latest default start of {@code commits} and of the repair before them, or 0
     * @param expiredEpoch the closures up to it have left the history
     */
    @Tag(8)
    record ShardDirective(
            Stamp stamp,
            long writerEpoch,
            int epoch,
            List<Commit> commits,
            @Nullable Stamp fence,
            @Nullable Feed feed,
            ShardLayout layout,
            Policy policy,
            WorkShare workShare,
            long lossMillis,
            long expiredBeforeMillis,
            int expiredEpoch,
            ReplayDirective replay)
            implements FromGroup {
        /** Creates the directive of a group that has lost nothing, and has no run of the replay engine. */
        public ShardDirective(
                Stamp stamp,
                long writerEpoch,
                int epoch,
                List<Commit> commits,
                @Nullable Stamp fence,
                @Nullable Feed feed,
                ShardLayout layout,
                Policy policy,
                WorkShare workShare) {
            this(
                    stamp,
                    writerEpoch,
                    epoch,
                    commits,
                    fence,
                    feed,
                    layout,
                    policy,
                    workShare,
                    0,
                    0,
                    0,
                    ReplayDirective.NONE);
        }
    }

    /**
     * What the runs of the replay engine need of a shard.
     *
     * @param cutTimestamp every further step must have a later timestamp
     * @param drain the attempt for which the shard must start no command or child request
     */
    record ReplayDirective(long cutTimestamp, @Nullable Stamp drain, List<CommandThrottle> throttles) {
        public static final ReplayDirective NONE = new ReplayDirective(0, null, List.of());
    }

    /**
     * How far a shard follows a {@link ReplayDirective}.
     *
     * @param cutPosition every step after this position has a timestamp after {@code cutTimestamp}
     * @param timestamp an upper bound of the timestamps so far
     * @param drained the last attempt in whose drain all requests with their root call on this shard have ended
     * @param isRestricted the shard drains or throttles
     */
    record ReplayStatus(
            long cutTimestamp,
            long cutPosition,
            long timestamp,
            @Nullable Stamp drained,
            boolean isRestricted) {}

    /**
     * Chunk {@code index}, from 0, of the revisions that a run has for the shard's stream.
     *
     * @param acknowledgedCount the chunks that are known to be durable, also those of earlier owners
     * @param records encoded by {@link StreamRecord.Revised#CHUNK_CODEC}
     */
    @Tag(130)
    record RevisionChunk(Stamp runId, long writerEpoch, long index, long acknowledgedCount, byte[] records)
            implements FromGroup {}

    /** The first {@code chunkCount} chunks of the run are durable. */
    @Tag(131)
    record RevisionAck(Stamp runId, long writerEpoch, long chunkCount) implements RunMessage {}

    /** A message for a run of the replay engine. */
    sealed interface RunMessage extends FromShard {
        Stamp runId();
    }

    /** A message for the shard's executor of replayed calls. */
    sealed interface TaskRequest extends FromGroup {}

    @Tag(132)
    record RunTask(Stamp runId, long taskId, byte[] content) implements TaskRequest {}

    @Tag(133)
    record TaskResult(Stamp runId, long taskId, byte[] content, List<CodeStop> codeStops) implements RunMessage {}

    /** The tasks have no result yet. */
    @Tag(134)
    record PollTasks(Stamp runId, long[] taskIds) implements TaskRequest {}

    /** The polled tasks that are not running. {@code instanceId} differs after each restart or move of the shard. */
    @Tag(135)
    record MissingTasks(Stamp runId, long instanceId, long[] taskIds) implements RunMessage {}

    /**
     * After it activates {@code epoch}, a shard creates only ids that are later than {@code selectorEndMillis}.
     *
     * @param releasesHeld the shard releases the effects and child requests that the repair would hold
     * @param cutoverTimestamp each step after the activation has a later one
     */
    record Commit(
            int epoch,
            long repairId,
            long selectorEndMillis,
            @Since(9) boolean releasesHeld,
            @Since(9) long cutoverTimestamp) {
        public Commit(int epoch, long repairId, long selectorEndMillis) {
            this(epoch, repairId, selectorEndMillis, false, 0);
        }
    }

    /**
     * A feed starts empty, and replaces any feed with another id.
     *
     * @param finalChunkCount -1 until the repair has committed and the feed is complete
     */
    record Feed(Stamp id, int epoch, long finalChunkCount) {}

    /** Chunk {@code index}, from 0, of a feed. {@code items} is encoded by {@link FeedItem#CHUNK_CODEC}. */
    @Tag(9)
    record FeedChunk(Stamp feedId, long index, byte[] items) implements FromGroup {}

    /**
     * The answer to each directive and chunk, also sent when a member changes. The newest {@code sequence} counts.
     *
     * @param fence the attempt for which the shard holds commands and has no running command step
     * @param fencePosition no command step follows this position while the fence lasts
     * @param loadedEpoch the last epoch that the shard has activated and needs no feed for
     * @param repairProgress increases while the shard applies compensations and resolves effects
     * @param error why the shard cannot go on, such as an operation that its service lacks; else empty
     * @param errorPermanent the staged chunks cannot be applied, however long the repair waits
     * @param settlement present while only the sweep of the activated repair is left
     * @param directiveStamp that of the newest directive that the shard has
     */
    @Tag(10)
    record ShardStatus(
            long writerEpoch,
            long sequence,
            @Nullable Stamp fence,
            long fencePosition,
            @Nullable Stamp feedId,
            long feedChunkCount,
            int loadedEpoch,
            long repairProgress,
            String error,
            boolean errorPermanent,
            PolicyStatus policy,
            LiveLoad load,
            ReplayStatus replay,
            List<String> pinnedFields,
            List<Finding> feedFindings,
            @Nullable Settlement settlement,
            Stamp directiveStamp)
            implements FromShard {}

    /** The activation of {@code epoch} is durable, and so is all that the repair does to effects and child requests. */
    record Settlement(int epoch, long longestHoldMillis) {}

    /** Asks which commands the repairs up to {@code epoch} undid. A group that lacks that epoch does not answer. */
    @Tag(11)
    record Lookup(long lookupId, int epoch, List<LookupItem> items) implements FromShard {}

    /**
     * @param epoch the command's own: only later repairs are searched
     * @param cause present if the item stands for the consequences of that effect that have not started
     */
    record LookupItem(
            RequestOrigin origin, int epoch, @Nullable Cause cause) {
        public LookupItem(RequestOrigin origin, int epoch) {
            this(origin, epoch, null);
        }

        /** A result names its items by request id, so this derives one that only equivalent causes share. */
        public static LookupItem ofCause(Cause cause) {
            long id = Ids.createEmitId(HashCommon.murmurHash3(cause.emitId() + cause.epoch()));
            var request = new RequestInfo(id, Ids.NONE, "", TraceId.NONE);
            return new LookupItem(new RequestOrigin(request, Ancestry.NONE, 0), cause.epoch(), cause);
        }

        /** Creates the item of a request that is no child, or has a step. */
        public LookupItem(RequestInfo request, int epoch) {
            this(new RequestOrigin(request, Ancestry.NONE, 0), epoch);
        }

        public RequestInfo request() {
            return origin.request();
        }
    }

    /**
     * The closures up to {@code expiredEpoch} may be past retention, so their members may be missing. The last
     * replay has {@code replayEpoch}.
     *
     * @param droppedChildIds those of {@code undoneRequestIds} that are no members, because they or their senders have
     *     expired
     */
    @Tag(12)
    record LookupResult(
            long lookupId, long[] undoneRequestIds, int expiredEpoch, long[] droppedChildIds, int replayEpoch)
            implements FromGroup {
        public LookupResult(long lookupId, long[] undoneRequestIds, int expiredEpoch) {
            this(lookupId, undoneRequestIds, expiredEpoch, new long[0], 0);
        }
    }

    /** Asks for the outputs that ended commands have in the corrected history. */
    @Tag(40)
    record OutputLookup(long lookupId, List<OutputItem> items) implements FromShard {}

    /** The command has its root call on {@code key}. Only the repairs up to {@code epoch} count. */
    record OutputItem(long requestId, String key, int epoch) {}

    /** {@code outputs} has one element for each item. */
    @Tag(41)
    record OutputResult(long lookupId, List<CorrectedOutput> outputs) implements FromGroup {}

    /**
     * The output of one command.
     *
     * @param output null if the history has no revision of the command
     * @param mayHaveExpired the history may have had one
     */
    record CorrectedOutput(@Nullable RecordedOutput output, boolean mayHaveExpired) {}

    /**
     * The result of every lookup of the committed {@code epoch} for an id from {@code fromMillis} on, which is after
     * the selector's end. It is sent once, before the activation. A shard that lacks it sends a {@link Lookup} instead.
     *
     * @param memberIds sorted
     */
    @Tag(19)
    record RecentMembers(int epoch, long fromMillis, long[] memberIds, boolean isReplay) implements FromGroup {
        /** Creates the members of a removal. */
        public RecentMembers(int epoch, long fromMillis, long[] memberIds) {
            this(epoch, fromMillis, memberIds, false);
        }
    }

    /** Stamps order only the directives with equally many {@code changes}, since each group has its own terms. */
    record ShardLayout(List<LayoutChange> changes, @Nullable KeyDrain drain) {
        public static final ShardLayout INITIAL = new ShardLayout(List.of(), null);
    }

    /** The shard must hold new calls and effects on the keys whose split hash is at least {@code firstHash}. */
    record KeyDrain(long sequence, int firstHash) {}

    /** No record after {@code position} concerns the keys of the drain with {@code sequence}, while that lasts. */
    @Tag(20)
    record KeysDrained(long sequence, long position) implements FromShard {}

    /** The sender's layout, for a shard whose stream its group does not hold, or has just {@code received}. */
    @Tag(21)
    record LayoutUpdate(List<LayoutChange> changes, boolean received) implements FromGroup {}

    /** The shard is not part of the layout yet. If {@code canPrefetch}, it may fetch the copy that is made for it. */
    @Tag(22)
    record StreamPending(long term, boolean canPrefetch, long copyId) implements FromGroup {}

    /** The effects and child requests that containments hold in a shard's outbox. */
    record HeldCounts(long effectCount, long childCount) {}

    /**
     * How far a shard follows the policy.
     *
     * @param held absent while the shard cannot count
     */
    record PolicyStatus(long version, @Nullable HeldCounts held) {
        public static final PolicyStatus EMPTY = new PolicyStatus(0, null);
    }

    /** A message that only a {@link Policy} causes. */
    sealed interface PolicyRequest extends FromShard {}

    sealed interface PolicyReply extends FromGroup {}

    /**
     * Asks which of the requests, whose emitting or sending steps are durable, a contained principal has tainted.
     *
     * @param ownRequestIds those of {@code requestIds} that have a contained principal
     * @param derivedTimes has an element for each of {@code requestIds} that is derived
     */
    @Tag(24)
    record HoldCheck(
            long checkId, long policyVersion, long[] requestIds, long[] ownRequestIds, List<RequestTime> derivedTimes)
            implements PolicyRequest {
        public HoldCheck(long checkId, long policyVersion, long[] requestIds, long[] ownRequestIds) {
            this(checkId, policyVersion, requestIds, ownRequestIds, List.of());
        }
    }

    /** The time of a request whose id has none. */
    record RequestTime(long requestId, long timeMillis) {}

    /** {@code dependentRequestIds} are not tainted, but an unfinished command can still taint them. */
    @Tag(170)
    record HoldVerdict(long checkId, long[] taintedRequestIds, long[] dependentRequestIds) implements PolicyReply {}

    /** Asks for the commands that have a call on the shard. It is repeated until it is answered. */
    @Tag(171)
    record ListRunning(Clearance clearance) implements PolicyReply {}

    /** All records that the shard had appended before it listed the requests are durable. */
    @Tag(172)
    record RunningRequests(Clearance clearance, long writerEpoch, long[] requestIds) implements PolicyRequest {}

    /** Asks for the results of service-defined operations, which a trace needs. It is repeated until it is answered. */
    @Tag(13)
    record Evaluate(Stamp id, List<Evaluation> evaluations) implements FromGroup {}

    /** {@code results} are those of a prefix of the evaluations. */
    @Tag(18)
    record Evaluated(Stamp id, List<Evaluation.Result> results) implements FromShard {}
}
