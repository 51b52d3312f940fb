package dev.untaint.control.group;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.StreamState;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StoredStream;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.Revocations;
import dev.untaint.model.selector.Match;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.message.StreamMessage.Append;
import dev.untaint.protocol.message.StreamMessage.OpenStream;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's side of one stream: who owns it, its lease, and its appends and fetches. It lasts for one term.
 *
 * <p>The lease is counted from when an append is received, which is later than the shard counts it. A lease of an
 * earlier term is counted from when this replica received the last command, since each acknowledged append is one.
 */
final class StreamSession {
    private static final Logger LOG = LoggerFactory.getLogger(StreamSession.class);

    /** Beyond this backlog of the log, appends are dropped, and the shards resend them. */
    private static final long MAX_PENDING_BYTES = 64 << 20;

    /** The replicated log takes commands of up to 40 MiB, and a refusal there would affect every stream. */
    private static final int MAX_APPEND_BYTES = (40 << 20) - 1_024;

    private static final int FETCH_BYTES = 1 << 20;

    private final GroupTerm term;
    private final ShardInfo shard;
    private final Runnable onAppended;
    /** The nodes for which a page is being read. */
    private final Set<Integer> fetchingNodeIds = new HashSet<>();

    private long heardMillis;
    private long leaseEndMillis;
    /** When the owner last got an answer from the log, or had its append dropped, plus this leader's pauses since. */
    private long responseMillis;

    private long resendMillis = Long.MIN_VALUE / 2;
    private int unappliedAppendCount;
    private long proposedSequence;
    private long fetchMillis = Long.MIN_VALUE;
    private long refusedProcessId;
    private boolean changingOwner;

    private boolean ackScheduled;

    /** No other leader has renewed the lease after {@code renewalMillis}. */
    StreamSession(GroupTerm term, ShardInfo shard, long renewalMillis, Runnable onAppended) {
        this.term = term;
        this.shard = shard;
        this.onAppended = onAppended;
        heardMillis = term.node.getMonotonicMillis();
        responseMillis = renewalMillis;
        leaseEndMillis = renewalMillis
                + Leases.getExpiryMillis(term.state.getStreamOwners().getLeaseExtensionMillis(shard.id()));
        term.node
                .shardAddresses()
                .setOwner(shard.id(), term.state.getStreamOwners().getOwnerNodeId(shard.id()));
        proposedSequence = getState().sequence();
    }

    StreamState getState() {
        return term.state.getStream(shard.id());
    }

    long getHeardMillis() {
        return heardMillis;
    }

    long getFetchMillis() {
        return fetchMillis;
    }

    boolean mayHoldLease() {
        return !getState().released() && term.node.getMonotonicMillis() < leaseEndMillis;
    }

    boolean isChangingOwner() {
        return changingOwner;
    }

    /** Returns for how long the owner has sent no new append, without the time in which it waited for this group. */
    long getUnresponsiveMillis(long nowMillis) {
        return unappliedAppendCount > 0 || changingOwner ? 0 : nowMillis - responseMillis;
    }

    /** Returns whether the lease has ended, and not because this group was stalled or some appends were lost. */
    boolean hasOwnerFailed() {
        long now = term.node.getMonotonicMillis();
        boolean resending = now - resendMillis < Leases.EXPIRY_MILLIS;
        return !mayHoldLease()
                && getUnresponsiveMillis(now) >= Leases.getExpiryMillis(resending ? Leases.MAX_EXTENSION_MILLIS : 0);
    }

    /** Call it for each message of the shard. An owner that reaches this leader has not failed with the last one. */
    void onMessage() {
        if (responseMillis < term.startMillis
                && term.node.shardAddresses().getNodeId(shard.id())
                        == term.node.shardAddresses().getOwnerNodeId(shard.id())) {
            responseMillis = term.startMillis;
        }
    }

    void onAppendDropped() {
        responseMillis = term.node.getMonotonicMillis();
    }

    /**
     * The process {@code nodeId} runs, but its event loop sends no heartbeat. That renews no lease: it only postpones a
     * failover. Once the owner has failed, the report may come from a new process with the same id.
     */
    void onProcessStalled(int nodeId) {
        long now = term.node.getMonotonicMillis();
        if (nodeId == term.node.shardAddresses().getOwnerNodeId(shard.id())
                && now - heardMillis < Leases.MAX_STALL_MILLIS
                && !hasOwnerFailed()) {
            responseMillis = now;
        }
    }

    void excludePause(long pauseMillis) {
        responseMillis = Math.min(responseMillis + pauseMillis, term.node.getMonotonicMillis());
    }

