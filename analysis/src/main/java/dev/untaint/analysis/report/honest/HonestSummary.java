package dev.untaint.analysis.report.honest;

import dev.untaint.analysis.report.block.CategoryCounts;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.RowBlock;
import dev.untaint.analysis.report.block.RowBlock.Kind;
import dev.untaint.analysis.report.member.Activity;
import dev.untaint.analysis.report.member.RequestSummary;
import dev.untaint.analysis.report.scan.BudgetedIdSet;
import dev.untaint.analysis.report.scan.ReportMemory;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The counts of the honest requests that a replay affects.
 *
 * @param kept those that it runs again or restores
 * @param corrected those of {@code kept} whose writes, sends, emits or response change
 * @param failed those of {@code changedResponses} that had succeeded, and now fail
 * @param proposedPin the field that the most moved requests set, and now get with another value
 * @param resubmittableHandlers by service, if one of its shards has responded
 */
public record HonestSummary(
        long kept,
        long corrected,
        long changedResponses,
        long failed,
        long stopped,
        long moved,
        @Nullable ProposedPin proposedPin,
        List<ChildCount> newChildren,
        List<HandlerCounts> handlers,
        List<StopPeriods.Period> stopReasons,
        List<PinCount> pinnedWrites,
        Map<String, Set<String>> resubmittableHandlers) {
    public record HandlerCounts(String service, String handler, long kept, long changedResponses) {}

    public record ProposedPin(String service, String field, long requests) {}

    public record ChildCount(String service, String handler, String status, long requests) {}

    /** The writes of removed requests that a pin keeps. */
    public record PinCount(String service, String field, boolean marked, long writes) {}

    /** Counts the blocks of all groups, and passes those with rows on to {@code sink}. */
    public static HonestSummary build(ReportBlock.Source blocks, ReportMemory memory, Consumer<RowBlock> sink)
            throws Exception {
        CategoryCounts counts = new CategoryCounts();
        Map<String, Set<String>> resubmittable = new TreeMap<>();
        StopPeriods stops = new StopPeriods();
        long[] correctedCount = {0};
        try (BudgetedIdSet keptIds = new BudgetedIdSet(memory);
                BudgetedIdSet correctedIds = new BudgetedIdSet(memory)) {
            blocks.forEachBlock(block -> {
                if (block instanceof ReportBlock.ResubmittableHandlers(String service, List<String> names)) {
                    // In a rolling deployment, a handler counts only if all shards declare it.
                    resubmittable
                            .computeIfAbsent(service, _ -> new HashSet<>(names))
                            .retainAll(names);
                } else if (block instanceof RowBlock rows && rows.getKind() == Kind.CORRECTED) {
                    correctedCount[0] += countNewCommonIds(rows, correctedIds, keptIds);
                } else if (block instanceof RowBlock rows && rows.getKind() == Kind.KEPT) {
                    correctedCount[0] += countNewCommonIds(rows, keptIds, correctedIds);
                    counts.add(rows.category(), rows.requestIds().length);
                } else if (block instanceof RowBlock rows
                        && (rows.getKind() == Kind.FAILED || rows.getKind() == Kind.PIN_CANDIDATE)) {
                    counts.add(rows.category(), rows.requestIds().length);
                } else if (block instanceof RowBlock rows) {
                    counts.add(rows.category(), rows.rowCount());
                    if (rows.getKind() == Kind.STOPPED) {
                        stops.addBlock(rows);
                    }
                    sink.accept(rows);
                }
            });
        }
        return new HonestSummary(
                counts.sumCounts(Kind.KEPT),
                correctedCount[0],
                counts.sumCounts(Kind.RESPONSE),
                counts.sumCounts(Kind.FAILED),
                counts.sumCounts(Kind.STOPPED),
                counts.sumCounts(Kind.MOVED),
                counts
                        .listCounts(
                                Kind.PIN_CANDIDATE,
                                (labels, count) -> new ProposedPin(labels.get(0), labels.get(1), count))
                        .stream()
                        .max(Comparator.comparingLong(ProposedPin::requests))
                        .orElse(null),
                counts.listCounts(
                        Kind.NEW_CHILD,
                        (labels, count) -> new ChildCount(labels.get(0), labels.get(1), labels.get(2), count)),
                counts.listCounts(
                        Kind.KEPT,
                        (labels, count) -> new HandlerCounts(
                                labels.get(0),
                                labels.get(1),
                                count,
                                counts.getCount(new RowBlock.Category(Kind.RESPONSE, labels)))),
                stops.listPeriods(),
                counts.listCounts(
                        Kind.PINNED_WRITE,
                        (labels, count) ->
                                new PinCount(labels.get(0), labels.get(1), Boolean.parseBoolean(labels.get(2)), count)),
                resubmittable);
    }

    /** Returns how many unmarked members of a removal have a resubmittable handler, or null if no shard has said. */
    public @Nullable Long countReplayable(RequestSummary members) {
        long count = 0;
        for (Activity.HandlerCounts handler : members.handlers()) {
            long honestCount = handler.requests() - handler.markedRequests();
            Set<String> names = resubmittableHandlers.get(handler.service());
            if (names == null && honestCount > 0 && !handler.service().isEmpty()) {
                return null;
            }
            count += names != null && names.contains(handler.handler()) ? honestCount : 0;
        }
        return count;
    }

    /** Adds the ids of {@code block} to {@code ids}, and counts those that are new there and in {@code otherIds}. */
    private static long countNewCommonIds(RowBlock block, BudgetedIdSet ids, BudgetedIdSet otherIds) {
        long count = 0;
        for (long id : block.requestIds()) {
            count += ids.add(id) && otherIds.contains(id) ? 1 : 0;
        }
        return count;
    }
}
