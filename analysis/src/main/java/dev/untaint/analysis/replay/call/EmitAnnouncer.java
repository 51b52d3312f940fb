package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.field.PlacedStep;
import dev.untaint.analysis.replay.message.EmitChange;
import dev.untaint.analysis.replay.message.EmitOrders;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Op;
import dev.untaint.model.replay.CallAddress;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.StepOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Tells all engines which emits a settled call loses or gains, since any group may have their consequences. */
final class EmitAnnouncer {
    /** An effect is paired only with an emit of its delay. */
    private record EmitKey(long emitId, long delayMillis) {}

    private final CallScope scope;
    private final DuplicateEmits originalEmits;

    EmitAnnouncer(CallScope scope) {
        this.scope = scope;
        originalEmits = new DuplicateEmits(scope.fields.records);
    }

    void announceChanges(CallData data) {
        if (data.revision == null
                && data.links.emitChanges.isEmpty()
                && !data.hasOp(data.original.steps, Op.Emit.class)) {
            return;
        }
        Map<Long, List<EmitOrders>> changes = new LinkedHashMap<>();
        data.links.emitChanges.forEach(earlier -> changes.put(earlier.emitId(), new ArrayList<>(1)));
        boolean isRemoved = scope.requests.isRemoved(data.call.requestId);
        if (data.revision != null || (!isRemoved && (data.active || data.wasRemoved))) {
            groupEmits(data, isRemoved).forEach((key, orders) -> {
                if (needsAnnouncement(data, key.emitId, orders)) {
                    changes.computeIfAbsent(key.emitId, _ -> new ArrayList<>(1)).add(orders);
                }
            });
        }
        if (changes.isEmpty()) {
            return;
        }
        Set<EngineMessage.EmitChanged> announced = new HashSet<>(data.links.emitChanges);
        List<EngineMessage.EmitChanged> updates = new ArrayList<>(changes.size());
        changes.forEach((emitId, orders) -> {
            var update = new EngineMessage.EmitChanged(data.call.requestId, data.call.path, emitId, orders);
            if (!announced.contains(update)) {
                scope.outbox.add(update);
                loadOtherEmitter(data, update);
                if (scope.context.earlier.isRemoved(emitId)) {
                    ReplacedEmits.announceEmit(scope, data.fields.name.service(), update);
                }
            }
            if (!orders.isEmpty()) {
                updates.add(update);
            }
        });
        data.links.emitChanges = updates;
    }

    /** A call that only a replay makes shares the emit id of an equal original, which must claim its own effect. */
    private void loadOtherEmitter(CallData data, EngineMessage.EmitChanged update) {
        if (update.orders().stream().anyMatch(orders -> orders.original().isEmpty())) {
            CallAddress emitter = originalEmits.findEmitter(data.call.requestId, update.emitId());
            if (emitter != null && !emitter.path().equals(data.call.path)) {
                scope.outbox.add(new EngineMessage.Load(emitter, 0));
            }
        }
    }

    private boolean needsAnnouncement(CallData data, long emitId, EmitOrders orders) {
        boolean wasRevoked = scope.context.earlier.isRemoved(emitId);
        if (orders.computeChange(wasRevoked) != EmitChange.NONE) {
            return true;
        } else if (orders.isRemoved()) {
            return false;
        } else if (LostCallees.isRestoredAfterLoss(scope.context, data)) {
            return true; // Only this shows its consequences that the emitter is not lost.
        } else if (orders.corrected().equals(orders.original())
                && (data.wasRemoved || orders.corrected().equals(orders.base()))) {
            // Its effect keeps its consequences even if another call loses an equal emit.
            return !orders.effectIds().isEmpty() && scope.requests.emits.isAnnounced(emitId);
        }
        // It may make up for an emit that another call of the request loses.
        return !orders.original().isEmpty()
                || !orders.base().isEmpty()
                || originalEmits.findEmitter(data.call.requestId, emitId) != null;
    }

    private Map<EmitKey, EmitOrders> groupEmits(CallData data, boolean isRemoved) {
        Map<EmitKey, EmitOrders> emits = new LinkedHashMap<>(0);
        Function<EmitKey, EmitOrders> getOrders = key ->
                emits.computeIfAbsent(key, _ -> EmitOrders.createEmpty(key.delayMillis, data.wasRemoved, isRemoved));
        List<ExecutedStep> baseSteps = data.getBaseSteps();
        for (int index = 0; index < data.original.steps.size(); index++) {
            StepOrder order = data.getRecordedSite(index).order();
            visitEmits(data, data.original.steps.get(index).ops(), (key, emit) -> {
                getOrders.apply(key).original().add(removeTies(order));
                // The rank of the effect among those of other calls is not known here.
                if (!originalEmits.hasSeveralEmitters(data.call.requestId, key.emitId)) {
                    getOrders.apply(key).effectIds().add(emit.effectId());
                }
            });
        }
        for (int index = 0; index < baseSteps.size(); index++) {
            addEmits(data, baseSteps.get(index).ops(), data.getBaseOrder(index), getOrders.andThen(EmitOrders::base));
        }
        for (PlacedStep step : data.placed) {
            addEmits(data, step.getOps(), step.site().order(), getOrders.andThen(EmitOrders::corrected));
        }
        return emits;
    }

    private static void addEmits(
            CallData data, List<Op> ops, StepOrder order, Function<EmitKey, List<StepOrder>> getOrders) {
        visitEmits(data, ops, (key, _) -> getOrders.apply(key).add(removeTies(order)));
    }

    private static StepOrder removeTies(StepOrder order) {
        return StepOrder.create(order.epoch(), order.timestamp());
    }

    private static void visitEmits(CallData data, List<Op> ops, BiConsumer<EmitKey, Op.Emit> visitor) {
        for (Op op : ops) {
            if (op instanceof Op.Emit emit) {
                long id = Cause.deriveEmitId(
                        data.call.requestId, data.fields.name.service(), data.fields.name.key(), emit);
                visitor.accept(new EmitKey(id, emit.delayMillis()), emit);
            }
        }
    }
}
