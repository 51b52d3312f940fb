package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.model.step.StepResult;
import dev.untaint.model.store.Table;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.TableScan;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs the reconcilers that are due, each as a one-step request, ahead of all other calls of its key. The store has
 * them from their pairing's record until the record that is atomic with their step, so each runs exactly once, also
 * after a crash or a split. Owner thread only.
 */
public final class Reconciliations {
    private static final String HANDLER_PREFIX = "untaint:reconcile:";
    private static final long RETRY_MILLIS = 100;

    /** A reconciler has failed once this many of its steps were aborted, as by a timeout. */
    private static final int MAX_ABORTED_STEPS = 3;

    /** Other code may have filled the heap, so such a step is repeated more often, and with backoff. */
    private static final int MAX_OUT_OF_MEMORY_STEPS = 6;

    private static final int MAX_ERROR_LENGTH = 300;

    /** The due reconcilers of one key. The first has a call, or is about to get one. */
    final class KeyQueue implements Origin {
        private final String key;
        private final ArrayDeque<EffectPairing> pairings = new ArrayDeque<>(1);
        private int abortedStepCount;

        private KeyQueue(String key) {
            this.key = key;
        }

        @Override
        public void respond(Call call, CallOutput output) {
            if (call.committed) {
                return;
            }
            abortedStepCount += call.stepCount;
            boolean isOutOfMemory = output.getMessage().equals(StepResult.Defer.OUT_OF_MEMORY.reason());
            session.schedule(
                    isOutOfMemory ? RETRY_MILLIS << abortedStepCount : RETRY_MILLIS,
                    abortedStepCount < (isOutOfMemory ? MAX_OUT_OF_MEMORY_STEPS : MAX_ABORTED_STEPS)
                            ? this::startCall
                            : () -> recordEnd(output));
        }

        @Override
        public void keepAlive() {
            // Nothing times out while it waits for a reconciler.
        }

        @Override
        public void redirect(Call call, int ownerId) {
            // The new owner finds the pairings in its store.
            pairings.forEach(pairing -> addDueCount(pairing, -1));
            closeQueue();
        }

        /** Ends the first reconciler, atomically with its step if that has just been appended. */
        void recordEnd(CallOutput output) {
            EffectPairing pairing = pairings.removeFirst();
            EffectPairing.Reconciliation due = Objects.requireNonNull(pairing.reconciliation());
            String error = output.outcome() == Outcome.OK ? "" : "the reconciler failed: " + output.getMessage();
            List<EffectPairing> ended = List.of(pairing.withReconciliation(new EffectPairing.Reconciliation(
                    due.requestId(), due.previousPayload(), true, truncateError(error))));
            var record = new StreamRecord.EffectsPaired(pairing.source().epoch(), ended);
            if (error.isEmpty()) {
                session.stream.appendAttached(record);
            } else {
                session.stream.append(record);
            }
            context.count(error.isEmpty() ? Counter.EFFECTS_RECONCILED : Counter.RECONCILERS_FAILED);
            abortedStepCount = 0;
            addDueCount(pairing, -1);
            if (pairings.isEmpty()) {
                closeQueue();
            } else {
                session.execute(this::startCall);
            }
        }

        private void startCall() {
            EffectPairing pairing = pairings.getFirst();
            EffectPairing.Reconciliation due = Objects.requireNonNull(pairing.reconciliation());
            var request = new RequestInfo(due.requestId(), Ids.NONE, RequestInfo.RECONCILER_PRINCIPAL, TraceId.NONE);
            byte[] input = ('"' + Ids.formatEffectId(pairing.getEffectId()) + '"').getBytes(StandardCharsets.UTF_8);
            Call call = new Call(this, request, Call.NO_EPOCH, "", key, HANDLER_PREFIX + pairing.type(), input, false);
            call.cause = createCause(pairing);
            call.execution = !context.code.hasReconciler(pairing.type())
                    ? new Resumption.StoppedExecution(Outcome.HANDLER_FAILED, "this version of the service has none")
                    : context.code.createReconciliation(
                            new Invocation(request, call.path, key, call.handler, input, 0),
                            new ServiceCode.PayloadChange(
                                    pairing.getEffectId(),
                                    pairing.type(),
                                    due.previousPayload(),
                                    pairing.getReconciledPayload()));
            parts.runner.startRoot(call);
        }

