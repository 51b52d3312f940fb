package dev.untaint.control.group;

import dev.untaint.analysis.history.History;
import dev.untaint.control.group.GroupLayoutSnapshot.IncomingCopy;
import dev.untaint.model.record.StoredStream;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.LayoutState.Transfer;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.TransferProgress;
import dev.untaint.protocol.message.CopyCursor;
import dev.untaint.protocol.message.CopyPage;
import dev.untaint.protocol.message.StreamMessage;

/**
 * The target's side of a transfer: requests one page at a time and logs it, and lets a new shard fill its store in
 * advance. It lasts for one term; a successor resumes from the cursor in the log.
 */
final class CopyTarget {
    private static final long RESEND_MILLIS = 300;

    /** The interval of requests once the copy has caught up, until the handover. */
    private static final long POLL_MILLIS = 40;

    /** The copy and the new shard's store count as current for this long after they were. */
    private static final long CURRENT_MILLIS = 1_000;

    /** A time in milliseconds since 1970 fits in this many bits. */
    private static final int TIME_BITS = 44;

    private final GroupTerm term;
    private final GroupLayout layout;
    private long requestMillis = Long.MIN_VALUE;
    private long pollMillis = Long.MIN_VALUE;
    private long copyCurrentUntilMillis = Long.MIN_VALUE;
    private long storeCurrentUntilMillis = Long.MIN_VALUE;
    private long transferId;
    private boolean proposing;
    private boolean fetching;

    CopyTarget(GroupTerm term) {
        this.term = term;
        this.layout = term.state.getLayout();
    }

    /** The copy pauses while {@code repairActive}, so that it does not prolong the repair's rounds. */
    void reconcile(boolean repairActive) {
        IncomingCopy copy = layout.getIncoming();
        if (copy == null || proposing || copy.streamId() >= StoredStream.MAX_STREAM_IDS) {
            return;
        }
        Transfer transfer = layout.getTransfer();
        if (transferId != transfer.id()) {
            transferId = transfer.id();
            requestMillis = Long.MIN_VALUE;
            copyCurrentUntilMillis = Long.MIN_VALUE;
            storeCurrentUntilMillis = Long.MIN_VALUE;
        }
        long now = term.node.getMonotonicMillis();
        if (now < requestMillis || (!transfer.handingOver() && (repairActive || now < pollMillis))) {
            return;
        }
        requestMillis = now + RESEND_MILLIS;
        term.node.sendToReplicas(
                transfer.sourceGroup(),
                new ControlMessage.CopyRequest(
                        transfer.id(),
                        copy.pageCount(),
                        term.state.getSavedClosures().stream()
                                .map(Closure::epoch)
                                .toList(),
                        // A member of the cluster gets later closures by preparing them.
                        transfer.change() instanceof LayoutChange.AddGroup ? Integer.MAX_VALUE : term.state.getEpoch(),
                        copy.members().size(),
                        copy.cursor(),
                        copy.sourceMillis()));
    }

    void onReply(ControlMessage.CopyReply reply) {
        if (proposing || !layout.isNextPage(reply)) {
            return;
        }
        proposing = true;
        int shardId = GroupLayout.getTargetShardId(layout.getTransfer().change());
        term.propose(new GroupCommand.AddCopy(reply), () -> {
            proposing = false;
            requestMillis = Long.MIN_VALUE;
            if (reply.page() instanceof CopyPage.Records page && page.caughtUp()) {
                long now = term.node.getMonotonicMillis();
                pollMillis = now + POLL_MILLIS;
                copyCurrentUntilMillis = reply.transferId() == transferId ? now + CURRENT_MILLIS : Long.MIN_VALUE;
            }
            if (layout.holdsStream(shardId)) {
                term.node.send(
                        shardId,
                        new StreamMessage.LayoutUpdate(layout.getTopology().getChanges(), true));
            }
            term.loop.requestRun();
        });
    }

    /** Answers a shard whose stream this group does not hold. */
    void onShardMessage(int shardId, StreamMessage.FromShard message) {
        IncomingCopy copy = layout.getIncoming();
        boolean canPrefetch = copy != null
                && copy.cursor().phase() == CopyCursor.Phase.RETAINED
                && layout.getTransfer().change() instanceof LayoutChange.SplitShard split
                && split.shardId() == shardId;
        long copyId =
                copy == null ? 0 : createCopyId(term.state, layout.getTransfer().id(), copy.streamId());
        if (message instanceof StreamMessage.OpenStream && layout.getTopology().findShard(shardId) == null) {
            term.node.send(shardId, new StreamMessage.StreamPending(term.number, canPrefetch, copyId));
        } else if (message instanceof StreamMessage.Fetch fetch
                && copy != null
                && canPrefetch
                && !fetching
                && fetch.copyId() == copyId) {
            // Only a store that is filled from this copy may count as current.
            fetchCopy(shardId, copy, fetch);
        }
    }

    /** Each restart of a copy has a new stream id. Another log, or one that has lost entries, may use that again. */
    static long createCopyId(GroupState state, long transferId, int streamId) {
        return (transferId << TIME_BITS) + state.getLineage().getAcceptance().timeMillis() + streamId;
    }

    private void fetchCopy(int shardId, IncomingCopy copy, StreamMessage.Fetch fetch) {
        History history = term.state.getStoredHistory();
        var base = new StreamMessage.CopiedBase(
                layout.getTransfer().id(), copy.cursor().basePosition());
        fetching = true;
        term.submitRead(
                () -> history.fetchLatest(
                        copy.streamId(), fetch.afterPosition(), fetch.baseCursor(), CopyReader.PAGE_BYTES),
                page -> {
                    fetching = false;
                    if (page instanceof StreamPage.Records records
                            && records.lastPosition() >= copy.lastPosition()
                            && base.transferId() == transferId
                            && term.node.getMonotonicMillis() < copyCurrentUntilMillis) {
                        storeCurrentUntilMillis = term.node.getMonotonicMillis() + CURRENT_MILLIS;
                    }
                    term.node.send(shardId, new StreamMessage.Fetched(fetch.fetchId(), page, base));
                },
                error -> {
                    fetching = false;
                    throw error;
                });
    }

    ControlMessage.LayoutReport createReport() {
        IncomingCopy copy = layout.getIncoming();
        return new ControlMessage.LayoutReport(
                layout.getFollowed().sequence(), getProgress(), copy == null ? 0 : copy.copiedBytes());
    }

    private TransferProgress getProgress() {
        Transfer transfer = layout.getFollowed().transfer();
        long now = term.node.getMonotonicMillis();
        if (layout.isAborted()) {
            return TransferProgress.ABORTED;
        } else if (transfer == null || transfer.change().group() != term.node.getGroup()) {
            return TransferProgress.NONE;
        } else if (layout.getIncoming() == null) {
            return TransferProgress.COMPLETE;
        } else if (transfer.id() != transferId || now >= copyCurrentUntilMillis) {
            return TransferProgress.COPYING;
        }
        return transfer.change() instanceof LayoutChange.SplitShard && now >= storeCurrentUntilMillis
                ? TransferProgress.LOADING_SHARD
                : TransferProgress.READY;
    }
}
