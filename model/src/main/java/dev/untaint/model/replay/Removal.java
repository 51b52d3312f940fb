package dev.untaint.model.replay;

import dev.untaint.model.repair.MemberBatch;
import org.jspecify.annotations.Nullable;

/**
 * Why a repair removes a request.
 *
 * @param cause as in its {@link dev.untaint.model.repair.MemberBatch}
 * @param stopReason null if the request is marked or retained, or is a child request that is not sent
 * @param pass the pass that stopped the request, from 1; else 0
 */
public record Removal(long cause, @Nullable StopReason stopReason, int pass) {
    public static final Removal MARKED = new Removal(MemberBatch.MARKED, null, 0);
}
