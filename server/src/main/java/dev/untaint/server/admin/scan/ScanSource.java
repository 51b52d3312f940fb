package dev.untaint.server.admin.scan;

import dev.untaint.core.report.ReportPart;
import dev.untaint.core.report.scan.GroupClosure;
import dev.untaint.core.report.scan.MemoryBudgetException;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.core.report.scan.TraceResult;
import dev.untaint.core.trace.Tracer;
import dev.untaint.server.admin.routing.LocalReplicas;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The closure that a part of a report describes, with its tracer's result if that saves the part any work. */
record ScanSource(GroupClosure closure, @Nullable TraceResult traceResult) {
    private static final Set<ReportPart> PREVIEW_PARTS =
            Set.of(ReportPart.PREVIEW, ReportPart.CHANGES, ReportPart.EFFECTS, ReportPart.VIOLATIONS);

    /** A round that refreshes a plan is usually shorter than this. */
    private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private record Plan(GroupClosure closure, Tracer tracer) {}

    /** The result has a later state of a plan than {@code closure} if its tracer has gone on. */
    static ScanSource select(ReportPart part, GroupClosure closure, LocalReplicas local, ReportMemory memory) {
        long deadlineNanos = System.nanoTime() + ROUND_TIMEOUT.toNanos();
        try {
            for (Plan plan;
                    PREVIEW_PARTS.contains(part)
                            && System.nanoTime() - deadlineNanos < 0
                            && (plan = findPlan(closure, local)) != null; ) {
                TraceResult result = TraceResult.tryCopy(plan.tracer, plan.closure.closure(), memory);
                if (result != null) {
                    return new ScanSource(plan.closure, result);
                }
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
        } catch (MemoryBudgetException _) {
            // The scan of the history needs less memory.
        }
        return new ScanSource(closure, null);
    }

    private static @Nullable Plan findPlan(GroupClosure closure, LocalReplicas local) {
        long repairId = closure.closure().repairId();
        return local.readReplica(group -> Optional.ofNullable(group.findPlanTracer(repairId))
                        .map(tracer -> new Plan(GroupClosure.read(closure.group(), group, repairId), tracer)))
                // A tracer that has started again has found less than the caller has checked.
                .filter(plan ->
                        plan.closure.closure().epoch() == closure.closure().epoch()
                                && plan.closure.closure().endOffset()
                                        >= closure.closure().endOffset()
                                && plan.closure.countMembers() >= closure.countMembers())
                .orElse(null);
    }
}
