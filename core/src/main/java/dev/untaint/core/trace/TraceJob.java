package dev.untaint.core.trace;

import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.Selector;
import java.util.List;

/**
 * What a tracer computes.
 *
 * @param earlierClosures the committed repairs, in epoch order
 * @param coveredFromMillis requests with an older id may have expired steps, so they cannot be members; 0 if none has
 * @param frozen the closure is final and arrives as input, so the tracer computes its compensations and effects only
 */
public record TraceJob(
        Selector selector,
        int epoch,
        List<Closure> earlierClosures,
        long coveredFromMillis,
        long maxMembers,
        boolean frozen) {}
