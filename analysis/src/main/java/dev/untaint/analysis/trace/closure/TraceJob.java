package dev.untaint.analysis.trace.closure;

import dev.untaint.model.record.Cause;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.ContainmentScope;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.selector.Selector;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a tracer computes.
 *
 * @param earlierClosures the committed repairs, in epoch order
 * @param coveredFromMillis this group's records from before this time may have expired; 0 if none has
 * @param retainedFromMillis the time from which all groups were told to keep their records
 * @param frozen the closure is final and arrives as input, so the tracer computes its compensations and effects only
 * @param scope present for a run of containments; it then decides which requests are marked
 * @param evaluatesOperations the caller has shards evaluate symbolic values; else each observation of one differs
 * @param pins the fields whose writes the tracer ignores
 */
public record TraceJob(
        Selector selector,
        int epoch,
        List<Closure> earlierClosures,
        long coveredFromMillis,
        long retainedFromMillis,
        long maxMembers,
        boolean frozen,
        @Nullable ContainmentScope scope,
        boolean evaluatesOperations,
        List<Pin> pins,
        List<Cause.DeclaredType> declaredTypes) {
    /** Creates a job without pins. */
    public TraceJob(
            Selector selector,
            int epoch,
            List<Closure> earlierClosures,
            long coveredFromMillis,
            long retainedFromMillis,
            long maxMembers,
            boolean frozen,
            @Nullable ContainmentScope scope,
            boolean evaluatesOperations) {
        this(
                selector,
                epoch,
                earlierClosures,
                coveredFromMillis,
                retainedFromMillis,
                maxMembers,
                frozen,
                scope,
                evaluatesOperations,
                List.of(),
                List.of());
    }

    /** Creates a job for groups that all have the same {@code coveredFromMillis}, without evaluations. */
    public TraceJob(
            Selector selector,
            int epoch,
            List<Closure> earlierClosures,
            long coveredFromMillis,
            long maxMembers,
            boolean frozen) {
        this(selector, epoch, earlierClosures, coveredFromMillis, coveredFromMillis, maxMembers, frozen, null, false);
    }

    public TraceJob withPins(List<Pin> others) {
        return new TraceJob(
                selector,
                epoch,
                earlierClosures,
                coveredFromMillis,
                retainedFromMillis,
                maxMembers,
                frozen,
                scope,
                evaluatesOperations,
                others,
                declaredTypes);
    }

    /** Returns whether the command with {@code cause} joins with its emitter. A containment follows every cause. */
    public boolean followsCause(Cause cause) {
        return scope != null || cause.resolveKind(declaredTypes) != Cause.Kind.RECONCILED;
    }

    public boolean marks(RequestInfo request) {
        return scope != null ? scope.marks(request) : selector.matches(request);
    }

    /** Returns the principals of which a marked request has one, or an empty list if it may have any. */
    public List<String> listPrincipals() {
        return scope != null
                ? scope.listPrincipals()
                : Stream.ofNullable(selector.principal()).toList();
    }
}
