package dev.untaint.core.shard.call;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.resubmission.EffectRule;
import dev.untaint.core.resubmission.EmitSites;
import dev.untaint.core.resubmission.KeyWrites;
import dev.untaint.core.resubmission.ServiceTraits;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.step.StepException;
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
    private final ServiceTraits traits;
    private final EmitSites emitSites;
    private final List<StreamRecord.Withheld> withheld = new ArrayList<>();
    private KeyWrites keyWrites;
    private boolean hasNewSend;

    private RerunGuard(Rerun rerun, Call call, ShardContext context, KeyWrites keyWrites) {
        this.rerun = rerun;
        this.call = call;
        service = context.info.service();
        traits = context.code.getTraits();
        emitSites = new EmitSites(service, call.key, call.handler, call.path);
        this.keyWrites = keyWrites;
        for (Op output : call.attempt == null ? List.<Op>of() : call.attempt.repeatedOutputs) {
            if (output instanceof Op.Emit emit) {
                emitSites.createNextSite(emit.type());
            } else if (output instanceof Op.Send send) {
                onSend(send.service(), send.key(), send.handler());
            }
        }
    }

    /** Gives {@code call} its guard if it needs one. Returns false if its next step must wait for that. */
    static boolean prepareStep(CallComponents parts, Call call) {
        Rerun rerun = call.request.rerun();
        if (rerun == null || call.queryHandler) {
            return true;
        }
        KeyWrites writes = parts.policy.writeGuards.findWrites(call.key);
        if (writes != null && call.guard == null) {
            call.guard = new RerunGuard(rerun, call, parts.context, writes);
        } else if (writes != null && call.guard != null) {
            call.guard.keyWrites = writes;
        }
        return writes != null;
    }

    /** Throws {@link StepException} if {@code write} conflicts with one that follows the original. */
    void checkWrite(Op.Write write) {
        if (keyWrites.hasConflict(rerun, write, traits)) {
            addWithheld(WithheldKind.CONFLICTING_WRITE, write.field(), Ids.NONE, new byte[0]);
            throw new StepException(
                    Outcome.HANDLER_FAILED,
                    "field " + write.field() + " was written after the undone request "
                            + Ids.formatRequestId(rerun.originalId()));
        }
    }

    void onSend(String childService, String key, String handler) {
        hasNewSend |= !rerun.emitSites().contains(emitSites.createNextSendSite(childService, key, handler));
    }

    /**
     * Returns the request for the step's record, which its children inherit. A child that the original did not send
     * would otherwise take the sites of a sibling on the same key.
     */
    RequestInfo getRecordedRequest() {
        RequestInfo request = call.request;
        return hasNewSend
                ? new RequestInfo(
                        request.id(),
                        request.parentId(),
                        request.principal(),
                        request.traceId(),
                        rerun.withoutEmitSites())
                : request;
    }

    boolean allowsEmit(Op.Emit emit) {
        WithheldKind kind =
                EffectRule.classify(rerun, service, emitSites.createNextSite(emit.type()), emit.type(), emit.payload());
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
