package dev.untaint.core.resubmission;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.OrderedRead;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** Finds the reads of an undone request and its descendants that can race with one of their writes. */
public final class TreeReads {
    /** Further reads are not ordered. Each new call carries the list. */
    public static final int MAX_ORDERED_READS = 256;

    private static final int MAX_READS = 4_096;

    private record Entry(long requestId, Footprint.StepRead read) {}

    private final Map<Long, List<Entry>> entriesByTerm = new HashMap<>();
    private final ProgramOrder programOrder;
    private int readCount;
    private boolean hasFullFootprint;

    TreeReads(ProgramOrder programOrder) {
        this.programOrder = programOrder;
    }

    /** Returns the term of the field that {@code op} reads, or {@code keyTerm} if it reads all fields. */
    public static OptionalLong findReadTerm(long keyTerm, Op op) {
        return switch (op) {
            case Op.Get get -> OptionalLong.of(Terms.ofField(keyTerm, get.field()));
            case Op.AtLeast check -> OptionalLong.of(Terms.ofField(keyTerm, check.field()));
            case Op.DerivedRead read -> OptionalLong.of(Terms.ofField(keyTerm, read.field()));
            case Op.GetAll _ -> OptionalLong.of(keyTerm);
            case Op.Write _, Op.Send _, Op.Emit _ -> OptionalLong.empty();
        };
    }

    /** Returns whether a limit may have dropped a read. */
    boolean hasOverflowed() {
        return hasFullFootprint || readCount > MAX_READS;
    }

    void addFootprint(Footprint footprint) {
        hasFullFootprint |= footprint.stepReads().size() >= Footprint.MAX_ENTRIES;
        for (Footprint.StepRead read : footprint.stepReads()) {
            if (readCount++ < MAX_READS) {
                entriesByTerm
                        .computeIfAbsent(read.term(), _ -> new ArrayList<>(1))
                        .add(new Entry(footprint.requestId(), read));
            }
        }
    }

    /**
     * Returns the first {@code maxCount} reads of a field, or none unless one of those can race with a write.
     *
     * @param writes the field's ordered writes, by position
     */
    List<OrderedRead> listOrderedReads(List<TreeWrites.Entry> writes, int maxCount, LongUnaryOperator findRequestSite) {
        if (writes.isEmpty()) {
            return List.of();
        }
        Footprint.StepWrite firstWrite = writes.getFirst().write();
        Map<Long, Entry> entriesBySite = collectEntries(firstWrite, maxCount, findRequestSite);
        Map<Long, Long> nextPositionsBySite = findNextPositions(entriesBySite, writes);
        List<OrderedRead> ordered = new ArrayList<>();
        entriesBySite.forEach((stepSite, entry) -> {
            List<TreeWrites.Entry> earlierWrites = writes.stream()
                    .takeWhile(write -> write.write().position() < entry.read.position())
                    .toList();
            ordered.add(new OrderedRead(
                    findRequestSite.applyAsLong(entry.requestId),
                    stepSite,
                    firstWrite.keyTerm(),
                    firstWrite.term(),
                    TreeWrites.findPreviousPosition(programOrder, earlierWrites, entry.requestId, entry.read.step()),
                    nextPositionsBySite.getOrDefault(stepSite, 0L)));
        });
        return ordered.stream().anyMatch(read -> read.previousPosition() > 0 || read.nextPosition() > 0)
                ? ordered
                : List.of();
    }

    /** Returns the reads of the field of {@code write} by step site. Of a step that ran twice, the last run counts. */
    private Map<Long, Entry> collectEntries(
            Footprint.StepWrite write, int maxCount, LongUnaryOperator findRequestSite) {
        Map<Long, Entry> entriesBySite = new LinkedHashMap<>();
        Stream.of(write.term(), write.keyTerm())
                .flatMap(term -> entriesByTerm.getOrDefault(term, List.of()).stream())
                .sorted(Comparator.comparingLong(entry -> entry.read.position()))
                .limit(maxCount)
                .forEachOrdered(entry -> entriesBySite.put(
                        TreeWrites.computeStepSite(
                                findRequestSite.applyAsLong(entry.requestId),
                                entry.read.callDigest(),
                                entry.read.stepIndex()),
                        entry));
        return entriesBySite;
    }

    private Map<Long, Long> findNextPositions(Map<Long, Entry> entriesBySite, List<TreeWrites.Entry> writes) {
        Map<Long, Long> positionsBySite = new HashMap<>();
        for (TreeWrites.Entry write : writes) {
            long position = write.write().position();
            Map<Long, Footprint.StepPoint> causes =
                    programOrder.collectCauses(write.requestId(), write.write().step());
            entriesBySite.forEach((stepSite, entry) -> {
                if (entry.read.position() < position
                        && !programOrder.precedesStep(entry.requestId, entry.read.step(), causes)) {
                    positionsBySite.putIfAbsent(stepSite, position);
                }
            });
        }
        return positionsBySite;
    }
}