        /** Returns the effect of the first reconciler. */
        EffectPairing.Effect getEffect() {
            return Objects.requireNonNull(pairings.getFirst().effect());
        }

        private void closeQueue() {
            queues.remove(key);
            wakeWaiters(key);
        }
    }

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final Map<String, KeyQueue> queues = new HashMap<>();
    /** The calls that wait for a reconciler, by key. The end of one key's reconcilers checks only its own calls. */
    private final Map<String, List<Call>> waitersByKey = new LinkedHashMap<>();

    private int repairDueCount;

    Reconciliations(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    /** Returns the number of due reconcilers for which the activated repair waits. */
    public int getRepairDueCount() {
        return repairDueCount;
    }

    public void restore(Runnable onDone) {
        new TableScan<>(session, context.store, Table.RECONCILIATION, (_, value) -> EffectPairing.CODEC.decode(value))
                .readAll(page -> page.forEach(this::add), onDone);
    }

    /** The reconciler of {@code pairing} must be due, and its record appended. */
    public void add(EffectPairing pairing) {
        KeyQueue queue = queues.computeIfAbsent(pairing.key(), KeyQueue::new);
        queue.pairings.add(pairing);
        addDueCount(pairing, 1);
        if (queue.pairings.size() == 1) {
            session.execute(queue::startCall);
        }
    }

    /** Returns whether the next step of {@code call} must wait for a reconciler. */
    boolean holdsCall(Call call) {
        return !(call.origin instanceof KeyQueue)
                && (parts.repair.awaitsPairing(call.key) || (!queues.isEmpty() && queues.containsKey(call.key)));
    }

    /** Keeps a call that {@link #holdsCall} holds, until {@link #wakeWaiters} or the next tick. */
    void addWaiter(Call call, long nowMillis) {
        if (parts.repair.getFinishedEpoch() < parts.repair.getEpoch()) {
            parts.holds.beginHoldAfterActivation(call, nowMillis);
        }
        waitersByKey.computeIfAbsent(call.key, _ -> new ArrayList<>()).add(call);
    }

    /** Checks the calls of {@code key} again, unless it has due reconcilers. */
    public void wakeWaiters(String key) {
        List<Call> calls = queues.containsKey(key) ? null : waitersByKey.remove(key);
        if (calls != null) {
            session.execute(() -> calls.forEach(parts.admission::retryStep));
        }
    }

    /** Checks all waiting calls again, since they can also time out, fail or be redirected. */
    public void onTick() {
        if (!waitersByKey.isEmpty()) {
            List<List<Call>> waiters = List.copyOf(waitersByKey.values());
            waitersByKey.clear();
            waiters.forEach(calls -> calls.forEach(parts.admission::retryStep));
        }
    }

    /** Returns whether the activated repair waits for {@code call}, so that no later fence or epoch may hold it. */
    static boolean isPartOfRepair(Call call) {
        return call.origin instanceof KeyQueue queue
                && !queue.pairings.getFirst().source().isLate();
    }

    static String truncateError(String error) {
        return error.substring(0, Math.min(error.length(), MAX_ERROR_LENGTH));
    }

    /** Links the reconciler to the emit whose payload it books, if there is one, for the traces of containments. */
    private @Nullable Cause createCause(EffectPairing pairing) {
        EffectPairing.Emit emit = pairing.emit();
        if (emit == null) {
            return null;
        }
        long emitterId = emit.request().id();
        var op = new Op.Emit(pairing.getEffectId(), pairing.type(), emit.payload(), 0);
        return new Cause(
                emitterId,
                op.effectId(),
                Cause.deriveEmitId(emitterId, context.info.service(), pairing.key(), op),
                pairing.source().epoch(),
                emit.timestamp(),
                Cause.Kind.RECONCILED,
                Cause.NO_TYPE);
    }

    private void addDueCount(EffectPairing pairing, int change) {
        if (!pairing.source().isLate()) {
            repairDueCount += change;
            if (change < 0) {
                parts.repair.onReconcilerEnded();
            }
        }
    }
}
