package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.field.PlacedStep;
import dev.untaint.analysis.replay.message.EmitChange;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Op;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.StepOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/** Tells all engines which emits a settled call loses or regains, since any group may have their consequences. */
final class EmitAnnouncer {
    /** An effect is paired only with an emit of its delay. */
    private record EmitKey(long emitId, long delayMillis) {}

    /** The orders of the equal emits of one call. */
    private record Orders(List<StepOrder> original, List<StepOrder> base, List<StepOrder> corrected) {
        Orders() {
            this(new ArrayList<>(1), new ArrayList<>(1), new ArrayList<>(1));
        }

        /** Counts those that do not follow the original's last. */
        long countTimely(List<StepOrder> orders) {
            return orders.stream()
                    .filter(order -> original.isEmpty() || !isLater(order, original.getLast()))
                    .count();
        }

        private static boolean isLater(StepOrder order, StepOrder other) {
            return Timestamps.compare(order.epoch(), order.timestamp(), other.epoch(), other.timestamp()) > 0;
        }
    }

    private final CallScope scope;

    EmitAnnouncer(CallScope scope) {
        this.scope = scope;
    }

    void announceChanges(CallData data) {
        Map<Long, EmitChange> changes = new LinkedHashMap<>();
        data.links.emitChanges.forEach(earlier -> changes.put(earlier.emitId(), EmitChange.NONE));
        boolean isRemoved = scope.requests.isRemoved(data.call.requestId);
        if (data.revision != null || (!isRemoved && (data.active || data.wasRemoved))) {
            groupEmits(data)
                    .forEach((key, orders) -> changes.merge(
                            key.emitId,
                            compareEmits(data, key.emitId, orders, isRemoved),
                            BinaryOperator.maxBy(Comparator.naturalOrder())));
        }
        if (changes.isEmpty()) {
            return;
        }
        Map<Long, EmitChange> announced = new HashMap<>();
        data.links.emitChanges.forEach(earlier -> announced.put(earlier.emitId(), earlier.change()));
        List<EngineMessage.EmitChanged> updates = new ArrayList<>(changes.size());
        changes.forEach((emitId, change) -> {
            var update = new EngineMessage.EmitChanged(data.call.requestId, data.call.path, emitId, change);
            if (change != announced.getOrDefault(emitId, EmitChange.NONE)) {
                scope.outbox.add(update);
            }
            if (change != EmitChange.NONE) {
                updates.add(update);
            }
        });
        data.links.emitChanges = updates;
    }

    private EmitChange compareEmits(CallData data, long emitId, Orders orders, boolean isRemoved) {
        if (isRemoved) {
            // The removal of the request covers its original's emits. A later restoration starts from those alone.
            return orders.base.size() > orders.original.size() ? EmitChange.LOST : EmitChange.NONE;
        }
        long timelyCount = orders.countTimely(orders.corrected);
        boolean isMissing = timelyCount < orders.original.size();
        if (orders.corrected.size() < orders.base.size()
                || timelyCount < orders.countTimely(orders.base)
                || (isMissing && data.wasRemoved)) {
            return EmitChange.LOST;
        } else if (!scope.context.earlier.isRemoved(emitId)) {
            return EmitChange.NONE;
        }
        return isMissing
                ? EmitChange.STILL_MISSING
                : timelyCount > orders.countTimely(orders.base) ? EmitChange.REGAINED : EmitChange.NONE;
    }

    private static Map<EmitKey, Orders> groupEmits(CallData data) {
        Map<EmitKey, Orders> emits = new LinkedHashMap<>(0);
        List<ExecutedStep> baseSteps = data.getBaseSteps();
        for (int index = 0; index < data.original.steps.size(); index++) {
            StepOrder order = data.getRecordedSite(index).order();
            addEmits(data, data.original.steps.get(index).ops(), order, emits, Orders::original);
        }
        for (int index = 0; index < baseSteps.size(); index++) {
            addEmits(data, baseSteps.get(index).ops(), data.getBaseOrder(index), emits, Orders::base);
        }
        for (PlacedStep step : data.placed) {
            addEmits(data, step.getOps(), step.site().order(), emits, Orders::corrected);
        }
        return emits;
    }

    private static void addEmits(
            CallData data,
            List<Op> ops,
            StepOrder order,
            Map<EmitKey, Orders> emits,
            Function<Orders, List<StepOrder>> getOrders) {
        for (Op op : ops) {
            if (op instanceof Op.Emit emit) {
                long id = Cause.deriveEmitId(
                        data.call.requestId, data.fields.name.service(), data.fields.name.key(), emit);
                getOrders
                        .apply(emits.computeIfAbsent(new EmitKey(id, emit.delayMillis()), _ -> new Orders()))
                        .add(order);
            }
        }
    }
}
