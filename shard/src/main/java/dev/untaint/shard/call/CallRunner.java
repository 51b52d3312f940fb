package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.StepEnds;
import dev.untaint.model.step.StepException;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Drives calls from step to step, under the durability rules of docs/internals.md. One periodic scan enforces all
 * deadlines, so a call has no timer. A crash forgets all calls; their callers fail, or {@link Resumption resume} them.
 */
public final class CallRunner {
    /** Beyond this many, new calls fail. Ingress limits keep a shard far below it, unless a handler recurses widely. */
    private static final int MAX_CALLS = 100_000;
    /** A step that delays a fence or, by a reservation, other steps for this long is aborted. */
    private static final long BLOCKING_STEP_TIMEOUT_MILLIS = 2_000;

    private static final long DEFERRAL_CHECK_MILLIS = 50;
    private static final long BACKLOG_CHECK_MILLIS = 5;

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final StepRecorder recorder;
    private final long timeoutMillis;
    private final boolean trackingEnabled;
    private final List<Call> calls = new ArrayList<>();
    private long deadlineCheckMillis;

    CallRunner(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
        recorder = parts.recorder;
        timeoutMillis = context.options.timeoutMillis();
        trackingEnabled = context.options.trackingEnabled();
        deadlineCheckMillis = context.getMonotonicMillis();
    }

    public int getCallCount() {
        return calls.size();
    }

    List<Call> getCalls() {
        return calls;
    }

    public void startRoot(Call call) {
        call.callBudget = context.options.limits().maxCallsPerRequest();
        call.replayable = !call.query && isResubmittable(call.handler);
        start(call);
    }

    void start(Call call) {
        context.count(Counter.CALLS);
        call.index = calls.size();
        calls.add(call);
        if (calls.size() > MAX_CALLS) {
            abort(call, Outcome.UNAVAILABLE, context.info.getName() + " has " + MAX_CALLS + " calls in progress");
        } else {
            parts.admission.requestStep(call);
        }
    }

    void runStep(ActiveStep step) {
        Call call = step.call;
        context.count(Counter.STEPS);
        call.enterState(Call.State.RUNNING);
        call.deadlineMillis = step.startMillis + timeoutMillis;
        call.step = step;
        call.stepCount++;
        call.transcript.endSuspension(call.callOutputs);
        if (call.attempt != null) {
            call.attempt.lastStepMillis = step.startMillis;
            call.attempt.observeReplies(call.callOutputs);
            getExecution(call).setRepeatable(!call.attempt.awaitsEvent && !call.attempt.hasIncompleteRecord);
        }
        call.callOutputs = List.of();
        getExecution(call).resume(step.executor);
    }

    /** Creates the execution before the call's first step. */
    Execution getExecution(Call call) {
        if (call.execution == null) {
            Attempt attempt = call.attempt;
            if (call.transcript.randomSeed == 0) {
                call.transcript.randomSeed = context.code.createRandomSeed(call.request.id(), call.path);
            }
            long seed = call.transcript.randomSeed;
            byte[] input = attempt != null && attempt.firstInput != null ? attempt.firstInput : call.input;
            call.execution = context.code.createExecution(
                    new Invocation(call.request, call.path, call.key, call.handler, input, seed, call.attempt != null));
        }
        return call.execution;
    }

