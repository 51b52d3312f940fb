package dev.untaint.core.resubmission;

import dev.untaint.core.record.ByteSlice;
import dev.untaint.core.record.OrderedWrite;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/** Finds the writes of an undone request and its descendants whose order decides the value of a field. */
final class TreeWrites {
    /** Further writes are not ordered. Each new call carries the list. */
    static final int MAX_ORDERED_WRITES = 256;

    private static final int MAX_WRITES = 4_096;

    private record Entry(long requestId, Footprint.StepWrite write) {}

    private final Map<Long, List<Entry>> entriesByField = new LinkedHashMap<>();
    private final ProgramOrder programOrder = new ProgramOrder();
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
        for (Footprint.StepWrite write : footprint.stepWrites()) {
            if (writeCount++ < MAX_WRITES) {
                entriesByField
                        .computeIfAbsent(write.term(), _ -> new ArrayList<>(1))
                        .add(new Entry(requestId, write));
            }
        }
    }

    List<OrderedWrite> listOrderedWrites(LongUnaryOperator findRequestSite) {
        List<OrderedWrite> ordered = new ArrayList<>();
        for (List<Entry> entries : entriesByField.values()) {
            if (!dependsOnOrder(entries)) {
                continue;
            }
            entries.sort(Comparator.comparingLong(entry -> entry.write.position()));
            Set<Long> stepSites = new HashSet<>();
            List<Entry> earlierEntries = new ArrayList<>();
            for (Entry entry : entries) {
                Footprint.StepWrite write = entry.write;
                long stepSite = computeStepSite(
                        findRequestSite.applyAsLong(entry.requestId), write.callDigest(), write.stepIndex());
                if (ordered.size() < MAX_ORDERED_WRITES && stepSites.add(stepSite)) {
                    ordered.add(new OrderedWrite(
                            stepSite, write.term(), write.position(), findPreviousPosition(earlierEntries, entry)));
                    earlierEntries.add(entry);
                }
            }
        }
        return ordered;
    }

    /**
     * Returns the position of the last earlier write that can race with {@code entry}, or 0. If the handler's code
     * orders two writes, a wait could only be for an omitted one, and would reverse other races.
     */
    private long findPreviousPosition(List<Entry> earlierEntries, Entry entry) {
        Map<Long, Footprint.StepPoint> causes = programOrder.collectCauses(entry.requestId, entry.write.step());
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
