package dev.untaint.analysis.replay.request;

import dev.untaint.analysis.replay.message.EmitChange;
import dev.untaint.analysis.replay.message.EmitOrders;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.read.EarlierRepairs;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.model.record.Cause;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.Revocations;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which emits the corrected history loses or regains, and so which consequences it can keep. It changes like the
 * {@link RequestTable}.
 */
public final class EmitTable {
    private static final int BYTES_PER_EMIT = 400;

    private record EarlierRepair(EarlierRepairs.Members members) implements Revocations.Decisions {
        @Override
        public int epoch() {
            return members.closure.epoch();
        }

        @Override
        public long findCause(long id) {
            return members.findCause(id);
        }
    }

    private final RequestTable requests;
    private final EarlierRepairs earlier;
    private final List<EarlierRepair> earlierRepairs;

    /** By emit id, the last message of each call that has a change. */
    private final Long2ObjectOpenHashMap<List<EngineMessage.EmitChanged>> changes = new Long2ObjectOpenHashMap<>();

    EmitTable(ReplayContext context, RequestTable requests) {
        this.requests = requests;
        earlier = context.earlier;
        earlierRepairs = context.earlier.listNewestFirst().reversed().stream()
                .map(EarlierRepair::new)
                .toList();
    }

    public void applyUpdate(EngineMessage.EmitChanged update) {
        List<EngineMessage.EmitChanged> calls = new ArrayList<>(changes.getOrDefault(update.emitId(), List.of()));
        calls.removeIf(other -> other.path().equals(update.path()));
        if (!update.orders().isEmpty()) {
            calls.add(update);
        }
        changes.compute(update.emitId(), (_, _) -> calls.isEmpty() ? null : List.copyOf(calls));
    }

    /** Returns whether a consequence of {@code cause} must stop. */
    public boolean isRevoked(Cause cause) {
        boolean isPermanent = cause.kind() == Cause.Kind.COMPENSABLE;
        long emitterId = cause.requestId();
        EmitChange change = getChange(cause.emitId());
        return change == EmitChange.LOST
                || requests.findRemoval(emitterId) != null
                || ((isPermanent || requests.isRemoved(emitterId)) && isRevokedEarlier(cause, emitterId))
                || ((isPermanent || change != EmitChange.REGAINED) && isRevokedEarlier(cause, cause.emitId()));
    }

    private boolean isRevokedEarlier(Cause cause, long id) {
        return Revocations.isRevoked(cause, id, earlierRepairs);
    }

    /** Returns the entry that this repair's closure has for {@code emitId}, or {@link Closure#NO_CAUSE}. */
    long findClosureCause(long emitId) {
        return switch (getChange(emitId)) {
            case LOST -> MemberBatch.UNSENT;
            case REGAINED -> MemberBatch.RESTORED;
            case NONE, STILL_MISSING -> Closure.NO_CAUSE;
        };
    }

    private EmitChange getChange(long emitId) {
        List<EngineMessage.EmitChanged> calls = changes.getOrDefault(emitId, List.of());
        if (calls.isEmpty()) {
            return EmitChange.NONE;
        }
        // One call may make the emit that another loses, as in the pairing.
        Map<Long, EmitOrders> ordersByDelay = new HashMap<>();
        calls.forEach(call ->
                call.orders().forEach(orders -> ordersByDelay.merge(orders.delayMillis(), orders, EmitOrders::merge)));
        boolean wasRevoked = earlier.isRemoved(emitId);
        return ordersByDelay.values().stream()
                .map(orders -> orders.computeChange(wasRevoked))
                .max(Comparator.naturalOrder())
                .orElse(EmitChange.NONE);
    }

    long getAllocatedBytes() {
        return (long) changes.size() * BYTES_PER_EMIT;
    }
}
