package dev.untaint.server.admin.report;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.report.worklist.MissingConsequences;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * Detects that a message which this node has listed as missing has started or ended, which outdates cached worklists.
 * Other consequences leave the version as it is. Thread-safe. It stores nothing: a new leader's worklists are new.
 */
final class ConsequenceWatcher {
    /** With more rows, each consequence changes the version. */
    private static final int MAX_ROW_COUNT = 1 << 20;

    /** With more unfinished commands, each record changes the version. */
    private static final int MAX_REQUEST_COUNT = 1 << 14;

    private final LongSet rowIds = new LongOpenHashSet();
    private final LongSet unfinishedIds = new LongOpenHashSet();

    /** The commands before this offset are checked. */
    private long checkedOffset = Long.MAX_VALUE;

    private boolean hasOverflowed;
    private long version;

    /** {@code rowId} has no successful delivery before {@code endOffset}. */
    synchronized void watchRow(long rowId, long endOffset) {
        checkedOffset = Math.min(checkedOffset, endOffset);
        hasOverflowed |= rowIds.size() >= MAX_ROW_COUNT;
        if (!hasOverflowed) {
            rowIds.add(rowId);
        }
    }

    /** The delivery {@code requestId} has no outcome before {@code endOffset}. */
    synchronized void watchRequest(long requestId, long endOffset) {
        checkedOffset = Math.min(checkedOffset, endOffset);
        if (unfinishedIds.size() < MAX_REQUEST_COUNT) {
            unfinishedIds.add(requestId);
        }
    }

    /** Checks the commands since the last call, and returns the version. */
    synchronized long updateVersion(History history, Topology topology) {
        if (checkedOffset == Long.MAX_VALUE) {
            return version;
        }
        var consequences = new MissingConsequences(history, topology, List.of());
        consequences.forEachRowId(checkedOffset, rowId -> {
            if (rowIds.remove(rowId) || hasOverflowed) {
                version++;
            }
        });
        if (checkedOffset < history.getStartOffset()
                || (unfinishedIds.size() >= MAX_REQUEST_COUNT && checkedOffset < consequences.getEndOffset())) {
            unfinishedIds.clear();
            version++;
        } else if (unfinishedIds.removeIf((long id) -> consequences.hasEnded(id, checkedOffset))) {
            version++;
        }
        checkedOffset = rowIds.isEmpty() && unfinishedIds.isEmpty() && !hasOverflowed
                ? Long.MAX_VALUE
                : consequences.getEndOffset();
        return version;
    }
}
