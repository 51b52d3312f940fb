package dev.untaint.core.resubmission;

import dev.untaint.core.record.ByteSlice;
import dev.untaint.core.record.OrderedRead;
import dev.untaint.core.record.OrderedWrite;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/** Finds the writes of an undone request and its descendants whose order decides a value or the result of a read. */
final class TreeWrites {
    /** Further writes are not ordered. Each new call carries the list. */
    static final int MAX_ORDERED_WRITES = 256;

    private static final int MAX_WRITES = 4_096;

    record Entry(long requestId, Footprint.StepWrite write) {}

    record Order(List<OrderedWrite> writes, List<OrderedRead> reads) {
        /** Returns a copy in which the races of reads have only predecessors of the requests at {@code sites}. */
        Order restrictToRequests(Set<Long> sites) {
            List<OrderedRead> ownReads = reads.stream()
                    .filter(read -> sites.contains(read.requestSite()) || read.equals(OrderedRead.OVERFLOW))
                    .map(read ->
                            read.withPreviousPosition(findLastPosition(sites, read.term(), read.previousPosition())))
                    .toList();
            List<OrderedWrite> allWrites = writes.stream()
                    .map(write -> ownReads.stream().anyMatch(read -> read.term() == write.term())
                            ? write.withPreviousPosition(
                                    findLastPosition(sites, write.term(), write.previousPosition()))
                            : write)
                    .toList();
            return new Order(allWrites, ownReads);
        }

        private long findLastPosition(Set<Long> sites, long term, long maxPosition) {
            return writes.stream()
                    .filter(write -> write.term() == term && sites.contains(write.requestSite()))
                    .mapToLong(OrderedWrite::position)
                    .filter(position -> position <= maxPosition)
                    .max()
                    .orElse(0);
        }
    }

    private final Map<Long, List<Entry>> entriesByField = new LinkedHashMap<>();
    private final ProgramOrder programOrder = new ProgramOrder();
    private final TreeReads reads = new TreeReads(programOrder);
    private int writeCount;

    /** Identifies a call within its request. */
    static long computeCallDigest(long keyTerm, String handler, String callPath) {
        return ByteSlice.computeHash(ByteSlice.computeHash(keyTerm, handler), callPath);
    }

    static long computeStepSite(long requestSite, long callDigest, int stepIndex) {
        return EmitSites.resolveSite(requestSite, ByteSlice.computeHash(callDigest, Integer.toString(stepIndex)));
    }

    void addFootprint(Footprint footprint) {
        long requestId = footprint.requestId();
        programOrder.addFootprint(footprint);
        reads.addFootprint(footprint);
        for (Footprint.StepWrite write : footprint.stepWrites()) {
            if (writeCount++ < MAX_WRITES) {
                entriesByField
                        .computeIfAbsent(write.term(), _ -> new ArrayList<>(1))
                        .add(new Entry(requestId, write));
            }
        }
    }

    /** Fields with racing writes take precedence over those on which only a read races with a write. */
    Order computeOrder(LongUnaryOperator findRequestSite) {
        var order = new Order(new ArrayList<>(), new ArrayList<>());
        Map<Boolean, List<List<Entry>>> fields =
                entriesByField.values().stream().collect(Collectors.partitioningBy(TreeWrites::dependsOnOrder));
        for (boolean dependsOnOrder : List.of(true, false)) {
            for (List<Entry> entries : fields.getOrDefault(dependsOnOrder, List.of())) {
                addField(order, entries, dependsOnOrder, findRequestSite);
            }
        }
        if (reads.hasOverflowed() && writeCount > 0 && programOrder.hasConcurrency()) {
            order.reads.add(OrderedRead.OVERFLOW);
        }
        return order;
    }

    private void addField(Order order, List<Entry> entries, boolean dependsOnOrder, LongUnaryOperator findRequestSite) {
        entries.sort(Comparator.comparingLong(entry -> entry.write.position()));
        Set<Long> stepSites = new HashSet<>();
        List<Entry> earlierEntries = new ArrayList<>();
        List<OrderedWrite> ordered = new ArrayList<>();
        for (Entry entry : entries) {
            Footprint.StepWrite write = entry.write;
            long requestSite = findRequestSite.applyAsLong(entry.requestId);
            long stepSite = computeStepSite(requestSite, write.callDigest(), write.stepIndex());
            if (order.writes.size() + ordered.size() < MAX_ORDERED_WRITES && stepSites.add(stepSite)) {
                long previousPosition =
                        findPreviousPosition(programOrder, earlierEntries, entry.requestId, write.step());
                ordered.add(new OrderedWrite(stepSite, write.term(), write.position(), previousPosition, requestSite));
                earlierEntries.add(entry);
            }
        }
        List<OrderedRead> orderedReads = reads.listOrderedReads(
                earlierEntries, TreeReads.MAX_ORDERED_READS - order.reads.size(), findRequestSite);
        if (dependsOnOrder || !orderedReads.isEmpty()) {
            order.writes.addAll(ordered);
            order.reads.addAll(orderedReads);
        }
    }

    /**
     * Returns the position of the last earlier write that can race with {@code step}, or 0. If the handler's code
     * orders two writes, a wait could only be for an omitted one, and would reverse other races.
     */
    static long findPreviousPosition(
            ProgramOrder programOrder, List<Entry> earlierEntries, long requestId, Footprint.StepPoint step) {
        Map<Long, Footprint.StepPoint> causes = programOrder.collectCauses(requestId, step);
        return earlierEntries.reversed().stream()
                .filter(earlier -> !programOrder.precedesStep(earlier.requestId, earlier.write.step(), causes))
                .mapToLong(earlier -> earlier.write.position())
                .findFirst()
                .orElse(0);
    }

    private static boolean dependsOnOrder(List<Entry> entries) {
        Entry first = entries.getFirst();
        return entries.stream()
                        .anyMatch(entry -> entry.requestId != first.requestId
                                || entry.write.callDigest() != first.write.callDigest())
                && entries.stream()
                        .anyMatch(entry -> !entry.write.commutative()
                                || !entry.write.kind().equals(first.write.kind()));
    }
}