    @SuppressWarnings("ReferenceEquality")
    void onStepEnded(ActiveStep step, StepResult result) {
        Call call = step.call;
        if (call.step != step) {
            return;
        }
        step.executor.close();
        if (call.canBeDeferred() && session.isBacklogFull()) {
            // Any number of steps may have started before the backlog was full. A timeout loses nothing of this one.
            session.schedule(BACKLOG_CHECK_MILLIS, () -> onStepEnded(step, result));
            return;
        }
        if (result instanceof StepResult.Return last
                && step.executor.getFailure() == null
                && DeferredOutput.isNeeded(step, last)) {
            onStepEnded(step, DeferredOutput.deferResult(call, last));
            return;
        }
        if (result instanceof StepResult.Return
                || result instanceof StepResult.Fail
                || result instanceof StepResult.Defer) {
            call.executionEnded = true;
        }
        StepException failure = step.executor.getFailure();
        RuntimeException storeError = step.executor.getStoreError();
        if (storeError != null) {
            // The shard failed, not the handler. Nothing is recorded, so a child request is delivered again.
            abortOnStoreError(call, storeError);
        } else if (step.executor.isOutOfMemory(result)) {
            abortFailedAttempt(step, StepResult.Defer.OUT_OF_MEMORY.reason());
        } else if (failure != null && failure.getOutcome() == Outcome.UNAVAILABLE) {
            abortStep(step, String.valueOf(failure.getMessage()));
        } else if (result instanceof StepResult.Defer(String reason)) {
            abortStep(step, reason);
        } else if (failure == null && result instanceof StepResult.Fail fail && isRepeatableFailure(call, fail)) {
            abortStep(step, fail.message());
        } else if (call.query && call.epoch < parts.repair.getEpoch()) {
            restartQuery(call, parts.repair.getEpoch());
        } else {
            CallOutput output = failure != null ? failure.toOutput() : getOutput(call, result);
            call.enterState(Call.State.WAITING);
            boolean failed = output != null && output.outcome() != Outcome.OK;
            boolean hasOutputs = !failed && !call.queryHandler && step.hasOutputs();
            if (!failed && !call.queryHandler && !(result instanceof StepResult.AwaitConfirmations)) {
                parts.admission.writePredictor.recordStep(call, hasOutputs);
            }
            if (!hasOutputs || Confirmations.areOtherCallsConfirmed(call)) {
                commitStep(step, hasOutputs, result, output);
            } else {
                KeyReservation reservation = parts.admission.reserveKey(step);
                parts.confirmations.awaitOtherCalls(
                        call, () -> reservation.runWhenUnlocked(() -> commitStep(step, hasOutputs, result, output)));
            }
        }
    }

    /** Returns whether an outage has failed a call that its client can complete by repeating the idempotency key. */
    private static boolean isRepeatableFailure(Call call, StepResult.Fail fail) {
        return call.attempt != null
                && !call.isInChildRequest()
                && fail.outcome() == Outcome.UNAVAILABLE
                && !call.attempt.repeatsRecordedOutage()
                && (!call.isRoot() || call.mayHaveOutputs());
    }

    /**
     * Aborts a call in a step whose failure may depend on what it has read. The caller learns of it only once those
     * reads are durable. A child request's caller never does: the step runs again.
     */
    private void abortStep(ActiveStep step, String reason) {
        Call call = step.call;
        if (call.query || call.isInChildRequest()) {
            abort(call, Outcome.UNAVAILABLE, reason);
            return;
        }
        step.executor.close();
        abortExecution(call);
        call.enterState(Call.State.WAITING);
        recorder.recordAbortedStep(step);
        parts.admission.releaseStep(step);
        parts.confirmations.awaitSubtree(call, () -> abort(call, Outcome.UNAVAILABLE, reason));
    }

    /** Aborts a step that may fail in each attempt. A child request is interrupted after a number of those. */
    private void abortFailedAttempt(ActiveStep step, String reason) {
        Call call = step.call;
        if (!call.isInChildRequest() || !parts.crashGuard.isLastAttempt(call)) {
            abortStep(step, reason);
            return;
        }
        step.executor.close();
        call.enterState(Call.State.WAITING);
        var result = new StepResult.Fail(Outcome.OUTCOME_UNKNOWN, reason + ", in each of its attempts");
        commitStep(step, false, result, StepEnds.findOutput(result, true, true));
    }

    private void commitStep(ActiveStep step, boolean hasOutputs, StepResult result, @Nullable CallOutput output) {
        step.call.outputSourceCount += hasOutputs || canBeResubmitted(step.call, output) ? 1 : 0;
        step.call.committed = true;
        if (step.call.attempt != null) {
            step.call.attempt.hasUnrecordedOutage = false;
            // Another attempt can send an external request again.
            step.call.attempt.awaitsEvent = result instanceof StepResult.Await await && await.request() == null;
        }
        recorder.commit(step, result, output);
        parts.admission.releaseStep(step);
        if (output != null) {
            finish(step.call, output);
        } else {
            suspend(step.call, result);
        }
    }

