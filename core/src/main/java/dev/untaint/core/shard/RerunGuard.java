package dev.untaint.core.shard;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.resubmission.EffectRule;
import dev.untaint.core.resubmission.KeyWrites;
import dev.untaint.core.resubmission.ObservedFields;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps one call of a resubmitted request from overwriting later writes and from repeating effects. It belongs to the
 * holder of the key's lock. What it withholds is recorded in the same append as the step.
 */
final class RerunGuard {
    private final Rerun rerun;
    private final Call call;
    private final String service;
    private final ObservedFields observed = new ObservedFields();
    private final List<StreamRecord.Withheld> withheld = new ArrayList<>();
    private KeyWrites keyWrites;

    private RerunGuard(Rerun rerun, Call call, String service, KeyWrites keyWrites) {
        this.rerun = rerun;
        this.call = call;
        this.service = service;
        this.keyWrites = keyWrites;
    }

    /** Gives {@code call} its guard if it needs one. Returns false if its next step must wait for that. */
    static boolean prepareStep(Session session, ShardContext context, Call call) {
        Rerun rerun = call.request.rerun();
        if (rerun == null || call.queryHandler) {
            return true;
        }
        KeyWrites writes = session.policy.writeGuards.findWrites(call.key);
        if (writes != null && call.guard == null) {
            call.guard = new RerunGuard(rerun, call, context.info.service(), writes);
        } else if (writes != null && call.guard != null) {
            call.guard.keyWrites = writes;
        }
        return writes != null;
    }

    void onOp(Op op) {
        observed.addOp(op);
    }

    /** Returns false if the write is superseded, and throws {@link StepException} if it conflicts. */
    boolean allowsPut(String field) {
        WithheldKind kind = keyWrites.classifyPut(rerun, field, observed.contains(field));
        if (kind != null) {
            addWithheld(kind, field, Ids.NONE, new byte[0]);
        }
        if (kind == WithheldKind.CONFLICTING_WRITE) {
            throw new StepException(
                    Outcome.HANDLER_FAILED,
                    "field " + field + " was written after the undone request "
                            + Ids.formatRequestId(rerun.originalId()));
        }
        return kind == null;
    }

    boolean allowsEmit(Op.Emit emit) {
        WithheldKind kind = EffectRule.classify(rerun, service, emit.type(), emit.payload());
        if (kind != null) {
            addWithheld(kind, emit.type(), emit.effectId(), emit.payload());
        }
        return kind == null;
    }

    private void addWithheld(WithheldKind kind, String name, long effectId, byte[] payload) {
        withheld.add(new StreamRecord.Withheld(
                rerun.epoch(), rerun.originalId(), call.request.id(), call.key, kind, name, effectId, payload));
    }

    /** Returns the records for the step that has ended. A step that failed withheld nothing but a conflicting write. */
    List<StreamRecord.Withheld> takeRecords(boolean stepFailed) {
        List<StreamRecord.Withheld> records = withheld.stream()
                .filter(record -> !stepFailed || record.kind() == WithheldKind.CONFLICTING_WRITE)
                .toList();
        withheld.clear();
        return records;
    }
}
