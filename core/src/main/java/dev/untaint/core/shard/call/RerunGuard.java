package dev.untaint.core.shard.call;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.resubmission.EmitSites;
import dev.untaint.core.resubmission.KeyWrites;
import dev.untaint.core.resubmission.ServiceTraits;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.step.StepException;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps one call of a resubmitted request from overwriting later writes, and names its emits and sends. It belongs to
 * the holder of the key's lock. What it withholds is recorded in the same append as the step.
 */
final class RerunGuard {
    private final Rerun rerun;
    private final Call call;
    private final ServiceTraits traits;
    private final EmitSites emitSites;
    private final List<StreamRecord.Withheld> withheld = new ArrayList<>();
    private KeyWrites keyWrites;

    private RerunGuard(Rerun rerun, Call call, ShardContext context, KeyWrites keyWrites) {
        this.rerun = rerun;
        this.call = call;
        traits = context.code.getTraits();
        emitSites = new EmitSites(context.info.service(), call.key, call.handler, call.path);
        this.keyWrites = keyWrites;
        for (Op output : call.attempt == null ? List.<Op>of() : call.attempt.repeatedOutputs) {
            if (output instanceof Op.Emit emit) {
                emitSites.createNextSite(emit.type());
            } else if (output instanceof Op.Send send) {
                createNextSendSite(send);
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
            withheld.add(new StreamRecord.Withheld(
                    rerun.epoch(),
                    rerun.originalId(),
                    call.request.id(),
                    call.key,
                    WithheldKind.CONFLICTING_WRITE,
                    write.field(),
                    Ids.NONE,
                    new byte[0]));
            throw new StepException(
                    Outcome.HANDLER_FAILED,
                    "field " + write.field() + " was written after the undone request "
                            + Ids.formatRequestId(rerun.originalId()));
        }
    }

    long createNextSite(String type) {
        return EmitSites.resolveSite(rerun.requestSite(), emitSites.createNextSite(type));
    }

    long getScope() {
        return EmitSites.resolveSite(rerun.requestSite(), emitSites.getScope());
    }

    private long createNextSendSite(Op.Send send) {
        return EmitSites.resolveSite(
                rerun.requestSite(), emitSites.createNextSendSite(send.service(), send.key(), send.handler()));
    }

    /** Returns the request for the record of the step with {@code ops}, which its children inherit. Once per step. */
    RequestInfo createRecordedRequest(List<Op> ops) {
        List<Rerun.ChildSite> childSites = new ArrayList<>();
        for (Op op : ops) {
            Rerun.ChildSite child =
                    op instanceof Op.Send send ? rerun.describeChild(send, createNextSendSite(send)) : null;
            if (child != null) {
                childSites.add(child);
            }
        }
        RequestInfo request = call.request;
        return new RequestInfo(
                request.id(),
                request.parentId(),
                request.principal(),
                request.traceId(),
                rerun.withChildSites(childSites));
    }

    /** Returns the records for the step that has ended. */
    List<StreamRecord.Withheld> takeRecords() {
        List<StreamRecord.Withheld> records = List.copyOf(withheld);
        withheld.clear();
        return records;
    }
}
