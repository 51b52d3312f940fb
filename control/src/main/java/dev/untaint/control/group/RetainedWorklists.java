package dev.untaint.control.group;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.report.worklist.MissingBookings;
import dev.untaint.analysis.report.worklist.MissingConsequences;
import dev.untaint.model.codec.Since;
import dev.untaint.model.codec.Tag;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.WithheldKind;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.topology.Topology;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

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

    /**
     * One record.
     *
     * @param lastEpoch that of the last worklist that may list it
     * @param timeMillis unused, and 0 except in data of earlier releases
     * @param undoingRepairId only in data of earlier releases: the last expired closure with the request of a withheld
     *     effect
     * @param verdicts those of the closures that have expired since, on that request
     */
    public record Entry(
            long offset,
            int epoch,
            int lastEpoch,
            int shardId,
            byte[] record,
            long timeMillis,
            long undoingRepairId,
            @Since(12) List<Verdict> verdicts) {
        public StreamRecord decodeRecord() {
            return StreamRecord.CODEC.decode(record);
        }

        /** Returns the verdicts of all expired closures, oldest first. */
        public List<Verdict> listVerdicts() {
            return undoingRepairId == 0
                    ? verdicts
                    : Stream.concat(Stream.of(new Verdict(undoingRepairId, true)), verdicts.stream())
                            .toList();
        }

        private Entry addVerdicts(List<Verdict> added) {
            return new Entry(
                    offset,
                    epoch,
                    lastEpoch,
                    shardId,
                    record,
                    timeMillis,
                    undoingRepairId,
                    Stream.concat(verdicts.stream(), added.stream()).toList());
        }

        private long getBytes() {
            return ENTRY_OVERHEAD_BYTES + record.length;
        }
    }

    /** The repair {@code repairId} has removed or restored a request. */
    public record Verdict(long repairId, boolean isRemoved) {
        /** Returns one for each of {@code closures} that has {@code requestId}. */
        public static List<Verdict> listAll(List<Closure> closures, long requestId) {
            return closures.stream()
                    .filter(closure -> closure.findCause(requestId) != Closure.NO_CAUSE)
                    .map(closure -> new Verdict(closure.repairId(), !MemberBatch.isKept(closure.findCause(requestId))))
                    .toList();
        }
    }

    /** Returns what must be added to this before the offsets of a range expire. It reads the history. */
    RetainedWorklists collectRecords(
            History history, Topology topology, List<Closure> closures, int lastEpoch, long fromOffset, long toOffset) {
        Collector collector = new Collector(0);
        Set<Long> closedRequestIds = new HashSet<>();
        new MissingBookings(history, topology, closures).visitRows(fromOffset, toOffset, row -> {
            if (row.events().isEmpty()) {
                int epoch = row.failure().epoch();
                byte[] record = StreamRecord.CODEC.encode(row.failure());
                collector.add(new Entry(row.offset(), epoch, epoch, row.shardId(), record, 0, 0, List.of()));
            } else {
                // An event closes all earlier rows of its request, so also that of its first failure.
                closedRequestIds.add(row.failure().requestId());
            }
        });
        for (int epoch = 1; epoch <= lastEpoch; epoch++) {
            history.find(Index.REPAIR, Terms.ofRepair(epoch), fromOffset, toOffset, stored -> {
                if (stored.record() instanceof StreamRecord.RepairRecord record
                        && isNeeded(record)
                        && !(record instanceof StreamRecord.ReconcilerChildFailed failure
                                && closedRequestIds.contains(failure.requestId()))) {
                    collector.add(new Entry(
                            stored.offset(),
                            record.epoch(),
                            record instanceof StreamRecord.Withheld || record instanceof StreamRecord.ConsequenceRefused
                                    ? lastEpoch
                                    : record.epoch(),
                            stored.shardId(),
                            StreamRecord.CODEC.encode(record),
                            0,
                            0,
                            List.of()));
                }
                return true;
            });
        }
        var records = new ConsequenceRecords(topology, List.of(this, collector.finish()));
        new MissingConsequences(history, topology, closures)
                .visitExpiring(fromOffset, toOffset, records, (stored, expired) -> {
                    byte[] record = StreamRecord.CODEC.encode(expired);
                    collector.add(new Entry(
                            stored.offset(), expired.epoch(), lastEpoch, stored.shardId(), record, 0, 0, List.of()));
                });
        return collector.finish();
    }

    /** Passes on each retained record of {@code type} with its shard id, and decodes no other. */
    public <T extends StreamRecord> void forEachRecord(Class<T> type, ObjIntConsumer<T> action) {
        int tag = type.getAnnotation(Tag.class).value();
        for (Entry entry : entries) {
            if (entry.record[0] == tag) {
                action.accept(type.cast(entry.decodeRecord()), entry.shardId);
            }
        }
    }

    private record ConsequenceRecords(Topology topology, List<RetainedWorklists> parts)
            implements MissingConsequences.Records {
        @Override
        public void forEachRefusal(Consumer<MissingConsequences.Message> action) {
            parts.forEach(part -> part.forEachRecord(
                    StreamRecord.ConsequenceRefused.class,
                    (refused, shardId) -> action.accept(MissingConsequences.Message.convertRecord(
                            topology.getShard(shardId).service(), refused))));
        }

        @Override
        public void forEachExpired(ObjIntConsumer<StreamRecord.ConsequenceExpired> action) {
            parts.forEach(part -> part.forEachRecord(StreamRecord.ConsequenceExpired.class, action));
        }
    }

    private static boolean isNeeded(StreamRecord record) {
        return switch (record) {
            case StreamRecord.IrreversibleEffects _,
                    StreamRecord.EffectReleased _,
                    StreamRecord.EmitReleased _,
                    StreamRecord.EffectOutcomeRecorded _,
                    StreamRecord.EmitHeld _,
                    StreamRecord.MissedCommand _,
                    StreamRecord.HeldChildResolved _ -> true;
            case StreamRecord.EffectsPaired paired ->
                paired.pairings().stream()
                        .anyMatch(pairing ->
                                pairing.isReported() || pairing.source().isLate() || pairing.hasUnknownOutcome());
            case StreamRecord.EffectResolved resolved -> !resolved.status().isReversed();
            case StreamRecord.Withheld withheld ->
                withheld.kind().needsSignOff() || withheld.kind() == WithheldKind.UNCHANGED_EFFECT;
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

    /** Notes which withheld effects {@code closure} has undone or restored, before that expires. */
    RetainedWorklists markUndone(Closure closure) {
        return new RetainedWorklists(
                entries.stream()
                        .map(entry -> entry.epoch < closure.epoch()
                                        && entry.decodeRecord() instanceof StreamRecord.Withheld withheld
                                ? entry.addVerdicts(Verdict.listAll(List.of(closure), withheld.requestId()))
                                : entry)
                        .toList(),
                incompleteEpoch);
    }

    RetainedWorklists markIncomplete(int epoch) {
        return new RetainedWorklists(entries, Math.max(incompleteEpoch, epoch));
    }

    /** Keeps the newest entries that fit. Consequences are dropped first, since consumers can add any number. */
    private static final class Collector {
        private static final Comparator<Entry> ORDER = Comparator.comparingLong(Entry::offset);

        private static final Set<Integer> CONSEQUENCE_TAGS = Set.of(
                StreamRecord.ConsequenceRefused.class.getAnnotation(Tag.class).value(),
                StreamRecord.ConsequenceExpired.class.getAnnotation(Tag.class).value());

        private final PriorityQueue<Entry> entries = new PriorityQueue<>(
                Comparator.comparing((Entry entry) -> !CONSEQUENCE_TAGS.contains((int) entry.record[0]))
                        .thenComparing(ORDER));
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
                incompleteEpoch = Math.max(incompleteEpoch, oldest.lastEpoch);
            }
        }

        RetainedWorklists finish() {
            return new RetainedWorklists(entries.stream().sorted(ORDER).toList(), incompleteEpoch);
        }
    }
}