    /** Returns whether no process can append to the stream or answer for it without opening it first. */
    boolean isOffline() {
        return !getState().open() && !changingOwner && !mayHoldLease();
    }

    void onOpen(OpenStream request) {
        if (request.layoutDigest() != term.state.getLayout().getInitialDigest()) {
            if (refusedProcessId != request.processId()) {
                refusedProcessId = request.processId();
                LOG.error(
                        "{} is refused: its cluster file has other initial nodes than the cluster was created with;"
                                + " a node that came later must be listed in added_nodes",
                        shard.getName());
            }
            return;
        }
        OptionalLong timeMillis = term.node.clusterClock().findMillis();
        if (timeMillis.isEmpty()) {
            return; // The shard asks again.
        }
        StreamState stream = getState();
        boolean sameProcess = request.processId() == stream.processId() && stream.writerEpoch() > 0;
        if (changingOwner || (sameProcess ? request.openSequence() < stream.openSequence() : mayHoldLease())) {
            return;
        }
        if (sameProcess && request.openSequence() == stream.openSequence()) {
            sendOpened();
            return;
        }
        int nodeId = term.node.shardAddresses().getNodeId(shard.id());
        changeOwner(new GroupCommand.Open(shard.id(), request, timeMillis.getAsLong(), nodeId), () -> {
            renewLease(nodeId, 0);
            responseMillis = heardMillis;
            proposedSequence = 0;
            sendOpened();
        });
    }

    private void renewLease(int nodeId, int extensionMillis) {
        heardMillis = term.node.getMonotonicMillis();
        leaseEndMillis = heardMillis + Leases.getExpiryMillis(extensionMillis);
        term.node.shardAddresses().setOwner(shard.id(), nodeId);
    }

    void close() {
        StreamState stream = getState();
        if (stream.open() && !changingOwner) {
            changeOwner(
                    new GroupCommand.Close(shard.id(), stream.writerEpoch()),
                    () -> term.node.send(shard.id(), new StreamMessage.StreamClosed(stream.writerEpoch())));
        }
    }

    private void changeOwner(GroupCommand command, Runnable onApplied) {
        changingOwner = true;
        term.propose(command, () -> {
            changingOwner = false;
            onApplied.run();
            term.loop.requestRun();
        });
    }

    private void sendOpened() {
        StreamState stream = getState();
        StoredStream stored = term.state.getLayout().getStoredStream(shard.id());
        term.node.send(
                shard.id(),
                new StreamMessage.StreamOpened(
                        term.number,
                        stream.processId(),
                        stream.openSequence(),
                        stream.writerEpoch(),
                        stream.endPosition(),
                        stream.idLimitMillis(),
                        term.node.getClusterMillisOrUnknown(),
                        term.state.getStreamLineages().get(shard.id()),
                        term.state.getLayout().getTopology().getChanges(),
                        CopyTarget.createCopyId(term.state, stored.transferId(), stored.streamId())));
    }

    void onAppend(Append append) {
        StreamState stream = getState();
        boolean current = append.writerEpoch() == stream.writerEpoch();
        if (current && append.sequence() != proposedSequence + 1) {
            resendMillis = term.node.getMonotonicMillis();
        }
        if (current && append.sequence() <= stream.sequence() && (stream.open() || stream.released())) {
            scheduleAck();
        } else if (append.writerEpoch() < stream.writerEpoch() || (current && !stream.open())) {
            term.node.send(shard.id(), new StreamMessage.StreamClosed(append.writerEpoch()));
        } else if (current && !changingOwner && append.sequence() == proposedSequence + 1) {
            if (term.log.getPendingBytes() >= MAX_PENDING_BYTES) {
                onAppendDropped();
                return;
            }
            if (append.records().length > MAX_APPEND_BYTES) {
                throw new MalformedDataException(
                        "an append has " + append.records().length + " bytes; the limit is " + MAX_APPEND_BYTES);
            }
            term.recordRequestTime(RecordView.validateRecords(append.records(), append.recordCount()));
            proposedSequence++;
            unappliedAppendCount++;
            renewLease(term.node.shardAddresses().getNodeId(shard.id()), append.leaseExtensionMillis());
            term.propose(
                    new GroupCommand.AppendRecords(shard.id(), term.node.getClusterMillisOrUnknown(), append), () -> {
                        unappliedAppendCount--;
                        responseMillis = term.node.getMonotonicMillis();
                        if (getState().sequence() != append.sequence()) {
                            close(); // The positions have a gap, so the shard must recover from the log.
                        }
                        scheduleAck();
                        onAppended.run();
                    });
        }
    }

