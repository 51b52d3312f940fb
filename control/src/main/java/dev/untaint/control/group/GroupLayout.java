package dev.untaint.control.group;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryWriter;
import dev.untaint.analysis.history.OwnedHistory;
import dev.untaint.analysis.history.StreamState;
import dev.untaint.control.group.GroupLayoutSnapshot.IncomingCopy;
import dev.untaint.control.group.GroupLayoutSnapshot.Seal;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.VersionedCodec;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.lineage.Lineage;
import dev.untaint.model.record.StoredStream;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.LayoutState;
import dev.untaint.model.topology.LayoutState.Transfer;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.CopyCursor;
import dev.untaint.protocol.message.CopyPage;
import dev.untaint.protocol.message.StreamMessage;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a log group's replicated state that says which streams it holds, with its side of the transfer in
 * progress. It changes only by commands, deterministically, on the owner thread, so any replica can resume a transfer.
 *
 * <p>The source gives up a stream or a range of keys at {@link GroupCommand.SealCopy}, and the target takes it with the
 * page that carries that seal. So no key ever has two owners.
 */
final class GroupLayout {
    private final int group;
    private final GroupState state;
    private final HistoryWriter history;
    private final Map<Integer, StoredStream> streams = new TreeMap<>();
    private long initialDigest;
    private LayoutState followed;
    private CopiedRanges ranges;
    private int copyCount;
    private long abortedSequence;
    private long firstIntactTransferId;
    private @Nullable Seal seal;
    private @Nullable IncomingCopy incoming;

    /** Any thread may read it. */
    private volatile Topology topology;

    private @Nullable History ownedHistory;

    GroupLayout(int group, Topology initial, GroupLayoutSnapshot snapshot, GroupState state, HistoryWriter history) {
        this.group = group;
        this.state = state;
        this.history = history;
        initialDigest = snapshot.initialDigest();
        followed = snapshot.followed();
        topology = initial.withChanges(snapshot.changes());
        registerAddedServices();
        ranges = snapshot.ranges();
        copyCount = snapshot.copyCount();
        abortedSequence = snapshot.abortedSequence();
        firstIntactTransferId = snapshot.firstIntactTransferId();
        seal = snapshot.seal();
        incoming = snapshot.incoming();
        for (StoredStream stream : snapshot.streams()) {
            streams.put(stream.shardId(), stream);
            history.registerStream(
                    stream.streamId(), topology.getShard(stream.shardId()).service());
        }
        registerIncomingStream();
    }

    GroupLayoutSnapshot createSnapshot() {
        return new GroupLayoutSnapshot(
                initialDigest,
                followed,
                topology.getChanges(),
                List.copyOf(streams.values()),
                ranges,
                copyCount,
                abortedSequence,
                seal,
                incoming,
                firstIntactTransferId);
    }

    /** Returns the shard whose stream {@code change} copies, or -1. */
    static int getSourceShardId(LayoutChange change) {
        return switch (change) {
            case LayoutChange.AddGroup _, LayoutChange.AddService _, LayoutChange.SetRetired _ -> -1;
            case LayoutChange.MoveStream move -> move.shardId();
            case LayoutChange.SplitShard split -> split.sourceShardId();
        };
    }

    /** Returns the shard that gets the copy, or -1. */
    static int getTargetShardId(LayoutChange change) {
        return change instanceof LayoutChange.SplitShard split ? split.shardId() : getSourceShardId(change);
    }

    void apply(GroupCommand.LayoutCommand command) {
        switch (command) {
            case GroupCommand.FollowLayout(LayoutState next, boolean appliesLostMoves) ->
                followLayout(next, appliesLostMoves);
            case GroupCommand.AbortHandover(long sequence) -> {
                if (isUndecided(sequence)) {
                    abortedSequence = sequence;
                }
            }
            case GroupCommand.SealCopy(long sequence) -> {
                if (isUndecided(sequence)) {
                    sealCopy(getTransfer().change());
                }
            }
            case GroupCommand.AddCopy(ControlMessage.CopyReply reply) -> {
                if (incoming != null && isNextPage(reply)) {
                    addPage(incoming, reply);
                }
            }
        }
    }

