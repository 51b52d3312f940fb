package dev.untaint.control.lineage;

import dev.untaint.model.id.NodeIds;

/** Identifies the replicated logs. A log group's id is its number. */
public final class LogIds {
    public static final int METADATA = -1;

    public static final String ACCEPT_LOSS_COMMAND = "untaint cluster accept-loss";
    /** In the readiness of a restarted group's leader, until the metadata group has checked its log. */
    public static final String UNCHECKED_HEADER = "Untaint-Unchecked";

    private LogIds() {}

    /** Returns the log group whose nodes run the log. */
    public static int getGroup(int logId) {
        return logId == METADATA ? NodeIds.METADATA_GROUP : logId;
    }

    public static String getName(int logId) {
        return logId == METADATA ? "the metadata group" : "log group " + logId;
    }

    /** Returns the message of every log line, health check and error about a log that has stopped. */
    public static String describeStop(int logId, String evidence) {
        return getName(logId) + " has stopped because it may have lost acknowledged writes: " + evidence
                + ". Restore its data directories, or run: " + ACCEPT_LOSS_COMMAND + " --dir DIR --group "
                + getGroup(logId);
    }
}