    /** A request that is recorded as successful may write when it is resubmitted, even if it has only read. */
    private static boolean canBeResubmitted(Call call, @Nullable CallOutput output) {
        return call.replayable && call.isRoot() && output != null && output.outcome() == Outcome.OK;
    }

    private boolean isResubmittable(String handlerName) {
        HandlerInfo handler = context.code.findHandler(handlerName);
        return handler != null && handler.resubmittable();
    }

    /** Returns null if the call goes on. */
    private static @Nullable CallOutput getOutput(Call call, StepResult result) {
        if (call.attempt != null && !call.executionEnded) {
            try {
                Limits.check(
                        "step count",
                        call.transcript.recordCount + 2L,
                        "max_resumable_steps",
                        ResumePoint.MAX_RECORD_COUNT);
            } catch (StepException error) {
                return error.toOutput();
            }
        }
        return StepEnds.findOutput(result, call.mayHaveOutputs(), call.attempt != null);
    }

    void suspend(Call call, StepResult result) {
        call.deadlineMillis = Call.NO_DEADLINE;
        if (result instanceof StepResult.Call(List<CallTarget> targets)) {
            startCalls(call, targets);
        } else if (result instanceof StepResult.Await await) {
            parts.confirmations.awaitAll(call, () -> startWait(call, await));
        } else if (result instanceof StepResult.Sleep(long millis)) {
            call.pausedMillis += millis;
            session.schedule(millis, () -> endSleep(call));
        } else {
            parts.confirmations.awaitOtherCalls(call, () -> parts.admission.requestStep(call));
        }
    }

    private void startWait(Call call, StepResult.Await await) {
        Attempt attempt = call.attempt;
        call.hasExchangeCommand &= !await.opensExchange();
        Consumer<CallOutput> onEvent = session.guard(event -> {
            if (attempt != null) {
                attempt.hasUnrecordedOutage = event.outcome() == Outcome.UNAVAILABLE;
            }
            call.callOutputs = List.of(event);
            parts.admission.requestStep(call);
        });
        if (attempt != null && await.opensExchange() && defersExchange(call)) {
            attempt.exchangeDeferred = true;
            onEvent.accept(StepResult.Await.DEFERRED);
        } else {
            await.start().accept(onEvent);
        }
    }

    private boolean defersExchange(Call call) {
        return parts.stop.defersExchange(call) || parts.handover.defersExchange(call);
    }

    private void endSleep(Call call) {
        Attempt attempt = call.attempt;
        if (attempt != null && attempt.exchangeDeferred) {
            if (!call.hasEnded() && defersExchange(call)) {
                call.pausedMillis += DEFERRAL_CHECK_MILLIS;
                session.schedule(DEFERRAL_CHECK_MILLIS, () -> endSleep(call));
                return;
            }
            attempt.exchangeDeferred = false;
        }
        parts.admission.requestStep(call);
    }

    private void startCalls(Call call, List<CallTarget> targets) {
        if (call.attempt != null) {
            // A callee must not run for a step that a later attempt of its caller could replace.
            parts.confirmations.awaitAll(call, () -> parts.outgoingCalls.dispatch(call, targets));
        } else if (trackingEnabled && !call.query) {
            parts.outgoingCalls.dispatch(call, targets);
        } else {
            // Without read records there is no commit to overlap with.
            parts.confirmations.awaitWrites(call, () -> parts.outgoingCalls.dispatch(call, targets));
        }
    }

    void finish(Call call, CallOutput output) {
        abortExecution(call);
        call.deadlineMillis = Call.NO_DEADLINE;
        // A caller's next read can overlap with a leaf's commit. Above a leaf, an early reply mostly adds a message.
        boolean readOnlyLeaf = call.writePosition == 0 && call.callCount == 0;
        if ((call.queryHandler || readOnlyLeaf || call.endPosition != 0)
                && call.origin instanceof IncomingCalls.Caller caller) {
            parts.confirmations.awaitWrites(call, () -> replyEarly(call, caller, output));
        } else {
            parts.confirmations.awaitSubtree(call, () -> end(call, output));
        }
    }