    private void followLayout(LayoutState next, boolean appliesLostMoves) {
        if (next.sequence() <= followed.sequence()) {
            return;
        }
        Transfer previous = followed.transfer();
        Transfer transfer = next.transfer();
        followed = next;
        if (next.changes().size() > topology.getVersion()) {
            next.changes().stream().skip(topology.getVersion()).forEach(this::hideKeysOfLostSplit);
            Topology nextTopology = topology.withChanges(next.changes());
            if (appliesLostMoves) {
                topology.getShards().forEach(shard -> applyLostMove(shard, nextTopology.findShard(shard.id())));
            }
            setTopology(nextTopology);
        }
        if (previous == null || transfer == null || previous.id() != transfer.id()) {
            seal = null;
            incoming = null;
            if (transfer != null && transfer.change().group() == group) {
                startCopy(0, CopyCursor.START);
            }
        }
    }

    /** The source or the target of a move learns of it from the coordinator only if its log has lost the handover. */
    private void applyLostMove(ShardInfo before, @Nullable ShardInfo after) {
        int shardId = before.id();
        boolean isHeld = after != null && after.group() == group;
        if (before.group() == group && !isHeld) {
            streams.put(shardId, getStoredStream(shardId));
        } else if (before.group() != group && isHeld && streams.containsKey(shardId)) {
            // The records from before the stream moved away lack the repairs since, so it starts empty.
            int streamId = NodeIds.MAX_SHARDS + copyCount++;
            history.registerStream(streamId, before.service());
            streams.put(shardId, new StoredStream(shardId, streamId, 0, 0, 0, 0));
            state.putStream(StreamState.createEmpty(shardId)
                    .withLoss(state.getLineage().getAcceptance().timeMillis()));
            state.getStreamLineages().put(shardId, Lineage.INITIAL);
        }
    }

    /** The source of a split learns of it from the coordinator only if its log has lost the seal. */
    private void hideKeysOfLostSplit(LayoutChange change) {
        if (change instanceof LayoutChange.SplitShard split
                && state.getLineage().isResuming()) {
            int shardId = split.sourceShardId();
            long endPosition = state.getStream(shardId).endPosition();
            if (endPosition > 0) {
                streams.put(shardId, getStoredStream(shardId).withSplitPosition(endPosition));
            }
        }
    }

    private void startCopy(long pageCount, CopyCursor cursor) {
        incoming = new IncomingCopy(
                NodeIds.MAX_SHARDS + copyCount++, history.getEndOffset(), pageCount, 0, 0, cursor, List.of(), 0);
        registerIncomingStream();
    }

    private void registerIncomingStream() {
        ShardInfo source = incoming == null
                ? null
                : topology.findShard(getSourceShardId(getTransfer().change()));
        if (incoming != null && source != null) {
            history.registerStream(incoming.streamId(), source.service());
        }
    }

    private void sealCopy(LayoutChange change) {
        int shardId = getSourceShardId(change);
        StoredStream stored = shardId < 0 ? null : getStoredStream(shardId);
        byte[] streamState = new byte[0];
        if (stored != null) {
            StreamState stream = state.getStream(shardId);
            boolean split = change instanceof LayoutChange.SplitShard;

            streams.put(shardId, split ? stored.withSplitPosition(stream.endPosition()) : stored);
            streamState = StreamState.CODEC.encode(stream);
        }
        seal = new Seal(
                history.getEndOffset(),
                new CopyPage.Handover(
                        state.getCommitsAfter(0),
                        streamState,
                        stored,
                        state.getStreamLineages().get(shardId),
                        shardId < 0 ? List.of() : state.listBases(topology, shardId),
                        state.getStreamLineages().getLossMillis(shardId),
                        VersionedCodec.SCHEMA_VERSION));
        setTopology(topology.withNextChange(change));
    }

