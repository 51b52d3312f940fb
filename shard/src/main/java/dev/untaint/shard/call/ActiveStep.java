package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.step.StepException;
import dev.untaint.model.step.StepExecutor;
import dev.untaint.model.step.StepParameters;
import dev.untaint.model.step.StepResult;
import dev.untaint.model.step.StepSink;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.shard.key.KeyState;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A running step of a live call, which holds the lock of its key. {@link StepRecorder} commits it. */
final class ActiveStep implements StepSink {
    /** The ids and digests of a {@link StepDetails.PairedEmit} . */
    private static final long WITHHOLDING_OVERHEAD_BYTES = 64;

    final Call call;
    final KeyState key;
    final StepExecutor executor;
    final long startMillis;
    /** No id that this step draws is earlier. */
    final long idFloorMillis;

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final long timeMillis;
    private final @Nullable EmitPairing pairing;

    /** A reconciler's lost step may have sent a child request to another log group, which would then book twice. */
    private final boolean mayRepeatLostStep;

    private int idCount;

    ActiveStep(CallComponents parts, Call call, KeyState key, long nowMillis) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
        this.call = call;
        this.key = key;
        startMillis = nowMillis;
        mayRepeatLostStep = Reconciliations.isPartOfRepair(call) && parts.repair.isWorkRepeatedAfterLoss();
        idFloorMillis = call.queryHandler ? Long.MAX_VALUE : context.ids.getFloorMillis();
        // A step that has waited for confirmations before its first op is still one step to its handler.
        timeMillis = call.transcript.observedTimeMillis != 0
                ? call.transcript.observedTimeMillis
                : raiseToDueTime(context.clusterClock.getMillis(nowMillis), call.childDueMillis);
        pairing = call.keyedRun != null && call.keyedRun.followsAbortedRun()
                ? new EmitPairing(context, call, timeMillis)
                : null;
        executor = new StepExecutor(
                key,
                this,
                new StepParameters(
                        context.options.limits(),
                        context.code,
                        call.getMode(),
                        timeMillis,
                        call.callOutputs,
                        !call.queryHandler && !Confirmations.areOtherCallsConfirmed(call),
                        !call.query && call.transcript.recordCount == 0 ? call.input.length : 0));
    }

    /** The sender's clock has decided that a child request is due, and this shard's may be behind it. */
    private static long raiseToDueTime(long clusterMillis, long dueMillis) {
        return Math.clamp(dueMillis, clusterMillis, clusterMillis + Timestamps.MAX_SKEW_MILLIS);
    }

    long getTimeMillis() {
        return timeMillis;
    }

    /** Only after the step is closed. */
    List<StepDetails.PairedEmit> getPairedEmits() {
        return pairing == null ? List.of() : pairing.getPairedEmits();
    }

    /** Only after the step is closed. */
    List<EffectPairing> getLatePairings() {
        return pairing == null ? List.of() : pairing.getLatePairings();
    }

    /** Only after the step is closed. */
    List<StreamRecord.DeferredEffect> getDeferredEffects() {
        return pairing == null ? List.of() : pairing.getDeferredEffects();
    }

    /** Returns whether the step writes, sends or emits. */
    boolean hasOutputs() {
        return executor.hasOutputs();
    }

    @Override
    public long createId() {
        idCount++;
        return context.ids.createId(getTimeMillis(), false);
    }

    @Override
    public long createEffectId(String type) {
        return context.ids.toEffectId(createId());
    }

    @Override
    public void checkSend(String service, String childKey, String handler, byte[] input) {
        ShardInfo owner = OutgoingCalls.findOwner(context, service, childKey, handler, input);
        if (mayRepeatLostStep
                && owner.group() != context.topology.getShard(context.info.id()).group()) {
            throw new StepException(
                    Outcome.HANDLER_FAILED,
                    "it may have sent its child request to service " + service + " before an accepted loss; if so,"
                            + " the repair's list `orphans` has that child");
        }
    }

    @Override
    public long withholdEmit(Op.Emit emit) {
        return pairing == null ? Ids.NONE : pairing.withholdEmit(emit, idCount - 1);
    }

    @Override
    public boolean keepsWithheldEmits() {
        return true;
    }

    @Override
    public long getWithholdingBytes(Op.Emit emit) {
        return WITHHOLDING_OVERHEAD_BYTES
                + (pairing == null ? 0 : pairing.getExtraBytes())
                + (call.key + emit.type()).getBytes(StandardCharsets.UTF_8).length;
    }

    @Override
    public void onStepEnded(StepResult result) {
        session.execute(() -> parts.runner.onStepEnded(this, result));
    }
}