    /** One acknowledgement covers all of the shard's appends in an entry. */
    private void scheduleAck() {
        if (ackScheduled) {
            return;
        }
        ackScheduled = true;
        term.node.environment().clock().schedule(0, () -> {
            ackScheduled = false;
            StreamState stream = getState();
            term.node.send(
                    shard.id(),
                    new StreamMessage.AppendAck(
                            term.number,
                            stream.writerEpoch(),
                            stream.sequence(),
                            term.node.getClusterMillisOrUnknown()));
        });
    }

    void onFetch(StreamMessage.Fetch request) {
        int nodeId = term.node.shardAddresses().getNodeId(shard.id());
        // A standby fetches the newest records all the time, which must not postpone expiry.
        if (request.baseCursor() != null || nodeId == term.node.shardAddresses().getOwnerNodeId(shard.id())) {
            fetchMillis = term.node.getMonotonicMillis();
        }
        if (!fetchingNodeIds.add(nodeId)) {
            return;
        }
        StoredStream stored = term.state.getLayout().getStoredStream(shard.id());
        var base = new StreamMessage.CopiedBase(stored.transferId(), stored.basePosition());
        History history = term.state.getHistory();
        term.submitRead(
                () -> history.fetchLatest(shard.id(), request.afterPosition(), request.baseCursor(), FETCH_BYTES),
                page -> {
                    fetchingNodeIds.remove(nodeId);
                    term.node.sendToShard(
                            nodeId,
                            shard.id(),
                            new StreamMessage.Fetched(
                                    request.fetchId(), page, base, getState().writerEpoch()));
                },
                error -> {
                    fetchingNodeIds.remove(nodeId);
                    throw error;
                });
    }

    void onLookup(StreamMessage.Lookup lookup) {
        if (lookup.epoch() > term.state.getEpoch()) {
            return;
        }
        List<Closure> closures = term.state.getClosuresBefore(lookup.epoch() + 1);
        var undoneIds = new LongArrayList();
        var droppedIds = new LongArrayList();
        for (StreamMessage.LookupItem item : lookup.items()) {
            List<Closure> laterClosures = closures.stream()
                    .filter(closure -> closure.epoch() > item.epoch())
                    .toList();
            Verdict verdict = decideVerdict(laterClosures, item);
            if (verdict != Verdict.SURVIVING) {
                undoneIds.add(item.request().id());
            }
            if (verdict == Verdict.DROPPED) {
                droppedIds.add(item.request().id());
            }
        }
        int replayEpoch = closures.stream()
                .filter(Closure::isReplay)
                .mapToInt(Closure::epoch)
                .max()
                .orElse(0);
        int expiredEpoch = lookup.epoch();
        for (Closure closure : closures.reversed()) {
            expiredEpoch -= closure.epoch() == expiredEpoch ? 1 : 0;
        }
        term.node.send(
                shard.id(),
                new StreamMessage.LookupResult(
                        lookup.lookupId(),
                        undoneIds.toLongArray(),
                        expiredEpoch,
                        droppedIds.toLongArray(),
                        replayEpoch));
    }

    private enum Verdict {
        SURVIVING,
        UNDONE,
        DROPPED
    }

    /**
     * The newest of {@code closures}, which are in epoch order, that has or matches the request decides. So the
     * selectors before a restoration do not count.
     *
     * <p>The tracer cannot find the pending work of an expired request. If a child matches by its earliest start, it is
     * either a member or has no step, so dropping it never leaves a part of it.
     */
    private static Verdict decideVerdict(List<Closure> closures, StreamMessage.LookupItem item) {
        Cause effect = item.cause();
        if (effect != null) {
            return Revocations.isRevoked(effect, closures) ? Verdict.UNDONE : Verdict.SURVIVING;
        }
        RequestInfo request = item.request();
        // A later replay can move the send of a held child, so only the closure says whether a range has marked that.
        boolean isLive = !Ids.isDerived(request.id());
        Verdict verdict = Verdict.SURVIVING;
        for (Closure closure : closures.reversed()) {
            long cause = closure.findCause(request.id());
            // A repair that was computed before a child's release knows only its id in the corrected history.
            cause = cause == Closure.NO_CAUSE ? closure.findCause(request.getHeldId()) : cause;
            if (cause != Closure.NO_CAUSE || (isLive && closure.selector().matches(request))) {
                return cause == MemberBatch.RESTORED ? verdict : Verdict.UNDONE;
            } else if (closure.selector().matchExpired(item.origin()) == Match.YES) {
                verdict = Verdict.DROPPED;
            }
        }
        return verdict;
    }
}
