package dev.untaint.control.backup;

import java.util.List;

/**
 * The last committed entry of every log at one instant. Logs that end there are what a crash of all nodes at that
 * instant would have left.
 *
 * @param timeMillis the cluster time of the instant
 * @param ends the metadata group's, and then each log group's
 */
public record Cut(long timeMillis, List<LogEnd> ends) {
    /** The entry at {@code index} has {@code term}, which is the log's own and not shifted by an accepted loss. */
    public record LogEnd(int logId, long term, long index) {}
}
