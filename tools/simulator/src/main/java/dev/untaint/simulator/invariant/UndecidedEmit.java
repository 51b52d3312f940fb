package dev.untaint.simulator.invariant;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A deferred emit that was neither released nor put on a worklist. Only a repair of its request can cause that. */
record UndecidedEmit(String service, String key, long requestId, Op.Emit emit) {
    static List<UndecidedEmit> listEmits(RunRecord run) {
        Map<Long, UndecidedEmit> emitsById = new LinkedHashMap<>();
        run.forEachRecord(StreamRecord.EmitsDeferred.class, (durable, record) -> {
            for (StreamRecord.DeferredEmit deferred : record.emits()) {
                emitsById.put(
                        deferred.emit().effectId(),
                        new UndecidedEmit(
                                durable.shard().service(),
                                record.key(),
                                record.request().id(),
                                deferred.emit()));
            }
        });
        run.forEachOp(Op.Emit.class, (_, emit) -> emitsById.remove(emit.effectId()));
        run.forEachRecord(StreamRecord.Withheld.class, (_, withheld) -> emitsById.remove(withheld.effectId()));
        return List.copyOf(emitsById.values());
    }
}