    private void addPage(IncomingCopy copy, ControlMessage.CopyReply reply) {
        switch (reply.page()) {
            case CopyPage.Restart(CopyCursor cursor) -> startCopy(copy.pageCount() + 1, cursor);
            case CopyPage.ClosurePart(Closure part, boolean last) -> {
                List<MemberBatch> members = Stream.concat(copy.members().stream(), part.batches().stream())
                        .toList();
                if (last) {
                    state.addClosure(part.withContent(members, 0, 0));
                }
                advanceCopy(
                        copy, 0, copy.lastPosition(), copy.cursor(), last ? List.of() : members, reply.timeMillis());
            }
            case CopyPage.Records page -> {
                long byteCount = 0;
                long lastPosition = copy.lastPosition();
                for (int index = 0; index < page.positions().length; index++) {
                    lastPosition = page.positions()[index];
                    byteCount += page.records().get(index).length;
                    appendRecord(copy, lastPosition, page.records().get(index), reply.timeMillis());
                }
                IncomingCopy next =
                        advanceCopy(copy, byteCount, lastPosition, page.cursor(), List.of(), reply.timeMillis());
                if (page.handover() != null) {
                    completeCopy(next, page.handover(), reply.timeMillis());
                }
            }
        }
    }

    private IncomingCopy advanceCopy(
            IncomingCopy copy,
            long byteCount,
            long lastPosition,
            CopyCursor cursor,
            List<MemberBatch> members,
            long sourceMillis) {
        incoming = new IncomingCopy(
                copy.streamId(),
                copy.firstOffset(),
                copy.pageCount() + 1,
                copy.copiedBytes() + byteCount,
                lastPosition,
                cursor,
                members,
                sourceMillis);
        return incoming;
    }

    private void appendRecord(IncomingCopy copy, long position, byte[] record, long timeMillis) {
        ByteWriter frame = new ByteWriter(record.length + Long.BYTES);
        frame.writeBytes(record);
        history.append(copy.streamId(), position, frame.toByteArray(), timeMillis);
    }

    private void completeCopy(IncomingCopy copy, CopyPage.Handover handover, long timeMillis) {
        LayoutChange change = getTransfer().change();
        StoredStream source = handover.stored();
        if (source == null) {
            state.setCommits(handover.commits());
        } else {
            StreamState stream = StreamState.decode(handover);
            if (copy.lastPosition() < stream.endPosition()) {
                // A fetch ends at the last record, which must therefore have the stream's end position.
                byte[] empty = StreamRecord.CODEC.encode(new StreamRecord.BaseEntries(List.of(), List.of()));
                appendRecord(copy, stream.endPosition(), empty, timeMillis);
            }
            int shardId = getTargetShardId(change);
            state.addBases(shardId, handover.bases());
            boolean moved = shardId == source.shardId();
            state.putStream(moved ? stream : stream.createSplitStream(shardId, handover.commits()));
            if (moved && handover.lineage() != null) {
                state.getStreamLineages().put(shardId, handover.lineage());
            }
            state.getStreamLineages().inheritLoss(shardId, handover.lossMillis());
            streams.put(
                    shardId,
                    new StoredStream(
                            shardId,
                            copy.streamId(),
                            getTransfer().id(),
                            copy.cursor().basePosition(),
                            Math.max(
                                    source.firstVisiblePosition(), copy.cursor().firstRetainedPosition()),
                            moved ? source.splitPosition() : 0));
            ranges = ranges.withRange(
                    new CopiedRanges.Range(state.getEpoch(), copy.firstOffset(), history.getEndOffset()));
        }
        incoming = null;
        setTopology(topology.withChanges(followed.changes()).withNextChange(change));
    }

