package dev.untaint.control.group;

import dev.untaint.model.codec.Since;
import dev.untaint.model.record.StoredStream;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.LayoutState;
import dev.untaint.protocol.message.CopyCursor;
import dev.untaint.protocol.message.CopyPage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The immutable state of a {@link GroupLayout}.
 *
 * @param initialDigest that of the first shard that opened a stream, or 0
 * @param changes those of {@code followed}, and the transfer's once this group has sealed or completed it
 * @param copyCount the stream ids that copies have used
 * @param abortedSequence the last {@link LayoutState#sequence} whose handover this group has aborted
 * @param firstIntactTransferId see {@link GroupCommand.FinishResumption}
 */
public record GroupLayoutSnapshot(
        long initialDigest,
        LayoutState followed,
        List<LayoutChange> changes,
        List<StoredStream> streams,
        CopiedRanges ranges,
        int copyCount,
        long abortedSequence,
        @Nullable Seal seal,
        @Nullable IncomingCopy incoming,
        @Since(13) long firstIntactTransferId) {
    static final GroupLayoutSnapshot EMPTY = new GroupLayoutSnapshot(
            0, LayoutState.INITIAL, List.of(), List.of(), CopiedRanges.EMPTY, 0, 0, null, null, 0);

    /** The source's decision to hand over: the copy ends at {@code endOffset}. */
    public record Seal(long endOffset, CopyPage.Handover handover) {}

    /**
     * The target's side of a transfer.
     *
     * @param firstOffset the end of the target's history when the copy started
     * @param lastPosition that of the last record that was copied
     * @param members the batches so far of the closure that is being copied
     * @param sourceMillis when the source sent the last page, or 0
     */
    public record IncomingCopy(
            int streamId,
            long firstOffset,
            long pageCount,
            long copiedBytes,
            long lastPosition,
            CopyCursor cursor,
            List<MemberBatch> members,
            @Since(4) long sourceMillis) {}
}
