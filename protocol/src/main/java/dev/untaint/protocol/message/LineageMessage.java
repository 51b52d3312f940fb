package dev.untaint.protocol.message;

import dev.untaint.model.codec.Tag;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.lineage.HistoryMark;
import dev.untaint.model.lineage.LogReceipt;
import dev.untaint.model.repair.Policy;
import dev.untaint.model.topology.LayoutState;
import org.jspecify.annotations.Nullable;

/** The messages with which the leaders of two logs detect a loss, and agree again after it was accepted. */
public sealed interface LineageMessage {
    /** The sender has seen the receiver's log up to {@code mark}. */
    @Tag(0)
    record CheckMark(HistoryMark mark) implements LineageMessage {}

    /** The log that the sender leads in {@code term} contains {@code mark}, or its loss was accepted. */
    @Tag(1)
    record MarkConfirmed(HistoryMark mark, long term, LogReceipt receipt) implements LineageMessage {}

    /** A log that resumes asks for the repair of {@code epoch}, with the members from batch {@code firstBatch} on. */
    @Tag(2)
    record StateRequest(int epoch, int firstBatch) implements LineageMessage {}

    /**
     * The sender's copy of the cluster's decisions.
     *
     * @param repair absent if the sender has not committed the requested epoch
     * @param resuming the sender has accepted a loss, and has yet to catch up itself
     */
    @Tag(3)
    record StateReply(
            StateRequest request,
            Policy policy,
            LayoutState layout,
            @Nullable CommittedRepair repair,
            boolean resuming) implements LineageMessage {}

    /** The metadata group, whose end is {@code receipt}, has stopped. Log group 0 is on the same disks. */
    @Tag(4)
    record MetadataStopped(LogReceipt receipt, String evidence) implements LineageMessage {}

    /**
     * {@code part} is absent if the sender does not hold the closure.
     *
     * @param markedCount 0 if it is unknown, or the request was not for the first batch
     */
    record CommittedRepair(
            StreamMessage.Commit commit,
            Stamp attempt,
            long markedCount,
            long memberCount,
            CopyPage.@Nullable ClosurePart part) {}
}