    private void replyEarly(Call call, IncomingCalls.Caller caller, CallOutput output) {
        call.readPosition = Math.max(call.readPosition, call.endPosition);
        if (call.unconfirmedCalleeCount == 0 && session.stream.isDurable(call.readPosition)) {
            end(call, output);
        } else {
            caller.reply(call, output, false);
            call.replied = true;
            parts.confirmations.awaitSubtree(call, () -> end(call, IncomingCalls.CONFIRMED));
        }
    }

    /** Starts a query again at its root, in {@code epoch} or later. */
    void restartQuery(Call call, int epoch) {
        call.requiredEpoch = Math.max(call.requiredEpoch, epoch);
        if (!call.isRoot()) {
            abort(call, Outcome.REQUEST_UNDONE, "the query restarts");
        } else if (!call.hasEnded()) {
            context.count(Counter.QUERY_RESTARTS);
            Call next =
                    new Call(call.origin, call.request, Call.NO_EPOCH, "", call.key, call.handler, call.input, true);
            next.requiredEpoch = call.requiredEpoch;
            remove(call);
            next.pausedMillis = call.pausedMillis;
            next.writePosition = parts.queryBuffer.discardAttempt(call);
            startRoot(next);
        }
    }

    /** Ends the attempt of a resumable call whose key may move. This shard makes the next attempt for a client. */
    void suspendForSplit(Call call) {
        if (call.attempt != null && call.attempt.owner instanceof CallOwner.Client) {
            var request = new RequestInfo(Ids.NONE, Ids.NONE, call.request.principal(), call.request.traceId());
            Call next = new Call(call.origin, request, Call.NO_EPOCH, "", call.key, call.handler, call.input, false);
            next.attempt = new Attempt(call.attempt.storedOwners);
            next.attempt.resent = true;
            next.setCause(call.cause);
            next.pausedMillis = call.pausedMillis;
            remove(call);
            startRoot(next);
        } else {
            abort(call, Outcome.UNAVAILABLE, "its key moves away from " + context.info.getName());
        }
    }

    /** Passes a call that has not started to the shard that now owns its key. */
    void redirect(Call call, int ownerId) {
        remove(call);
        call.origin.redirect(call, ownerId);
    }

    /** The response has {@code epoch} at least, in which the request is removed. */
    void abortUndone(Call call, int epoch) {
        if (!call.hasEnded()) {
            call.requiredEpoch = Math.max(call.requiredEpoch, epoch);
            context.count(Counter.CALLS_UNDONE);
            abort(
                    call,
                    Outcome.REQUEST_UNDONE,
                    "a repair has undone request " + Ids.formatRequestId(call.request.id()));
        }
    }

    void abort(Call call, Outcome outcome, String message) {
        abort(call, CallOutput.createFailure(outcome, message));
    }

    void abortOnStoreError(Call call, RuntimeException error) {
        abort(call, Outcome.UNAVAILABLE, "the store cannot be read");
        session.onStoreError(error);
    }

    /** Ends an attempt that has not started with a failure that another attempt would get too. */
    void reject(Call call, Outcome outcome, String message) {
        if (!call.hasEnded()) {
            end(call, CallOutput.createFailure(outcome, message));
        }
    }

    /** The response waits for nothing, so a failure that depends on a step's reads needs {@link #abortStep}. */
    private void abort(Call call, CallOutput output) {
        if (!call.hasEnded()) {
            call.aborted = true;
            boolean unknown = output.outcome() == Outcome.UNAVAILABLE
                    && (call.mayHaveOutputs()
                            || (call.committed && call.attempt != null)
                            || call.mayFollowEarlierAttempt());
            end(call, unknown ? new CallOutput(Outcome.OUTCOME_UNKNOWN, output.body()) : output);
        }
    }

    public void abortAll(String reason) {
        while (!calls.isEmpty()) {
            abort(calls.getLast(), Outcome.UNAVAILABLE, reason);
        }
    }

