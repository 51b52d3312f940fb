package dev.untaint.server.replica;

import dev.untaint.control.lineage.LineageState;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.lineage.LossAcceptance;
import dev.untaint.replication.RaftReplica;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows whether a log of this node has stopped for a loss, which either its replicas or its state machine may have
 * detected. Thread-safe. Each method that returns a text returns an empty one if there is nothing to report.
 */
public final class LossMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(LossMonitor.class);

    /** Within this time of an election, each running shard has had its receipt checked. */
    private static final long RECEIPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Map<Integer, RaftReplica> logs = new ConcurrentSkipListMap<>(Comparator.reverseOrder());
    private final Map<Integer, LineageState> lineages = new ConcurrentHashMap<>();
    private final BooleanSupplier hasRecentAppend;
    private final BooleanSupplier isGroupRunning;
    private String loggedReason = "";
    private long leaderlessNanos = System.nanoTime();
    private boolean checkedByShards;
    private boolean hasJoinedGroup;

    /**
     * @param hasRecentAppend returns whether a shard has just appended to this node's log group
     * @param isGroupRunning returns whether this node's coordinator hears from that group, which has not stopped
     */
    LossMonitor(BooleanSupplier hasRecentAppend, BooleanSupplier isGroupRunning) {
        this.isGroupRunning = isGroupRunning;
        this.hasRecentAppend = hasRecentAppend;
    }

    void addLog(int logId, RaftReplica log) {
        logs.put(logId, log);
    }

    void setLineage(LineageState lineage) {
        lineages.put(lineage.getLogId(), lineage);
    }

    /** Returns the evidence of a loss in any of this node's logs. */
    public String getEvidence() {
        return findFirstText(this::getEvidence);
    }

    /** Returns why the log has stopped or is still resuming, with the remedy. */
    public String getError(int logId) {
        String reason = getStopReason(logId);
        LineageState lineage = lineages.get(logId);
        return reason.isEmpty() && lineage != null ? lineage.getError() : reason;
    }

    String getError() {
        return findFirstText(this::getError);
    }

    String getStopReason(int logId) {
        String evidence = getEvidence(logId);
        return evidence.isEmpty() ? "" : LogIds.describeStop(logId, evidence);
    }

    /**
     * Returns why the metadata state may lack acknowledged decisions. If all logs have lost data together, only shards
     * can detect that, and they stop log group 0, which has the same disks. Only the owner thread calls it.
     */
    public String getSharedDiskError() {
        updateShardCheck();
        String reason = getStopReason(NodeIds.METADATA_GROUP);
        // A replica that has not joined the group would miss its stop, so the group's leader must keep reporting.
        boolean isChecked = checkedByShards && (hasJoinedGroup || isGroupRunning.getAsBoolean());
        return reason.isEmpty() && !isChecked ? "the shards have yet to check log group 0" : reason;
    }

    /** Only the owner thread calls it. */
    void updateShardCheck() {
        RaftReplica log = logs.get(NodeIds.METADATA_GROUP);
        boolean knowsLeader = log != null && log.getLeaderReplica() >= 0;
        hasJoinedGroup |= knowsLeader;
        if (!knowsLeader && !isGroupRunning.getAsBoolean()) {
            leaderlessNanos = System.nanoTime();
        } else if (!checkedByShards) {
            checkedByShards =
                    System.nanoTime() - leaderlessNanos > RECEIPT_TIMEOUT_NANOS || hasRecentAppend.getAsBoolean();
        }
    }

    /** Returns the last acceptance of each log of this node. They differ after an incomplete {@link #acceptLoss}. */
    public List<LossAcceptance> listAcceptances() {
        return logs.values().stream().map(RaftReplica::getLossAcceptance).toList();
    }

    /** Applies to all logs of this node: they share its disk, so each may have lost entries that nobody witnessed. */
    public void acceptLoss(LossAcceptance acceptance) throws IOException {
        for (RaftReplica log : logs.values()) {
            log.acceptLoss(acceptance);
        }
        LOG.warn("{} has accepted the loss: {}", acceptance.actor(), acceptance.reason());
    }

    /** Only the owner thread calls it. */
    void logChange() {
        String reason = findFirstText(this::getStopReason);
        if (!reason.isEmpty() && !reason.equals(loggedReason)) {
            LOG.error("{}", reason);
        }
        loggedReason = reason;
    }

    private String getEvidence(int logId) {
        RaftReplica log = logs.get(logId);
        LineageState lineage = lineages.get(logId);
        String evidence = log == null ? "" : log.getLossEvidence();
        return evidence.isEmpty() && lineage != null ? lineage.getLossEvidence() : evidence;
    }

    private String findFirstText(Function<Integer, String> getText) {
        return logs.keySet().stream()
                .map(getText)
                .filter(text -> !text.isEmpty())
                .findFirst()
                .orElse("");
    }
}
