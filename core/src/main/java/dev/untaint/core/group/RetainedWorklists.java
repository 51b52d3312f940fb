package dev.untaint.core.group;

import dev.untaint.core.history.History;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.repair.Closure;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Copies of the records that worklists are made from, which a group saves before they expire. It knows no sign-offs,
 * so it keeps all of them, up to {@link #MAX_BYTES}, and then drops the oldest. Immutable.
 *
 * @param entries in offset order
 * @param incompleteEpoch the worklists up to this epoch may lack records
 */
public record RetainedWorklists(List<Entry> entries, int incompleteEpoch) {
    static final RetainedWorklists EMPTY = new RetainedWorklists(List.of(), 0);
    static final long MAX_BYTES = 16 << 20;
    private static final long ENTRY_OVERHEAD_BYTES = 128;

    /** {@code undoingRepairId} is 0 until a closure has expired that has the request of a withheld effect. */
    public record Entry(long offset, int epoch, int shardId, byte[] record, long undoingRepairId) {
        public StreamRecord decodeRecord() {
            return StreamRecord.CODEC.decode(record);
        }

        private long getBytes() {
            return ENTRY_OVERHEAD_BYTES + record.length;
        }
    }

    /** Returns what must be added to this before the offsets of a range expire. It reads the history. */
    RetainedWorklists collectRecords(History history, int lastEpoch, long fromOffset, long toOffset) {
        Collector collector = new Collector(0);
        LongSet withheldIds = new LongOpenHashSet();
        boolean[] hasRetainedIds = {false};
        for (int epoch = 1; epoch <= lastEpoch; epoch++) {
            history.find(Index.REPAIR, Terms.ofRepair(epoch), fromOffset, toOffset, stored -> {
                if (stored.record() instanceof StreamRecord.Withheld && !hasRetainedIds[0]) {
                    hasRetainedIds[0] = true;
                    entries.forEach(entry -> isNeeded(entry.decodeRecord(), withheldIds));
                }
                if (stored.record() instanceof StreamRecord.RepairRecord record && isNeeded(record, withheldIds)) {
                    collector.add(new Entry(
                            stored.offset(), record.epoch(), stored.shardId(), StreamRecord.CODEC.encode(record), 0));
                }
                return true;
            });
        }
        return collector.finish();
    }

    /** Adds to {@code withheldIds}. A repetition matters only if a person must deal with the effect that it repeats. */
    private static boolean isNeeded(StreamRecord record, LongSet withheldIds) {
        return switch (record) {
            case StreamRecord.IrreversibleEffects _ -> true;
            case StreamRecord.EffectResolved resolved -> !resolved.status().isReversed();
            case StreamRecord.Withheld withheld
            when withheld.kind().needsSignOff() -> {
                withheldIds.add(withheld.effectId());
                yield true;
            }
            case StreamRecord.Withheld withheld ->
                withheld.kind() == WithheldKind.UNCHANGED_EFFECT && withheldIds.contains(withheld.effectId());
            default -> false;
        };
    }

    /** A new leader collects a range again, so the offsets that this has already are ignored. */
    RetainedWorklists addRecords(RetainedWorklists added) {
        Collector collector = new Collector(Math.max(incompleteEpoch, added.incompleteEpoch));
        long lastOffset = entries.isEmpty() ? -1 : entries.getLast().offset;
        entries.forEach(collector::add);
        added.entries.stream().filter(entry -> entry.offset > lastOffset).forEach(collector::add);
        return collector.finish();
    }

    /** Notes which withheld effects {@code closure} has undone, before that expires. */
    RetainedWorklists markUndone(Closure closure) {
        return new RetainedWorklists(
                entries.stream()
                        .map(entry -> entry.epoch < closure.epoch()
                                        && entry.decodeRecord() instanceof StreamRecord.Withheld withheld
                                        && closure.contains(withheld.requestId())
                                ? new Entry(entry.offset, entry.epoch, entry.shardId, entry.record, closure.repairId())
                                : entry)
                        .toList(),
                incompleteEpoch);
    }

    RetainedWorklists markIncomplete(int epoch) {
        return new RetainedWorklists(entries, Math.max(incompleteEpoch, epoch));
    }

    /** Keeps the newest entries that fit. */
    private static final class Collector {
        private static final Comparator<Entry> ORDER = Comparator.comparingLong(Entry::offset);

        private final PriorityQueue<Entry> entries = new PriorityQueue<>(ORDER);
        private long byteCount;
        private int incompleteEpoch;

        Collector(int incompleteEpoch) {
            this.incompleteEpoch = incompleteEpoch;
        }

        void add(Entry entry) {
            entries.add(entry);
            byteCount += entry.getBytes();
            while (byteCount > MAX_BYTES) {
                Entry oldest = entries.remove();
                byteCount -= oldest.getBytes();
                incompleteEpoch = Math.max(incompleteEpoch, oldest.epoch);
            }
        }

        RetainedWorklists finish() {
            return new RetainedWorklists(entries.stream().sorted(ORDER).toList(), incompleteEpoch);
        }
    }
}