    private void end(Call call, CallOutput output) {
        remove(call);
        if (output.outcome() == Outcome.UNAVAILABLE) {
            parts.queryBuffer.discardAttempt(call);
        }
        call.origin.respond(call, output);
    }

    private void remove(Call call) {
        call.enterState(Call.State.ENDED);
        call.confirmationWait = null;
        parts.holds.endHold(call);
        parts.callerChecks.onCallEnded(call);
        Call last = calls.removeLast();
        if (call.index < calls.size()) {
            last.index = call.index;
            calls.set(call.index, last);
        }
        ActiveStep step = call.step;
        if (step != null) {
            step.executor.close();
            parts.admission.releaseStep(step);
        }
        Attempt attempt = call.attempt;
        if (attempt != null) {
            parts.crashGuard.onStepEnded(call);
            parts.resumption.onAttemptEnded(call, attempt);
        }
        releaseExecution(call);
    }

    static void releaseExecution(Call call) {
        abortExecution(call);
        if (call.execution != null) {
            call.execution.release();
            call.execution = null;
        }
    }

    private static void abortExecution(Call call) {
        Execution execution = call.execution;
        if (execution != null && !call.executionEnded) {
            call.executionEnded = true;
            execution.abort();
        }
    }

    /** Restarts the timeouts of the calls that wait to start a step on one of {@code keys}. */
    public void extendDeadlines(Set<String> keys, long nowMillis) {
        for (Call call : calls) {
            if (call.getState() == Call.State.ADMITTING && keys.contains(call.key)) {
                call.deadlineMillis = Math.max(call.deadlineMillis, nowMillis + timeoutMillis);
            }
        }
    }

    /** Fails the calls whose deadlines have passed, and tells the callers of other long calls to keep waiting. */
    public void checkDeadlines(long nowMillis) {
        boolean fenced = parts.repair.isHoldingCommands();
        long stallMillis =
                nowMillis - deadlineCheckMillis > Leases.DURATION_MILLIS ? nowMillis - deadlineCheckMillis : 0;
        deadlineCheckMillis = nowMillis;
        for (Call call : List.copyOf(calls)) {
            ActiveStep step = call.step;
            if (call.hasEnded()) {
                continue;
            }
            if (call.getState() != Call.State.RUNNING && call.deadlineMillis != Call.NO_DEADLINE) {
                // A stalled event loop sends no append and takes no acknowledgement, which is no delay of the log.
                call.deadlineMillis = Math.min(call.deadlineMillis + stallMillis, nowMillis + timeoutMillis);
            }
            if ((nowMillis >= call.deadlineMillis && (call.getState() == Call.State.RUNNING || !call.mustFinish()))
                    || (step != null
                            && nowMillis - step.startMillis >= BLOCKING_STEP_TIMEOUT_MILLIS
                            && ((fenced && !call.query) || parts.admission.isDelayingCalls(step)))) {
                context.count(Counter.CALLS_TIMED_OUT);
                parts.holds.addTimeout(call);
                String reason = "a call on " + context.info.getName() + " timed out " + describeWait(call);
                if (step == null || call.getState() != Call.State.RUNNING) {
                    abort(call, Outcome.UNAVAILABLE, reason);
                } else if (nowMillis >= call.deadlineMillis) {
                    abortFailedAttempt(step, reason);
                } else {
                    abortStep(step, reason);
                }
            } else if (call.keepAliveMillis == 0) {
                call.keepAliveMillis = nowMillis + timeoutMillis / 4;
            } else if (nowMillis >= call.keepAliveMillis) {
                call.keepAliveMillis = nowMillis + timeoutMillis / 4;
                call.origin.keepAlive();
            }
        }
    }

    private static String describeWait(Call call) {
        return switch (call.getState()) {
            case ADMITTING ->
                call.heldSinceMillis == Call.NOT_HELD ? "before its next step" : "behind a repair's fence";
            case RUNNING -> "in a step that did not end";
            case WAITING, ENDED -> "waiting for the log";
        };
    }
}
