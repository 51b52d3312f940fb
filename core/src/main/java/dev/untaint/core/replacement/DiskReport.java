package dev.untaint.core.replacement;

/**
 * What a node knows about the origin of its data directory.
 *
 * @param group the log group of which it has or had a replica, or {@link #NO_GROUP} for an unused spare
 * @param isCurrent its replica has joined that group's running history since the process started
 * @param lastUseMillis the time of the last step in that replica's log, or 0
 * @param provenTable the replacements that it knows to be of the running history
 * @param hasFailed an unused spare cannot write to its disk
 */
public record DiskReport(
        int group, boolean isCurrent, long lastUseMillis, ReplacementTable provenTable, boolean hasFailed) {
    public static final int NO_GROUP = -1;
    public static final DiskReport EMPTY = new DiskReport(NO_GROUP, false, 0, ReplacementTable.EMPTY, false);
    public static final DiskReport FAILED = new DiskReport(NO_GROUP, false, 0, ReplacementTable.EMPTY, true);
}
