package dev.untaint.analysis.replay.request;

import dev.untaint.analysis.replay.message.EmitChange;
import dev.untaint.analysis.replay.message.EmitOrders;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.read.EarlierRepairs;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.trace.collection.ByteArena;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.Cause;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.Revocations;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which emits the corrected history loses or regains, and so which consequences it can keep. It changes like the
 * {@link RequestTable}.
 */
public final class EmitTable {
    /** With the entries of {@link MemberChanges}. */
    private static final int BYTES_PER_EMIT = 100;

    private static final EmitChange[] CHANGES = EmitChange.values();
    private static final Codec<List<EngineMessage.EmitChanged>> CALLS_CODEC =
            Codecs.createListCodec(Codecs.get(EngineMessage.EmitChanged.class));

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

    /** By emit id, where {@link #arena} has its {@link EmitChange}, and the last message of each call with a change. */
    private final Long2LongOpenHashMap addresses = new Long2LongOpenHashMap();

    private final ByteArena arena;
    private final ByteWriter buffer = new ByteWriter();

    EmitTable(ReplayContext context, RequestTable requests) {
        this.requests = requests;
        earlier = context.earlier;
        arena = new ByteArena(context.allocator);
        earlierRepairs = context.earlier.listNewestFirst().reversed().stream()
                .map(EarlierRepair::new)
                .toList();
    }

    public void applyUpdate(EngineMessage.EmitChanged update) {
        long address = addresses.get(update.emitId());
        List<EngineMessage.EmitChanged> calls = new ArrayList<>(1);
        if (address != ByteArena.NONE) {
            ByteReader reader = new ByteReader(arena.getBytes(address));
            reader.seek(1);
            calls.addAll(CALLS_CODEC.read(reader));
        }
        calls.removeIf(other -> other.path().equals(update.path()));
        if (!update.orders().isEmpty()) {
            calls.add(update);
        }
        buffer.clear();
        buffer.writeByte(
                computeChange(calls, earlier.isRemoved(update.emitId())).ordinal());
        CALLS_CODEC.write(buffer, calls);
        addresses.put(update.emitId(), arena.replace(address, buffer.getArray(), buffer.size()));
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
        long address = addresses.get(emitId);
        return address == ByteArena.NONE ? EmitChange.NONE : CHANGES[arena.getBytes(address)[0]];
    }

    private static EmitChange computeChange(List<EngineMessage.EmitChanged> calls, boolean wasRevoked) {
        // One call may make the emit that another loses, as in the pairing.
        Map<Long, EmitOrders> ordersByDelay = HashMap.newHashMap(1);
        for (EngineMessage.EmitChanged call : calls) {
            call.orders().forEach(orders -> ordersByDelay.merge(orders.delayMillis(), orders, EmitOrders::merge));
        }
        EmitChange strongest = EmitChange.NONE;
        for (EmitOrders orders : ordersByDelay.values()) {
            EmitChange change = orders.computeChange(wasRevoked);
            strongest = change.compareTo(strongest) > 0 ? change : strongest;
        }
        return strongest;
    }

    long getAllocatedBytes() {
        return (long) addresses.size() * BYTES_PER_EMIT + arena.getAllocatedBytes();
    }
}
