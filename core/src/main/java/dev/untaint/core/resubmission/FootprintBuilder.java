package dev.untaint.core.resubmission;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.WithheldKind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the {@link Footprint} of one request from its records, in offset order. */
final class FootprintBuilder {
    private final SurvivorHistory history;
    private final long requestId;
    private final LongArrayList childIds = new LongArrayList();
    private final Map<Long, Long> positionsByField = new LinkedHashMap<>();
    private final Set<Rerun.PriorEffect> effects = new LinkedHashSet<>();
    private final Map<String, ObservedFields> observedByCall = new HashMap<>();
    private @Nullable RequestInfo sender;
    private boolean hasConflict;

    FootprintBuilder(SurvivorHistory history, long requestId) {
        this.history = history;
        this.requestId = requestId;
        effects.addAll(history.getEffects(requestId));
    }

    /** Returns whether there is room for more. */
    boolean addRecord(StoredRecord stored) {
        if (stored.record() instanceof StreamRecord.Step step) {
            RequestInfo request = step.request();
            if (request.id() == requestId) {
                addStep(step, history.getService(stored.shardId()), stored.position());
            } else {
                sender = new RequestInfo(request.id(), request.parentId(), request.principal(), request.traceId());
            }
        }
        return countEntries() <= Footprint.MAX_ENTRIES;
    }

    private void addStep(StreamRecord.Step step, String service, long position) {
        Rerun rerun = step.request().rerun();
        if (rerun != null && step.input() != null) {
            // The request was itself resubmitted, and its records lack the effects that it did not repeat.
            effects.addAll(rerun.effects());
            rerun.positions().forEach(write -> positionsByField.merge(write.term(), write.position(), Math::min));
        }
        ObservedFields observed = observedByCall.computeIfAbsent(step.callPath(), _ -> new ObservedFields());
        for (Op op : step.ops()) {
            switch (op) {
                case Op.Write write -> addWrite(service, step, position, write, observed.contains(write.field()));
                case Op.Send send -> childIds.add(send.childId());
                case Op.Emit _ -> {}
                case Op.Get _, Op.GetAll _, Op.AtLeast _ -> observed.addOp(op);
            }
        }
    }

    private void addWrite(String service, StreamRecord.Step step, long position, Op.Write write, boolean observed) {
        long first = positionsByField.merge(Terms.ofField(service, step.key(), write.field()), position, Math::min);
        // Reading the key for every write also fills the cache, before a running request has to wait for it.
        KeyWrites later = history.getKeyWrites(service, step.key());
        hasConflict |= write instanceof Op.Put
                && later.classifyPut(new FieldWrites.Moment(first, step.timeMillis()), write.field(), observed)
                        == WithheldKind.CONFLICTING_WRITE;
    }

    private int countEntries() {
        return childIds.size() + positionsByField.size() + effects.size();
    }

    boolean isEmpty() {
        return sender == null && countEntries() == 0;
    }

    Footprint build() {
        if (countEntries() > Footprint.MAX_ENTRIES) {
            return new Footprint(requestId, null, new long[0], List.of(), List.of(), false, true);
        }
        List<Rerun.PriorPosition> writes = new ArrayList<>();
        positionsByField.forEach((fieldTerm, position) -> writes.add(new Rerun.PriorPosition(fieldTerm, position)));
        return new Footprint(
                requestId, sender, childIds.toLongArray(), writes, List.copyOf(effects), hasConflict, false);
    }
}
