package dev.untaint.server.admin;

import dev.untaint.core.record.Ids;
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
    /** The requests of service {@code to} whose cause is a request of service {@code from}. */
    record Flow(String from, String to, long requests) {}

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
        private final Map<String, Integer> serviceIndexes = new LinkedHashMap<>();
        private final LongArrayList ids = new LongArrayList();
        private final LongArrayList causes = new LongArrayList();
        private final IntArrayList services = new IntArrayList();

        void addMember(JsonNode row) {
            int nextIndex = serviceIndexes.size();
            ids.add(Json.getRequestId(row, "request_id"));
            causes.add(Json.getRequestId(row, "cause_request_id"));
            services.add((int) serviceIndexes.computeIfAbsent(Json.getText(row, "service"), _ -> nextIndex));
        }

        List<Flow> countFlows() {
            long[] sortedIds = ids.toLongArray();
            long[] sortedServices = services.intStream().asLongStream().toArray();
            LongArrays.radixSort(sortedIds, sortedServices);
            List<String> names = List.copyOf(serviceIndexes.keySet());
            Map<Flow, Long> counts = new HashMap<>();
            for (int member = 0; member < ids.size(); member++) {
                int cause = Arrays.binarySearch(sortedIds, causes.getLong(member));
                if (cause >= 0) {
                    counts.merge(
                            new Flow(names.get((int) sortedServices[cause]), names.get(services.getInt(member)), 0),
                            1L,
                            Long::sum);
                }
            }
            return counts.entrySet().stream()
                    .map(entry -> new Flow(entry.getKey().from, entry.getKey().to, entry.getValue()))
                    .sorted(Comparator.comparingLong(Flow::requests)
                            .reversed()
                            .thenComparing(Flow::from)
                            .thenComparing(Flow::to))
                    .toList();
        }
    }
}
