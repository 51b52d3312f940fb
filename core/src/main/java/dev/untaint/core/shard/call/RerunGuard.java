package dev.untaint.core.shard.call;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.KeyedRun;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.OrderedRead;
import dev.untaint.core.record.OrderedWrite;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.RerunOutputs;
import dev.untaint.core.record.StepDetails.PairedEmit;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.resubmission.EmitSites;
import dev.untaint.core.resubmission.KeyWrites;
import dev.untaint.core.resubmission.ServiceTraits;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.step.StepException;
import dev.untaint.core.store.RunEffects;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one call of a resubmitted request from overwriting later writes, orders its reads and writes among those
 * of the request's other calls, and names its emits and sends. It belongs to the holder of the key's lock.
 * What it withholds is recorded in the same append as the step.
 */
final class RerunGuard {
    /** The new run may omit the write for which a step waits. */
    private static final long ORDER_TIMEOUT_MILLIS = 2_000;

    /** Limits the delay of a resubmission in which many requests omit such a write. */
    private static final long ORDER_BACKOFF_MILLIS = 10_000;

    private static final long NO_WAIT = Long.MIN_VALUE;

    private final Rerun rerun;
    private final Call call;
    private final ShardContext context;
    private final ServiceTraits traits;
    private final EmitSites emitSites;
    private final List<StreamRecord.Withheld> withheld = new ArrayList<>();
    private KeyWrites keyWrites;

    /**
     * The ordered writes of the step with {@link #orderedStepIndex}, and the end of its wait for their predecessors.
     */
    private List<OrderedWrite> orderedWrites = List.of();

    private @Nullable ReadOrder readOrder;
    /** Whether the step starts without a predecessor of {@link #readOrder}. */
    private boolean violatesReadOrder;

    private int orderedStepIndex = -1;
    private long orderDeadlineMillis;
    private boolean awaitsReadOrder;

    /** Whether that wait has timed out, and is not listed yet. The delay may have reversed another race. */
    private boolean hasUnlistedTimeout;

    private RerunGuard(Rerun rerun, Call call, ShardContext context, KeyWrites keyWrites) {
        this.rerun = rerun;
        this.call = call;
        this.context = context;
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
        if (rerun == null || (call.queryHandler && !ReadOrder.hasRace(rerun, parts.context.info.service(), call.key))) {
            return true;
        }
        KeyWrites writes = parts.policy.writeGuards.findWrites(call.key);
        if (writes == null) {
            return false;
        }
        if (call.guard == null) {
            call.guard = new RerunGuard(rerun, call, parts.context, writes);
        }
        call.guard.keyWrites = writes;
        return !call.guard.awaitsPreviousWrite(parts);
    }

    /** Returns whether the next step must wait for a read or write that preceded one of its own in the first run. */
    private boolean awaitsPreviousWrite(CallComponents parts) {
        long nowMillis = parts.context.getMonotonicMillis();
        WriteGuards guards = parts.policy.writeGuards;
        if (readOrder == null || orderedStepIndex != call.transcript.getNextStepIndex()) {
            orderedStepIndex = call.transcript.getNextStepIndex();
            orderedWrites = keyWrites.listOrderedWrites(rerun, call.handler, call.path, orderedStepIndex);
            long stepSite = keyWrites.computeStepSite(rerun, call.handler, call.path, orderedStepIndex);
            readOrder = new ReadOrder(guards, rerun, stepSite, orderedWrites);
            orderDeadlineMillis = nowMillis < guards.orderBackoffEndMillis ? NO_WAIT : nowMillis + ORDER_TIMEOUT_MILLIS;
            awaitsReadOrder = nowMillis >= guards.readOrderBackoffEndMillis;
        }
        violatesReadOrder = !readOrder.hasPredecessors(keyWrites);
        boolean hasPreviousWrites = orderedWrites.stream().allMatch(keyWrites::hasPreviousWrite);
        if (orderDeadlineMillis == NO_WAIT || (hasPreviousWrites && !(awaitsReadOrder && violatesReadOrder))) {
            return false;
        }
        if (nowMillis >= orderDeadlineMillis) {
            orderDeadlineMillis = NO_WAIT;
            hasUnlistedTimeout = true;
            guards.readOrderBackoffEndMillis = nowMillis + ORDER_BACKOFF_MILLIS;
            // The previous write may itself be waiting for a read. That is no evidence of omitted writes.
            if (!hasPreviousWrites && (!awaitsReadOrder || rerun.orderedReads().isEmpty())) {
                guards.orderBackoffEndMillis = guards.readOrderBackoffEndMillis;
            }
            return false;
        }
        call.deadlineMillis =
                Math.max(call.deadlineMillis, orderDeadlineMillis + parts.context.options.timeoutMillis());
        return true;
    }

