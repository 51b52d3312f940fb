package dev.untaint.control.membership;

import dev.untaint.model.placement.ReplacementTable;
import java.util.List;

/**
 * What a node knows about the origin of its data directory.
 *
 * @param group the log group of which it has or had a replica, or {@link #NO_GROUP} for an unused spare
 * @param isCurrent its replica has joined that group's running history since the process started
 * @param lastUseMillis the time of the last step in that replica's log, or 0
 * @param termIds the random ids of that log's oldest and newest terms, which no other cluster's log has
 * @param provenTable the replacements that it knows to be of the running history
 * @param hasFailed an unused spare cannot write to its disk
 */
public record DiskReport(
        int group,
        boolean isCurrent,
        long lastUseMillis,
        List<Long> termIds,
        ReplacementTable provenTable,
        boolean hasFailed) {
    public static final int NO_GROUP = -1;
    public static final DiskReport EMPTY = new DiskReport(NO_GROUP, false, 0, List.of(), ReplacementTable.EMPTY, false);
    public static final DiskReport FAILED = new DiskReport(NO_GROUP, false, 0, List.of(), ReplacementTable.EMPTY, true);
}
