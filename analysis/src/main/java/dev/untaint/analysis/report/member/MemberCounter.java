package dev.untaint.analysis.report.member;

import dev.untaint.analysis.report.block.ActivityCell;
import dev.untaint.analysis.report.scan.BudgetedIdSet;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.MemberBatch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Counts members as their blocks arrive. A member may precede its cause, so the flows are counted at the end. */
final class MemberCounter implements MemberList.Observer, AutoCloseable {
    /** A cause in a list with its spare capacity, and in the copy while the list grows. */
    private static final int BYTES_PER_MEMBER = 20;

    private record HandlerMembers(String service, String handler, BudgetedIdSet ids, LongArrayList causes) {}

    private final ReportMemory memory;
    private final ReportMemory.Allocation allocation;
    private final Activity activity = new Activity();
    private final Map<List<String>, HandlerMembers> membersByHandler = new HashMap<>();
    /** Their ids have no time, so the timeline has them at its end. */
    private final Activity derivedActivity = new Activity();

    private long count;

    MemberCounter(ReportMemory memory) {
        this.memory = memory;
        allocation = memory.createAllocation();
    }

    @Override
    public void addMembers(String service, String handler, long[] ids, long[] causes) {
        count += ids.length;
        allocation.growTo(count * BYTES_PER_MEMBER);
        HandlerMembers members = membersByHandler.computeIfAbsent(
                List.of(service, handler),
                _ -> new HandlerMembers(service, handler, new BudgetedIdSet(memory), new LongArrayList()));
        members.causes.addElements(members.causes.size(), causes);
        for (int start = 0, end = 0; start < ids.length; start = end) {
            long timeMillis = getTimeMillis(ids[start]);
            long markedCount = 0;
            for (; end < ids.length && activity.isSameBucket(timeMillis, getTimeMillis(ids[end])); end++) {
                members.ids.add(ids[end]);
                markedCount += causes[end] == MemberBatch.MARKED ? 1 : 0;
            }
            (Ids.isDerived(ids[start]) ? derivedActivity : activity)
                    .add(new ActivityCell(service, handler, timeMillis, end - start, markedCount, 0));
        }
    }

    private static long getTimeMillis(long id) {
        return Ids.isDerived(id) ? 0 : Ids.getTimeMillis(id);
    }

    @Override
    public void addWrites(ActivityCell writes) {
        activity.add(writes);
    }

    RequestSummary createSummary() {
        long endMillis = activity.getCells().stream()
                .mapToLong(ActivityCell::timeMillis)
                .max()
                .orElse(Ids.START_MILLIS);
        derivedActivity
                .getCells()
                .forEach(cell -> activity.add(new ActivityCell(
                        cell.service(), cell.handler(), endMillis, cell.requests(), cell.markedRequests(), 0)));
        return new RequestSummary(
                count,
                activity.getCells().stream()
                        .mapToLong(ActivityCell::markedRequests)
                        .sum(),
                activity.countByHandler(),
                activity.createTimeline(),
                membersByHandler.values().stream()
                        .flatMap(this::countFlowsTo)
                        .sorted(RequestSummary.Flow.ORDER)
                        .toList());
    }

    @Override
    public void close() {
        allocation.close();
        membersByHandler.values().forEach(members -> members.ids.close());
    }

    /** Most causes of one handler's requests have the same few handlers, which move to the front. */
    private Stream<RequestSummary.Flow> countFlowsTo(HandlerMembers target) {
        List<HandlerMembers> sources = new ArrayList<>(membersByHandler.values());
        long[] counts = new long[sources.size()];
        for (int member = 0; member < target.causes.size(); member++) {
            long cause = target.causes.getLong(member);
            for (int index = 0; index < counts.length && cause != MemberBatch.MARKED; index++) {
                if (sources.get(index).ids.contains(cause)) {
                    if (++counts[index] > counts[index / 2]) {
                        Collections.swap(sources, index, index / 2);
                        LongArrays.swap(counts, index, index / 2);
                    }
                    break;
                }
            }
        }
        return IntStream.range(0, counts.length)
                .filter(index -> counts[index] > 0)
                .mapToObj(index -> new RequestSummary.Flow(
                        sources.get(index).service,
                        sources.get(index).handler,
                        target.service,
                        target.handler,
                        counts[index]));
    }
}
