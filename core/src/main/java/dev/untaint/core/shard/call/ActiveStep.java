package dev.untaint.core.shard.call;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StepDetails;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.shard.key.KeyState;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.step.StepExecutor;
import dev.untaint.core.step.StepParameters;
import dev.untaint.core.step.StepResult;
import dev.untaint.core.step.StepSink;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A running step of a live call, which holds the lock of its key. {@link StepRecorder} commits it. */
final class ActiveStep implements StepSink {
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

    private List<StepDetails.PairedEmit> pairedEmits = List.of();
    private List<StreamRecord.Withheld> withheldRecords = List.of();
    private @Nullable EmitPairing pairing;
    private @Nullable WithheldEmits withheldEmits;
    private int idCount;

    ActiveStep(CallComponents parts, Call call, KeyState key, long nowMillis) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
        this.call = call;
        this.key = key;
        startMillis = nowMillis;
        idFloorMillis = call.queryHandler ? Long.MAX_VALUE : context.ids.getFloorMillis();
        // A step that has waited for confirmations before its first op is still one step to its handler.
        timeMillis = call.transcript.observedTimeMillis != 0
                ? call.transcript.observedTimeMillis
                : context.clusterClock.getMillis(nowMillis);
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
        if (call.origin instanceof Reconciliations.KeyQueue queue) {
            executor.addAttachedBytes(queue.getEndRecordBytes());
        }
    }

    long getTimeMillis() {
        return timeMillis;
    }

    /** Only after the step is closed. */
    List<StepDetails.PairedEmit> getPairedEmits() {
        return pairedEmits;
    }

    /** Only after the step is closed. */
    List<StreamRecord.Withheld> getWithheldRecords() {
        return withheldRecords;
    }

    /** Returns null if the step has none. Only after it is closed. */
    @Nullable WithheldEmits getWithheldEmits() {
        return withheldEmits;
    }

    /** Returns whether the step writes, sends or emits. */
    boolean hasOutputs() {
        return executor.hasOutputs() || !withheldRecords.isEmpty();
    }

    @Override
    public long createId() {
        idCount++;
        return context.ids.createId(getTimeMillis(), false);
    }

    @Override
    public void checkSend(String service, String childKey, String handler, byte[] input) {
        OutgoingCalls.findOwner(context, service, childKey, handler, input);
    }

    @Override
    public Op.Emit pairEmit(Op.Emit emit) {
        if (call.keyedRun == null || !call.keyedRun.followsAbortedRun() || call.request.findResubmission() != null) {
            return emit;
        }
        if (pairing == null) {
            pairing = new EmitPairing(context.store, call.keyedRun, call.key);
        }
        StepDetails.PairedEmit paired = pairing.pairEmit(emit, idCount - 1);
        if (paired == null) {
            return emit;
        }
        addPairedEmit(paired);
        if (!paired.withheld()) {
            return emit;
        }
        if (withheldEmits == null) {
            withheldEmits = new WithheldEmits(context, call, timeMillis);
        }
        executor.addAttachedBytes(withheldEmits.addEmit(emit, paired.effectId()));
        return new Op.Emit(paired.effectId(), emit.type(), emit.payload(), emit.delayMillis());
    }

    @Override
    public long withholdEmit(Op.Emit emit) {
        Rerun rerun = call.request.findResubmission();
        StepDetails.PairedEmit paired = rerun == null ? null : pairRerunEmit(rerun, emit);
        if (paired == null) {
            return Ids.NONE;
        }
        addPairedEmit(paired);
        return paired.effectId();
    }

    private void addPairedEmit(StepDetails.PairedEmit paired) {
        if (pairedEmits.isEmpty()) {
            pairedEmits = new ArrayList<>();
        }
        pairedEmits.add(paired);
    }

    private StepDetails.@Nullable PairedEmit pairRerunEmit(Rerun rerun, Op.Emit emit) {
        WithheldKind kind = RerunEmits.classifyEmit(rerun, context.info.service(), emit);
        if (kind == null) {
            return null;
        }
        if (withheldRecords.isEmpty()) {
            withheldRecords = new ArrayList<>();
        }
        withheldRecords.add(new StreamRecord.Withheld(
                rerun.epoch(),
                rerun.originalId(),
                call.request.id(),
                call.key,
                kind,
                emit.type(),
                emit.effectId(),
                emit.payload()));
        return new StepDetails.PairedEmit(idCount - 1, emit.effectId(), true, false);
    }

    @Override
    public void onStepEnded(StepResult result) {
        session.execute(() -> parts.runner.onStepEnded(this, result));
    }
}
