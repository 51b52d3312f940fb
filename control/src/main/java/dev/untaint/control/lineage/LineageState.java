package dev.untaint.control.lineage;

import dev.untaint.model.lineage.Branch;
import dev.untaint.model.lineage.HistoryMark;
import dev.untaint.model.lineage.Lineage;
import dev.untaint.model.lineage.LogReceipt;
import dev.untaint.model.lineage.LossAcceptance;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a log's replicated state that identifies its history, and what it has seen of other logs. It changes only
 * by commands, deterministically, on the owner thread.
 *
 * <pre>
 * running -> stopped -> resuming -> running
 *    +---------------------^                  (the replicas themselves had detected the loss)
 * </pre>
 */
public final class LineageState {
    /**
     * The immutable state at a checkpoint.
     *
     * @param position the number of applied commands whose loss would matter
     * @param lossEvidence why the log has stopped; else empty
     */
    public record Snapshot(
            Lineage lineage,
            long position,
            List<LogReceipt> receipts,
            String lossEvidence,
            LossAcceptance acceptance,
            boolean resuming,
            boolean unchecked) {
        static final Snapshot EMPTY =
                new Snapshot(Lineage.INITIAL, 0, List.of(), "", LossAcceptance.NONE, false, false);
    }

    private final int logId;
    private final Map<Integer, LogReceipt> receipts = new TreeMap<>();
    private Lineage lineage;
    private long position;
    private volatile String lossEvidence;
    private LossAcceptance acceptance;
    private volatile boolean resuming;
    private boolean unchecked;

    /** {@code stored} is null for an empty log, and for a checkpoint of schema version 3. */
    public LineageState(int logId, @Nullable Snapshot stored) {
        Snapshot snapshot = Objects.requireNonNullElse(stored, Snapshot.EMPTY);
        this.logId = logId;
        lineage = snapshot.lineage;
        position = snapshot.position;
        lossEvidence = snapshot.lossEvidence;
        acceptance = snapshot.acceptance;
        resuming = snapshot.resuming;
        unchecked = snapshot.unchecked;
        putReceipts(snapshot.receipts);
    }

    public Snapshot createSnapshot() {
        return new Snapshot(
                lineage, position, List.copyOf(receipts.values()), lossEvidence, acceptance, resuming, unchecked);
    }

    public void apply(LineageCommand command) {
        switch (command) {
            case LineageCommand.StartBranch(long branchId, long timeMillis) ->
                lineage = lineage.withBranch(branchId, timeMillis, position);
            case LineageCommand.SaveReceipts(List<LogReceipt> saved) -> putReceipts(saved);
            case LineageCommand.SetUnchecked(boolean value) -> unchecked = value;
            case LineageCommand.Stop(String evidence) -> lossEvidence = evidence;
            case LineageCommand.AcceptLoss(long branchId, LossAcceptance accepted) -> {
                lineage = lineage.withBranch(branchId, accepted.timeMillis(), position);
                lossEvidence = "";
                acceptance = accepted;
                resuming = true;
            }
        }
    }

    private void putReceipts(List<LogReceipt> saved) {
        saved.forEach(receipt -> receipts.put(receipt.logId(), receipt));
    }

    /**
     * Commands before the first {@link LineageCommand} do not count. Checkpoints of schema version 3 have no position,
     * and each replica has its own, so the replicas would count different numbers of them.
     */
    public void advancePosition() {
        if (unchecked || lineage.originMillis() != 0) {
            position++;
        }
    }

    public void finishResumption() {
        resuming = false;
    }

    public int getLogId() {
        return logId;
    }

    public long getOriginMillis() {
        return lineage.originMillis();
    }

    public LossAcceptance getAcceptance() {
        return acceptance;
    }

    /** Returns why the log has stopped, or an empty string. Any thread may call. */
    public String getLossEvidence() {
        return lossEvidence;
    }

    /** Returns why the log does not serve, with the remedy, or an empty string. Any thread may call. */
    public String getError() {
        String evidence = lossEvidence;
        if (!evidence.isEmpty()) {
            return LogIds.describeStop(logId, evidence);
        }
        return resuming
                ? LogIds.getName(logId) + " resumes after an accepted loss, for which it needs "
                        + (logId == LogIds.METADATA
                                ? "every log group of the cluster file"
                                : "the other groups and its shards")
                : "";
    }

    boolean isUnchecked() {
        return unchecked;
    }

    public boolean isStopped() {
        return !lossEvidence.isEmpty();
    }

    /** Returns whether a loss was accepted, and the log has yet to take over what the other logs remember. */
    public boolean isResuming() {
        return resuming;
    }

    public LogReceipt getSavedReceipt(int otherLogId) {
        return Objects.requireNonNullElseGet(receipts.get(otherLogId), () -> LogReceipt.createEmpty(otherLogId));
    }

    /** It names the last branch with a command, so a leader that has only started on an old copy leaves no trace. */
    LogReceipt createReceipt() {
        Branch branch = lineage.branches().reversed().stream()
                .filter(candidate -> candidate.startPosition() < position)
                .findFirst()
                .orElse(lineage.branches().getFirst());
        return new LogReceipt(logId, new HistoryMark(lineage.originMillis(), branch, position), acceptance);
    }

    /** Returns whether this log lacks commands up to {@code mark}, and no operator has accepted that. */
    boolean hasLost(HistoryMark mark) {
        return mark.position() > 0
                && !lineage.contains(mark, position)
                && !lineage.hasPruned(mark)
                && !acceptance.covers(mark);
    }
}
