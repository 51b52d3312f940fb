package dev.untaint.oracle;

import java.util.List;

/** A durable step of a command; {@code parentRequestId} is {@link RequestIds#NONE} unless it is a child request. */
public record Step(
        ShardId shard,
        long position,
        String key,
        long requestId,
        long parentRequestId,
        String principal,
        String traceId,
        List<Op> ops) {
    public static final String RECONCILER_PRINCIPAL = "untaint:reconciler";

    boolean isReconciler() {
        return parentRequestId == RequestIds.NONE && principal.equals(RECONCILER_PRINCIPAL);
    }
}
