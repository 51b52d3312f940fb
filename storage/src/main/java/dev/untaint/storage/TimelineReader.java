package dev.untaint.storage;

import dev.untaint.analysis.history.CounterSummary;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.model.record.FieldEvent;
import org.jspecify.annotations.Nullable;

/** Answers the lookups of one {@link SegmentReader} from the timelines of runs. Not thread-safe. */
final class TimelineReader {
    /** A lookup that needs the events of a node requests the node's descendants at once, up to this size. */
    private static final int MAX_PREFETCHED_BYTES = 512 << 10;

    @Nullable SegmentTimelineCache cache;

    private final TimelineCursor cursor = new TimelineCursor();
    private final ChunkCursor chunk = cursor.chunk;

    /** Passes the events of {@code term} to {@code lookup}, as summaries wherever it accepts them. */
    void findPostings(Columns columns, long term, Lookup lookup) {
        if (!openTimeline(columns, term)) {
            return;
        }
        boolean more = cursor.isTree() || addChunk(lookup, true);
        for (NodeCursor child; more && (child = cursor.nextChild()) != null && child.firstOffset < lookup.toOffset; ) {
            if ((lookup.skipsFieldReads ? child.lastWriteOffset : child.lastOffset) < lookup.fromOffset) {
                continue;
            }
            boolean isWhole = child.firstOffset >= lookup.fromOffset && child.lastOffset < lookup.toOffset;
            boolean summarizes = lookup.acceptsSummaries() && child.hasSummary();
            if (summarizes
                    && lookup.allowsSummaryFrom(child.firstOffset)
                    && child.lastOffset < lookup.toOffset
                    && lookup.addSummary(cursor.key, cursor.field, child.readSummary())) {
                continue;
            }
            boolean readsAll = isWhole && !summarizes && !lookup.skipsFieldReads;
            if (readsAll && child.height > 0 && child.descendantBytes <= MAX_PREFETCHED_BYTES) {
                columns.file.prefetch(child.position - child.descendantBytes, child.position + child.length);
            }
            more = !cursor.enterChild() || addChunk(lookup, !isWhole);
        }
    }

    /** Returns the event of {@code term} at {@code offset}, valid until the next call, or null if there is none. */
    @Nullable FieldEvent findEvent(Columns columns, long term, long offset) {
        if (cursor.isOpen(columns, term)) {
            boolean isInChunk = chunk.seek(offset);
            if ((isInChunk || (cursor.nextChunk(offset) && chunk.seek(offset))) && chunk.event.offset == offset) {
                return chunk.event;
            }
        }
        boolean found = openTimeline(columns, term) && (!cursor.isTree() || cursor.nextChunk(offset));
        return found && chunk.seek(offset) && chunk.event.offset == offset ? chunk.event : null;
    }

    /** Returns the offset of the last event before {@code toOffset} that writes, or {@link HistoryReader#NONE}. */
    long findLastWrite(Columns columns, long term, long toOffset) {
        long lastOffset = HistoryReader.NONE;
        if (!openTimeline(columns, term)) {
            return lastOffset;
        }
        boolean hasChunk = !cursor.isTree();
        for (NodeCursor child; !hasChunk && (child = cursor.nextChild()) != null && child.firstOffset < toOffset; ) {
            if (child.lastWriteOffset < toOffset) {
                lastOffset = Math.max(lastOffset, child.lastWriteOffset);
            } else {
                hasChunk = cursor.enterChild();
            }
        }
        for (boolean more = hasChunk && chunk.seek(0); more && chunk.event.offset < toOffset; more = chunk.next()) {
            lastOffset = chunk.event.writesField ? chunk.event.offset : lastOffset;
        }
        return lastOffset;
    }

    private boolean openTimeline(Columns columns, long term) {
        boolean mayExist = columns.timelines.length > 0 && term >= columns.timelines[0].firstTerm();
        return mayExist && (cache == null ? cursor.open(columns, term) : cache.openTimeline(cursor, columns, term));
    }

    /** Returns whether the lookup needs later events. */
    private boolean addChunk(Lookup lookup, boolean offersSummary) {
        if (offersSummary && lookup.acceptsSummaries()) {
            CounterSummary summary = chunk.summarize(lookup.fromOffset, lookup.toOffset);
            if (summary != null && lookup.addSummary(chunk.summarizedKey, chunk.summarizedField, summary)) {
                return true;
            }
        }
        for (boolean found = chunk.seek(lookup.fromOffset); found; found = chunk.next()) {
            if (!lookup.addEvent(chunk.event)) {
                return false;
            }
        }
        return true;
    }
}
