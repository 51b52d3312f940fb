package dev.untaint.server.admin;

import dev.untaint.core.record.Ids;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RowFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** The members of a closure, and how they spread over handlers, services and time. */
record RequestsSection(RowFile rows, Summary summary) {
    /** The requests of a handler of service {@code to} whose cause is a request of one of service {@code from}. */
    record Flow(String from, String fromHandler, String to, String toHandler, long requests) {
        Flow withRequests(long count) {
            return new Flow(from, fromHandler, to, toHandler, count);
        }
    }

    private record RootHandler(String service, String name) {}

    record Summary(
            long total,
            long marked,
            List<Activity.HandlerCounts> handlers,
            Activity.Timeline timeline,
            List<Flow> flows) {}

    static RequestsSection build(GroupCalls groups, long repairId, RowFile rows) throws Exception {
        Activity activity = new Activity();
        FlowCounter flows = new FlowCounter();
        new MemberList(groups, repairId, "members", activity::add).forEachRow(row -> {
            rows.append(row);
            flows.addMember(row);
            long timeMillis = Ids.getTimeMillis(Json.getRequestId(row, "request_id"));
            activity.add(new Activity.Cell(
                    Json.getText(row, "service"),
                    Json.getText(row, "handler"),
                    timeMillis,
                    1,
                    row.path("marked").asBoolean() ? 1 : 0,
                    0));
        });
        rows.finish();
        long marked = activity.getCells().stream()
                .mapToLong(Activity.Cell::markedRequests)
                .sum();
        return new RequestsSection(
                rows,
                new Summary(
                        rows.getRowCount(),
                        marked,
                        activity.countByHandler(),
                        activity.createTimeline(),
                        flows.countFlows()));
    }

    /** A member may be listed before its cause, so the flows are counted at the end. */
    private static final class FlowCounter {
        private final Map<RootHandler, Integer> handlerIndexes = new LinkedHashMap<>();
        private final LongArrayList ids = new LongArrayList();
        private final LongArrayList causes = new LongArrayList();
        private final IntArrayList handlers = new IntArrayList();

        void addMember(JsonNode row) {
            int nextIndex = handlerIndexes.size();
            ids.add(Json.getRequestId(row, "request_id"));
            causes.add(Json.getRequestId(row, "cause_request_id"));
            var handler = new RootHandler(Json.getText(row, "service"), Json.getText(row, "handler"));
            handlers.add((int) handlerIndexes.computeIfAbsent(handler, _ -> nextIndex));
        }

        List<Flow> countFlows() {
            long[] sortedIds = ids.toLongArray();
            long[] sortedHandlers = handlers.intStream().asLongStream().toArray();
            LongArrays.radixSort(sortedIds, sortedHandlers);
            List<RootHandler> names = List.copyOf(handlerIndexes.keySet());
            Map<Flow, Long> counts = new HashMap<>();
            for (int member = 0; member < ids.size(); member++) {
                int cause = Arrays.binarySearch(sortedIds, causes.getLong(member));
                if (cause >= 0) {
                    RootHandler from = names.get((int) sortedHandlers[cause]);
                    RootHandler to = names.get(handlers.getInt(member));
                    counts.merge(new Flow(from.service, from.name, to.service, to.name, 0), 1L, Long::sum);
                }
            }
            return counts.entrySet().stream()
                    .map(entry -> entry.getKey().withRequests(entry.getValue()))
                    .sorted(Comparator.comparingLong(Flow::requests)
                            .reversed()
                            .thenComparing(Flow::from)
                            .thenComparing(Flow::to))
                    .toList();
        }
    }
}
