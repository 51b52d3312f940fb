package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.model.replay.StepOrder;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Checks the get_alls of one key, in order, from the earliest change of any of its fields. Not thread-safe. */
final class KeyScans extends FoldTask {
    private static final int MAX_SCANS_PER_TURN = 256;
    private static final int ENTRY_BYTES = 200;

    private record Position(StepOrder order, int serial) implements Comparable<Position> {
        @Override
        public int compareTo(Position other) {
            int result = order.compareTo(other.order);
            return result != 0 ? result : Integer.compare(serial, other.serial);
        }
    }

    private record PlacedScan(StepSite site, long digest, Set<String> excluded) {}

    private final FieldScope scope;
    private final KeyFields key;

    /** The scans of steps that have run again, or have moved. */
    private final NavigableMap<Position, PlacedScan> placed = new TreeMap<>();

    /** The offsets of the recorded scans that the corrected history lacks. */
    private final LongOpenHashSet replacedOffsets = new LongOpenHashSet(0);

    /** The placed scans from here on need a check. */
    private Position nextPosition = new Position(StepOrder.MAX, 0);

    /** The recorded scans from here on need a check. */
    private long nextOffset = Long.MAX_VALUE;

    KeyScans(FieldScope scope, KeyFields key) {
        this.scope = scope;
        this.key = key;
    }

    void setReplaced(LoadedRecord record, boolean isReplaced) {
        var _ = isReplaced ? replacedOffsets.add(record.offset) : replacedOffsets.remove(record.offset);
    }

    void addScan(StepSite site, long digest, Set<String> excluded) {
        placed.put(new Position(site.order(), site.getSerial()), new PlacedScan(site, digest, excluded));
        scope.byteCount += ENTRY_BYTES;
    }

    void removeScan(StepSite site) {
        scope.byteCount -= placed.remove(new Position(site.order(), site.getSerial())) == null ? 0 : ENTRY_BYTES;
    }

    /** Checks the scans again that are not before {@code order}. The recorded ones are not before {@code offset}. */
    void checkFrom(StepOrder order, long offset) {
        nextPosition = nextPosition.order.isBefore(order) ? nextPosition : new Position(order, 0);
        nextOffset = Math.min(nextOffset, Math.max(0, offset));
        scope.schedule(this, order.timestamp());
    }

    @Override
    void advance(long maxTimestamp) {
        for (int count = 0; ; count++) {
            Map.Entry<Position, PlacedScan> entry = placed.ceilingEntry(nextPosition);
            if (entry == null || mustWait(entry.getKey().order, maxTimestamp, count)) {
                break;
            }
            nextPosition = new Position(entry.getKey().order, entry.getKey().serial + 1);
            PlacedScan scan = entry.getValue();
            if (key.findScanDifference(scan.site, scan.digest, scan.excluded) != null) {
                scope.suspects.add(new Suspect(key.name, scan.site.owner(), 0, false));
            }
        }
        for (int count = 0; nextOffset < scope.context.endOffset; count++) {
            LoadedRecord record = scope.records.findNext(
                    key.name, Index.KEY_SCAN, key.name.term(), nextOffset, scope.context.endOffset);
            if (record != null && mustWait(record.order, maxTimestamp, count)) {
                break;
            }
            nextOffset = record == null ? Long.MAX_VALUE : record.offset + 1;
            if (record != null
                    && !replacedOffsets.contains(record.offset)
                    && !scope.isRemoved.test(record.getStep().request().id())
                    && key.findDirtyField(record) != null) {
                scope.suspects.add(new Suspect(key.name, null, record.offset, false));
            }
        }
    }

    private boolean mustWait(StepOrder order, long maxTimestamp, int checkedCount) {
        scope.workCount++;
        boolean waits = order.timestamp() > maxTimestamp || checkedCount == MAX_SCANS_PER_TURN;
        if (waits) {
            scope.schedule(this, order.timestamp());
        }
        return waits;
    }
}