    private void setTopology(Topology next) {
        topology = next;
        ownedHistory = null;
        registerAddedServices();
    }

    private void registerAddedServices() {
        for (LayoutChange change : topology.getChanges()) {
            if (change instanceof LayoutChange.AddService added) {
                added.shards().forEach(shard -> history.registerStream(shard.id(), added.service()));
            } else if (change instanceof LayoutChange.SplitShard split) {
                // A target that has lost its copy stores the stream under the shard's own id.
                history.registerStream(
                        split.shardId(), topology.getShard(split.shardId()).service());
            }
        }
    }

    /** Records the digest of a shard that opens its stream. */
    void pinInitialDigest(long digest) {
        initialDigest = digest;
    }

    void setFirstIntactTransferId(long transferId) {
        firstIntactTransferId = transferId;
    }

    /** Returns whether the transfer that has brought the stream began after the group's last accepted loss. */
    boolean hasArrivedAfterLoss(int shardId) {
        return firstIntactTransferId != 0
                && !state.getLineage().isResuming()
                && getStoredStream(shardId).transferId() >= firstIntactTransferId;
    }

    void removeExpiredRanges(long expiredOffset) {
        ranges = ranges.withoutExpired(expiredOffset);
    }

    /** Returns the digest that a shard's initial layout must have. */
    long getInitialDigest() {
        return initialDigest != 0 ? initialDigest : topology.getInitialDigest();
    }

    boolean holdsStream(int shardId) {
        ShardInfo shard = topology.findShard(shardId);
        return shard != null
                && shard.group() == group
                && (incoming == null || getTargetShardId(getTransfer().change()) != shardId);
    }

    /** Returns whether this group is the source of the handover of {@code sequence}, and has yet to decide it. */
    boolean isUndecided(long sequence) {
        return sequence == followed.sequence()
                && followed.isHandingOver()
                && getTransfer().sourceGroup() == group
                && seal == null
                && abortedSequence != sequence;
    }

    boolean isAborted() {
        return followed.isHandingOver() && abortedSequence == followed.sequence();
    }

    boolean isNextPage(ControlMessage.CopyReply reply) {
        return incoming != null
                && reply.transferId() == getTransfer().id()
                && reply.pageIndex() == incoming.pageCount();
    }

    /** Returns whether nothing may expire, because a copy reads or extends the history. */
    boolean isPinningHistory() {
        Transfer transfer = followed.transfer();
        return transfer != null
                && (transfer.sourceGroup() == group || transfer.change().group() == group);
    }

    /** Returns the keys that {@code shardId} must drain, or null. */
    StreamMessage.@Nullable KeyDrain findDrain(int shardId) {
        return isUndecided(followed.sequence())
                        && getTransfer().change() instanceof LayoutChange.SplitShard split
                        && split.sourceShardId() == shardId
                ? new StreamMessage.KeyDrain(followed.sequence(), split.firstHash())
                : null;
    }

    History getOwnedHistory() {
        if (ownedHistory == null) {
            ownedHistory = new OwnedHistory(history, topology, streams.values(), this::holdsStream);
        }
        return ownedHistory;
    }

    StoredStream getStoredStream(int shardId) {
        StoredStream stream = streams.get(shardId);
        return stream != null ? stream : StoredStream.createOriginal(shardId);
    }

    int getStreamId(int shardId) {
        return streams.isEmpty() ? shardId : getStoredStream(shardId).streamId();
    }

    /** Requires a transfer. */
    Transfer getTransfer() {
        return Objects.requireNonNull(followed.transfer());
    }

    LayoutState getFollowed() {
        return followed;
    }

    Topology getTopology() {
        return topology;
    }

    CopiedRanges getRanges() {
        return ranges;
    }

    @Nullable Seal getSeal() {
        return seal;
    }

    @Nullable IncomingCopy getIncoming() {
        return incoming;
    }
}
