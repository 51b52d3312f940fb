package dev.untaint.analysis.replay.request;

import dev.untaint.analysis.replay.message.EmitChange;
import dev.untaint.analysis.replay.message.EmitOrders;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.read.EarlierRepairs;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.analysis.trace.collection.ByteArena;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.Cause;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.Revocations;
import dev.untaint.model.replay.StepOrder;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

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

        @Override
        public List<Cause.DeclaredType> declaredTypes() {
            return members.closure.declaredTypes();
        }
    }

    private final RequestTable requests;
    private final EarlierRepairs earlier;
    private final List<EarlierRepair> earlierRepairs;

    /** By emit id, where {@link #arena} has its {@link EmitChange}, and the last message of each call with a change. */
    private final Long2LongOpenHashMap addresses = new Long2LongOpenHashMap();

    /**
     * The original effects that are paired although their emit id is revoked, by {@link Cause#deriveKeptId}, with the
     * order of each one's emit.
     */
    private final Map<Long, StepOrder> partnerOrders = new HashMap<>();

    private final TraceJob job;
    private final ByteArena arena;
    private final ByteWriter buffer = new ByteWriter();

    EmitTable(ReplayContext context, RequestTable requests) {
        this.requests = requests;
        earlier = context.earlier;
        job = context.job.trace();
        arena = new ByteArena(context.allocator);
        earlierRepairs = context.earlier.listNewestFirst().reversed().stream()
                .map(EarlierRepair::new)
                .toList();
    }

    /** Passes each id to {@code onChanged} whose {@link #findClosureCause} may have changed. */
    public void applyUpdate(EngineMessage.EmitChanged update, LongConsumer onChanged) {
        long address = addresses.get(update.emitId());
        List<EngineMessage.EmitChanged> calls = new ArrayList<>(1);
        if (address != ByteArena.NONE) {
            ByteReader reader = new ByteReader(arena.getBytes(address));
            reader.seek(1);
            calls.addAll(CALLS_CODEC.read(reader));
        }
        findPartners(mergeCalls(calls)).keySet().forEach(keptId -> {
            if (partnerOrders.remove(keptId) != null) {
                onChanged.accept(keptId);
            }
        });
        calls.removeIf(other -> other.path().equals(update.path()));
        if (!update.orders().isEmpty()) {
            calls.add(update);
        }
        Collection<EmitOrders> merged = mergeCalls(calls);
        boolean wasRevoked = earlier.isRemoved(update.emitId());
        EmitChange change = merged.stream()
                .map(orders -> orders.computeChange(wasRevoked))
                .max(Comparator.naturalOrder())
                .orElse(EmitChange.NONE);
        if (change == EmitChange.LOST || change == EmitChange.STILL_MISSING) {
            findPartners(merged).forEach((keptId, order) -> {
                partnerOrders.put(keptId, order);
                onChanged.accept(keptId);
            });
        }
        buffer.clear();
        buffer.writeByte(change.ordinal());
        CALLS_CODEC.write(buffer, calls);
        addresses.put(update.emitId(), arena.replace(address, buffer.getArray(), buffer.size()));
        onChanged.accept(update.emitId());
    }

    /** Returns whether the command with {@code cause}, whose first step has {@code order}, must stop. */
    public boolean isRevoked(Cause cause, StepOrder order) {
        Revocations.State emitterState = Revocations.getEmitterState(cause, earlierRepairs);
        Revocations.State emitState = Revocations.getEmitState(cause, earlierRepairs);
        if (!job.followsCause(cause)
                || emitterState == Revocations.State.COMPENSATED
                || emitState == Revocations.State.COMPENSATED) {
            return emitterState != Revocations.State.VALID || emitState != Revocations.State.VALID;
        } else if (requests.findRemoval(cause.requestId()) != null
                || (emitterState == Revocations.State.REVOKED && requests.isRemoved(cause.requestId()))) {
            return true;
        }
        // An emit that follows the consequence may depend on it, and the pass would then never settle.
        StepOrder partnerOrder = partnerOrders.get(Cause.deriveKeptId(cause.effectId()));
        EmitChange change = getChange(cause.emitId());
        return (partnerOrder == null || !partnerOrder.isBefore(order))
                && (change == EmitChange.LOST
                        || (emitState == Revocations.State.REVOKED && change != EmitChange.REGAINED));
    }

    /** Returns the entry that this repair's closure has for {@code emitId}, or {@link Closure#NO_CAUSE}. */
    long findClosureCause(long emitId) {
        if (partnerOrders.containsKey(emitId)) {
            return MemberBatch.RESTORED;
        }
        return switch (getChange(emitId)) {
            case LOST -> MemberBatch.UNSENT;
            case REGAINED -> MemberBatch.RESTORED;
            case NONE, STILL_MISSING -> Closure.NO_CAUSE;
        };
    }

    /** Returns whether any pass of this run has had a message about {@code emitId}. */
    public boolean isAnnounced(long emitId) {
        return addresses.containsKey(emitId);
    }

    private EmitChange getChange(long emitId) {
        long address = addresses.get(emitId);
        return address == ByteArena.NONE ? EmitChange.NONE : CHANGES[arena.getBytes(address)[0]];
    }

    /** Returns an element for each delay. One call may make the emit that another loses, as in the pairing. */
    private static Collection<EmitOrders> mergeCalls(List<EngineMessage.EmitChanged> calls) {
        Map<Long, EmitOrders> ordersByDelay = HashMap.newHashMap(1);
        for (EngineMessage.EmitChanged call : calls) {
            call.orders().forEach(orders -> ordersByDelay.merge(orders.delayMillis(), orders, EmitOrders::merge));
        }
        return ordersByDelay.values();
    }

    /** Repeats the pairing's first round, in which the oldest effects get the emits. See {@link #partnerOrders}. */
    private static Map<Long, StepOrder> findPartners(Collection<EmitOrders> merged) {
        Map<Long, StepOrder> partners = new HashMap<>();
        Set<Long> unpairedIds = new HashSet<>();
        for (EmitOrders orders : merged) {
            for (int index = 0; index < orders.effectIds().size(); index++) {
                long keptId = Cause.deriveKeptId(orders.effectIds().get(index));
                if (index < orders.corrected().size() && !orders.isRemoved()) {
                    partners.put(keptId, orders.corrected().get(index));
                } else {
                    unpairedIds.add(keptId);
                }
            }
        }
        // An effect that a release has replaced occurs a second time, without an emit.
        partners.keySet().removeAll(unpairedIds);
        return partners;
    }

    long getAllocatedBytes() {
        return ((long) addresses.size() + partnerOrders.size()) * BYTES_PER_EMIT + arena.getAllocatedBytes();
    }
}
