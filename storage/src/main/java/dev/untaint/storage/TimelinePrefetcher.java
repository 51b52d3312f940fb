package dev.untaint.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pages of many timelines into the page cache. A lookup is a chain of dependent reads: filter, slot, entry,
 * nodes and chunks. Each stage here requests one of them for all lookups before the next stage waits for any, so the
 * disk works at the depth of the whole batch. Not thread-safe.
 */
final class TimelinePrefetcher {
    /** Most entries fit. */
    private static final int ENTRY_BYTES = 512;
    /** A fold may end early, so it gets only this much in advance. */
    private static final int MAX_FOLDED_BYTES = 32 << 10;

    /** The lookup of one term in one run. */
    private static final class Probe {
        final MappedFile file;
        final TimelinePartition partition;
        final long hash;
        final long fromOffset;
        /** The entry or the node that the next stage reads. */
        long position;

        int length;

        Probe(MappedFile file, TimelinePartition partition, long term, long fromOffset) {
            this.file = file;
            this.partition = partition;
            this.hash = TimelinePartition.computeHash(term);
            this.fromOffset = fromOffset;
        }

        void request(long nextPosition, int nextLength) {
            position = nextPosition;
            length = nextLength;
            file.prefetch(position, position + length);
        }
    }

    private final List<Probe> probes = new ArrayList<>();
    private final TimelineCursor cursor = new TimelineCursor();
    private final NodeCursor node = new NodeCursor();
    private final boolean summarizes;

    TimelinePrefetcher(boolean summarizes) {
        this.summarizes = summarizes;
    }

    int getProbeCount() {
        return probes.size();
    }

    void addLookup(Columns columns, long term, long fromOffset) {
        TimelinePartition partition = columns.findTimelinePartition(term);
        if (partition != null) {
            Probe probe = new Probe(columns.file, partition, term, fromOffset);
            probe.request(partition.getFilterPosition(partition.getFilterWord(probe.hash)), Long.BYTES);
            probes.add(probe);
        }
    }

    /** Runs the remaining stages of all lookups, and removes them. It does not wait for the last reads. */
    void runStages() {
        probes.removeIf(probe -> !requestSlot(probe));
        probes.removeIf(probe -> !requestEntry(probe));
        probes.removeIf(probe -> {
            cursor.openEntry(probe.file, probe.position);
            return !requestChild(probe, cursor.nextChild());
        });
        while (!probes.isEmpty()) {
            probes.removeIf(probe -> {
                node.buffer.load(probe.file, probe.position, probe.length);
                return !node.next() || !requestChild(probe, node);
            });
        }
    }

    private static boolean requestSlot(Probe probe) {
        boolean mayExist = probe.partition.mayContain(probe.file, probe.hash);
        if (mayExist) {
            probe.request(probe.partition.getSlotPosition(probe.partition.getFirstSlot(probe.hash)), Integer.BYTES);
        }
        return mayExist;
    }

    private static boolean requestEntry(Probe probe) {
        int slot = probe.partition.findSlot(probe.file, probe.hash, probe.partition.getFirstSlot(probe.hash));
        if (slot >= 0) {
            probe.request(probe.partition.getEntryPosition(probe.file, slot), ENTRY_BYTES);
        }
        return slot >= 0;
    }

    /** {@code child} is at the first child of a node, or null for a chunk. Returns whether a further stage follows. */
    private boolean requestChild(Probe probe, @Nullable NodeCursor child) {
        if (child == null) {
            return false;
        }
        while (child.lastOffset < probe.fromOffset) {
            if (!child.next()) {
                return false;
            }
        }
        boolean isEntered = !summarizes || !child.hasSummary();
        boolean descends = child.height > 0 && isEntered;
        if (isEntered) {
            probe.request(child.position, child.length);
        }
        if (!summarizes && child.descendantBytes < MAX_FOLDED_BYTES) {
            long start = child.position + child.length;
            long limit = start;
            while (child.next()) {
                limit = child.position + child.length;
            }
            probe.file.prefetch(start, Math.min(limit, start + MAX_FOLDED_BYTES));
        }
        return descends;
    }
}
