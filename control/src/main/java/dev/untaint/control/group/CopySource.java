package dev.untaint.control.group;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.StreamState;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.FoldBases;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.store.KeyFilter;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.LayoutState.Transfer;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.CopyCursor;
import dev.untaint.protocol.message.CopyPage;
import dev.untaint.protocol.message.StreamMessage;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The source's side of a transfer: answers the target's requests for pages, and decides each handover. It lasts for one
 * term, and holds nothing that a successor needs.
 */
final class CopySource {
    /** A split holds calls while the running ones drain. The timeout doubles with each attempt, up to the maximum. */
    private static final long FIRST_DRAIN_TIMEOUT_MILLIS = 500;

    private static final int MAX_DRAIN_TIMEOUT_DOUBLINGS = 3;
    private static final int MAX_PAGE_MEMBERS = CopyReader.PAGE_BYTES / (2 * Long.BYTES);

    private final GroupTerm term;
    private final GroupLayout layout;
    private final Map<Integer, ShardSession> sessions;
    private StreamMessage.@Nullable KeysDrained drained;
    private long drainSequence;
    private long drainDeadlineMillis;
    private boolean proposing;
    private boolean reading;

    CopySource(GroupTerm term, Map<Integer, ShardSession> sessions) {
        this.term = term;
        this.layout = term.state.getLayout();
        this.sessions = sessions;
    }

    /** Returns whether a handover waits for this group. */
    boolean isDeciding() {
        return layout.isUndecided(layout.getFollowed().sequence());
    }

    void onKeysDrained(int shardId, StreamMessage.KeysDrained message) {
        StreamMessage.KeyDrain drain = layout.findDrain(shardId);
        if (drain != null && drain.sequence() == message.sequence()) {
            drained = message;
            term.loop.requestRun();
        }
    }

    void reconcile() {
        if (proposing || !isDeciding()) {
            return;
        }
        long sequence = layout.getFollowed().sequence();
        LayoutChange change = layout.getTransfer().change();
        if (hasLostRepair(GroupLayout.getSourceShardId(change))) {
            propose(new GroupCommand.AbortHandover(sequence));
        } else if (change instanceof LayoutChange.SplitShard split) {
            decideSplit(
                    sequence,
                    Objects.requireNonNull(sessions.get(split.sourceShardId())).getStream());
        } else {
            // Without its session, the stream gets no command after the seal.
            sessions.remove(GroupLayout.getSourceShardId(change));
            propose(new GroupCommand.SealCopy(sequence));
        }
    }

    /** After an accepted loss, only this group has the work of a repair that the coordinator lists as done. */
    private boolean hasLostRepair(int shardId) {
        PreparedRepair unfinished = term.state.findUnfinished();
        return term.state.getLineage().isResuming()
                || (unfinished != null
                        && unfinished.shardsWithWork().contains(shardId)
                        && term.state.getStream(shardId).summary().finishedEpoch()
                                < unfinished.closure().epoch());
    }

    private void decideSplit(long sequence, StreamSession session) {
        long now = term.node.getMonotonicMillis();
        if (drainSequence != sequence) {
            drainSequence = sequence;
            int doublings = Math.min(layout.getTransfer().attemptCount() - 1, MAX_DRAIN_TIMEOUT_DOUBLINGS);
            drainDeadlineMillis = now + (FIRST_DRAIN_TIMEOUT_MILLIS << doublings);
        }
        // A later owner of the stream need not report: its first directive has the drain, or the new layout.
        boolean isDrained = drained != null
                && drained.sequence() == sequence
                && drained.position() <= session.getState().endPosition();
        if (isDrained || session.isOffline()) {
            propose(new GroupCommand.SealCopy(sequence));
        } else if (now >= drainDeadlineMillis) {
            propose(new GroupCommand.AbortHandover(sequence));
        } else if (!session.mayHoldLease()) {
            session.close();
        }
    }

    private void propose(GroupCommand command) {
        proposing = true;
        term.propose(command, () -> {
            proposing = false;
            term.loop.requestRun();
        });
    }

    void onRequest(int senderNodeId, ControlMessage.CopyRequest request) {
        Transfer transfer = layout.getFollowed().transfer();
        if (reading || transfer == null || transfer.id() != request.transferId()) {
            return;
        }
        long acceptedMillis = term.state.getLineage().getAcceptance().timeMillis();
        Consumer<CopyPage> reply = page -> term.node.send(
                senderNodeId,
                new ControlMessage.CopyReply(
                        transfer.id(),
                        request.pageIndex(),
                        Math.max(
                                term.node.getClusterMillisOrUnknown(),
                                Math.max(acceptedMillis, request.lastReplyMillis())),
                        page));
        Closure missing = term.state.getSavedClosures().stream()
                .filter(closure -> closure.epoch() <= request.maxEpoch()
                        && !request.closureEpochs().contains(closure.epoch()))
                .findFirst()
                .orElse(null);
        GroupLayoutSnapshot.Seal seal = layout.getSeal();
        int shardId = GroupLayout.getSourceShardId(transfer.change());
        if (request.lastReplyMillis() > 0 && request.lastReplyMillis() < acceptedMillis) {
            reply.accept(new CopyPage.Restart(CopyCursor.START)); // The copy may have records that this log has lost.
        } else if (missing != null) {
            reply.accept(createClosurePart(missing, request.batchCount()));
        } else if (shardId < 0) {
            reply.accept(addHandover(new CopyPage.Records(new long[0], List.of(), request.cursor(), true, null), seal));
        } else {
            CopyReader reader = createReader(shardId, transfer.change(), seal);
            reading = true;
            term.submitRead(
                    () -> reader.readPage(request.cursor()),
                    page -> {
                        reading = false;
                        reply.accept(addHandover(page, seal));
                    },
                    error -> {
                        reading = false;
                        throw error;
                    });
        }
    }

    private CopyReader createReader(int shardId, LayoutChange change, GroupLayoutSnapshot.@Nullable Seal seal) {
        History history = term.state.getStoredHistory();
        Topology previous =
                layout.getTopology().withChanges(layout.getFollowed().changes());
        StreamState stream = seal == null ? term.state.getStream(shardId) : StreamState.decode(seal.handover());
        return new CopyReader(
                history,
                layout.getStoredStream(shardId),
                seal == null ? history.getEndOffset() : seal.endOffset(),
                stream.endPosition(),
                change instanceof LayoutChange.SplitShard split
                        ? new KeyFilter(key -> Topology.getSplitHash(key) >= split.firstHash()
                                && previous.followSplits(shardId, key) == shardId)
                        : null);
    }

    private static CopyPage addHandover(CopyPage page, GroupLayoutSnapshot.@Nullable Seal seal) {
        return seal != null && page instanceof CopyPage.Records last && last.caughtUp()
                ? new CopyPage.Records(last.positions(), last.records(), last.cursor(), true, seal.handover())
                : page;
    }

    static CopyPage.ClosurePart createClosurePart(Closure closure, int firstBatch) {
        List<MemberBatch> batches = closure.batches();
        int endBatch = firstBatch;
        for (int memberCount = 0; endBatch < batches.size() && memberCount < MAX_PAGE_MEMBERS; endBatch++) {
            memberCount += batches.get(endBatch).size();
        }
        return new CopyPage.ClosurePart(
                closure.withContent(batches.subList(firstBatch, endBatch), 0, 0).withBases(FoldBases.NONE),
                endBatch == batches.size());
    }
}
