package dev.untaint.control.lineage;

import dev.untaint.model.codec.Tag;
import dev.untaint.model.lineage.LogReceipt;
import dev.untaint.model.lineage.LossAcceptance;
import java.util.List;

/** A command for the {@link LineageState} of a log group or of the metadata group. */
public sealed interface LineageCommand {
    @Tag(0)
    record StartBranch(long branchId, long timeMillis) implements LineageCommand {}

    @Tag(1)
    record SaveReceipts(List<LogReceipt> receipts) implements LineageCommand {}

    @Tag(2)
    record Stop(String evidence) implements LineageCommand {}

    /** Whether the replicas have restarted, possibly on old disks, and the witnesses have yet to check the log. */
    @Tag(4)
    record SetUnchecked(boolean unchecked) implements LineageCommand {}

    @Tag(3)
    record AcceptLoss(long branchId, LossAcceptance acceptance) implements LineageCommand {}
}