    /** Throws {@link StepException} if {@code write} conflicts with one that follows the original. */
    void checkWrite(Op.Write write) {
        if (keyWrites.hasConflict(rerun, orderedWrites, write, traits)) {
            addRecord(WithheldKind.CONFLICTING_WRITE, write.field());
            throw new StepException(
                    Outcome.HANDLER_FAILED,
                    "field " + write.field() + " was written after the undone request "
                            + Ids.formatRequestId(rerun.originalId()));
        }
        if (keyWrites.isReordered(orderedWrites, write, traits)
                || keyWrites.hasUnknownOrder(rerun, orderedWrites, write)
                || (hasUnlistedTimeout && keyWrites.lacksPreviousWrite(orderedWrites, write))) {
            addRecord(WithheldKind.REORDERED_WRITE, write.field());
        }
    }

    private void addRecord(WithheldKind kind, String field) {
        if (withheld.stream()
                .noneMatch(record -> record.kind() == kind && record.name().equals(field))) {
            withheld.add(new StreamRecord.Withheld(
                    rerun.epoch(),
                    rerun.originalId(),
                    call.request.id(),
                    call.key,
                    kind,
                    field,
                    Ids.NONE,
                    new byte[0]));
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
    RequestInfo createRecordedRequest(List<Op> ops, List<PairedEmit> pairedEmits) {
        call.addRerunOutputs(new RerunOutputs(
                !pairedEmits.isEmpty() || ops.stream().anyMatch(op -> op instanceof Op.Write || op instanceof Op.Emit),
                pairedEmits.stream().map(PairedEmit::getPartnerId).toList()));
        int pairedSiteCount = ops.stream().anyMatch(Op.Send.class::isInstance) ? countPairedSites() : 0;
        List<Rerun.ChildSite> childSites = new ArrayList<>();
        for (Op op : ops) {
            Rerun.ChildSite child = op instanceof Op.Send send
                    ? rerun.describeChild(
                            send,
                            createNextSendSite(send),
                            EmitSites.computeTargetDigest(send),
                            pairedSiteCount,
                            call.rerunOutputs.hasChanges())
                    : null;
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

    /** Includes the request's earlier steps on the key, and the call's callees. Its other emits are not known here. */
    private int countPairedSites() {
        Set<Long> partnerIds = new HashSet<>(readPartnerIds(context, call));
        partnerIds.addAll(call.rerunOutputs.partnerIds());
        return rerun.countPairedSites(partnerIds);
    }

    /** Returns the effects with which the stored steps of the request of {@code call} on its key paired an emit. */
    static Set<Long> readPartnerIds(ShardContext context, Call call) {
        return RunEffects.readKey(context.store, KeyedRun.create(call.request.id()), call.key)
                .getConsumedById()
                .keySet();
    }

    /** Returns the records for the step that has ended. If it has {@code failed}, none of its writes was made. */
    List<StreamRecord.Withheld> takeRecords(boolean failed, List<Op> ops) {
        withheld.removeIf(record -> failed && record.kind() == WithheldKind.REORDERED_WRITE);
        if (readOrder != null) {
            long keyTerm = Terms.ofKey(context.info.service(), call.key);
            for (Op op : ops) {
                if (readOrder.hasUnknownOrder(keyTerm, op) || readOrder.followsLaterWrite(keyWrites, keyTerm, op)) {
                    addRecord(WithheldKind.REORDERED_WRITE, op instanceof Op.FieldOp read ? read.field() : "");
                }
            }
            readOrder.onStepEnded();
        }
        if ((hasUnlistedTimeout || violatesReadOrder || startsTreeWithUnknownReads()) && withheld.isEmpty()) {
            addRecord(WithheldKind.REORDERED_WRITE, "");
        }
        hasUnlistedTimeout = false;
        List<StreamRecord.Withheld> records = List.copyOf(withheld);
        withheld.clear();
        return records;
    }

    private boolean startsTreeWithUnknownReads() {
        return orderedStepIndex == 0
                && call.path.isEmpty()
                && call.request.id() == rerun.requestId()
                && rerun.orderedReads().contains(OrderedRead.OVERFLOW);
    }
}
