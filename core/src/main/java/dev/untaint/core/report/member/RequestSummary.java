package dev.untaint.core.report.member;

import dev.untaint.core.record.Ids;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.report.block.ActivityCell;
import dev.untaint.core.report.block.ReportBlock;
import dev.untaint.core.report.block.ReportRow;
import dev.untaint.core.report.scan.ReportMemory;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** How the members of a closure spread over handlers, services and time. */
public record RequestSummary(
        long total, long marked, List<Activity.HandlerCounts> handlers, Activity.Timeline timeline, List<Flow> flows) {
    /** The requests of a handler of service {@code to} whose cause is a request of one of service {@code from}. */
    record Flow(String from, String fromHandler, String to, String toHandler, long requests) {}

    private record RootHandler(String service, String name) {}

    public static RequestSummary build(
            ReportBlock.Source blocks, ReportMemory memory, ReportRow.Encoder encoder, Consumer<byte[]> sink)
            throws Exception {
        Activity activity = new Activity();
        List<Flow> flows;
        try (ReportMemory.Allocation allocation = memory.createAllocation()) {
            MemberCounter counter = new MemberCounter(activity, allocation);
            MemberList.forEachLine(blocks, memory, counter, encoder, sink);
            flows = counter.countFlows();
        }
        long marked = activity.getCells().stream()
                .mapToLong(ActivityCell::markedRequests)
                .sum();
        return new RequestSummary(
                activity.getCells().stream().mapToLong(ActivityCell::requests).sum(),
                marked,
                activity.countByHandler(),
                activity.createTimeline(),
                flows);
    }

    /** A member may be listed before its cause, so the flows are counted at the end. */
    private static final class MemberCounter implements MemberList.Observer {
        /** The three lists with their spare capacity, and the copy while one of them grows. */
        private static final int BYTES_PER_MEMBER = 44;

        private final Activity activity;
        private final ReportMemory.Allocation allocation;
        private final Map<RootHandler, Integer> handlerIndexes = new LinkedHashMap<>();
        private final LongArrayList ids = new LongArrayList();
        private final LongArrayList causes = new LongArrayList();
        private final LongArrayList handlers = new LongArrayList();

        MemberCounter(Activity activity, ReportMemory.Allocation allocation) {
            this.activity = activity;
            this.allocation = allocation;
        }

        @Override
        public void addMember(long requestId, long cause, String service, String handler) {
            allocation.growTo((long) ids.size() * BYTES_PER_MEMBER);
            int nextIndex = handlerIndexes.size();
            ids.add(requestId);
            causes.add(cause);
            handlers.add((int) handlerIndexes.computeIfAbsent(new RootHandler(service, handler), _ -> nextIndex));
            long markedCount = cause == MemberBatch.MARKED ? 1 : 0;
            activity.add(new ActivityCell(service, handler, Ids.getTimeMillis(requestId), 1, markedCount, 0));
        }

        @Override
        public void addWrites(ActivityCell writes) {
            activity.add(writes);
        }

        List<Flow> countFlows() {
            // The lists have grown alike, so their arrays have equal lengths, which the sort requires.
            LongArrays.radixSort(new long[][] {ids.elements(), causes.elements(), handlers.elements()}, 0, ids.size());
            List<RootHandler> names = List.copyOf(handlerIndexes.keySet());
            Long2LongOpenHashMap countsByPair = new Long2LongOpenHashMap();
            for (int member = 0; member < ids.size(); member++) {
                int cause = Arrays.binarySearch(ids.elements(), 0, ids.size(), causes.getLong(member));
                if (cause >= 0) {
                    countsByPair.addTo(handlers.getLong(cause) * names.size() + handlers.getLong(member), 1);
                }
            }
            return countsByPair.long2LongEntrySet().stream()
                    .map(entry -> {
                        RootHandler from = names.get((int) (entry.getLongKey() / names.size()));
                        RootHandler to = names.get((int) (entry.getLongKey() % names.size()));
                        return new Flow(from.service, from.name, to.service, to.name, entry.getLongValue());
                    })
                    .sorted(Comparator.comparingLong(Flow::requests)
                            .reversed()
                            .thenComparing(Flow::from)
                            .thenComparing(Flow::to)
                            .thenComparing(Flow::fromHandler)
                            .thenComparing(Flow::toHandler))
                    .toList();
        }
    }
}
