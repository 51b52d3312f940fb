package dev.untaint.core.resubmission;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.untaint.core.record.ResubmissionResult.SkipReason;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.repair.Selector;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The coordinator admits one member for each 64 bytes of the budget, also if the plan's entries overflow. */
class OverflowedPlanTest {
    private static final int MEMBER_COUNT = 200_000;

    @Test
    void skipsEveryMemberWithoutAnObjectForEach() {
        long[] ids = LongStream.rangeClosed(2, MEMBER_COUNT + 1).toArray();
        long[] causes = LongStream.generate(() -> 1).limit(MEMBER_COUNT).toArray();
        var closure = new Closure(
                1, 1, new Selector("forger", 0, 0, null, null), List.of(new MemberBatch(ids, causes)), 0, 0);
        List<PlanEntry> entries = List.of(new PlanEntry.Overflow());
        var requests = new UndoneRequests(1, List.of(closure), entries, 0);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        var plan = new ResubmissionPlan(requests, entries);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(64L * MEMBER_COUNT);
        assertThat(Stream.generate(plan::pollSkip).takeWhile(Objects::nonNull))
                .hasSize(MEMBER_COUNT)
                .allMatch(skip -> skip.reason() == SkipReason.TOO_LARGE);
    }
}
