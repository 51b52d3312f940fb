package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Fork;
import dev.untaint.model.selector.RequestOrigin;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.key.KeyState;
import dev.untaint.shard.outbox.OutboxHost.Verdict;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides when a call's next step starts, and holds the key locks. Every step passes the same checks, in the same event
 * in which it starts: lease, fence, epoch, confirmations, lock and compensation. Each waiting call is bounded by its
 * deadline, unless it {@link Call#mustFinish}.
 */
public final class Admission {
    private static final long MAX_ID_LEAD_MILLIS = 5 * Timestamps.MAX_SKEW_MILLIS;

    final WritePredictor writePredictor = new WritePredictor();

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final KeyContention contention = new KeyContention();
    private final List<ActiveStep> commandSteps = new ArrayList<>();
    private List<Call> parked = new ArrayList<>();

    Admission(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    public boolean hasCommandSteps() {
        return !commandSteps.isEmpty();
    }

    /** Returns a time before which no child request that is yet to enter the outbox has its id. */
    public long getIdFloorMillis() {
        long floor = context.ids.getFloorMillis();
        for (ActiveStep step : commandSteps) {
            floor = Math.min(floor, step.idFloorMillis);
        }
        return floor;
    }

    /** Returns the cluster time at which the oldest running command step started, or the current one. */
    public long getOldestStepMillis(long nowMillis) {
        long oldestMillis = context.clusterClock.getMillis(nowMillis);
        for (ActiveStep step : commandSteps) {
            oldestMillis = Math.min(oldestMillis, step.getTimeMillis());
        }
        return oldestMillis;
    }

    void requestStep(Call call) {
        if (!call.hasEnded()) {
            long now = context.getMonotonicMillis();
            call.enterState(Call.State.ADMITTING);
            call.deadlineMillis = now + context.options.timeoutMillis();
            tryStep(call, now);
        }
    }

    /** Checks again the calls that wait for anything but a lock, a lookup or a reconciler. */
    public void retryParkedCalls() {
        if (!parked.isEmpty()) {
            List<Call> calls = parked;
            parked = new ArrayList<>();
            for (Call call : calls) {
                retryStep(call);
            }
        }
    }

    /** Releases the lock of a step that has ended or been aborted. */
    void releaseStep(ActiveStep step) {
        KeyState key = step.key;
        step.call.step = null;
        parts.crashGuard.onStepEnded(step.call);
        KeyReservation reservation = contention.findReservation(key);
        if (reservation == null) {
            key.locked = false;
        } else {
            reservation.onStepEnded(step);
        }
        if (!step.call.query) {
            commandSteps.remove(step);
            parts.repair.onCommandStepEnded();
        }
        wakeLockWaiters(key);
    }

    /** Replaces the lock of a step that has ended, but cannot be recorded yet, with a reservation. */
    KeyReservation reserveKey(ActiveStep step) {
        KeyReservation reservation = new KeyReservation(session, contention, step);
        contention.addReservation(step.key, reservation);
        step.key.locked = false;
        wakeLockWaiters(step.key);
        return reservation;
    }

    /** Returns whether {@code step} has a reservation for which other calls wait. */
    boolean isDelayingCalls(ActiveStep step) {
        KeyReservation reservation = contention.findReservation(step.key);
        return reservation != null && reservation.isDelayingCalls(step);
    }

    private void wakeLockWaiters(KeyState key) {
        // The cache may trim a key, and a reserving step's writes need the fields that it has read.
        if (contention.findReservation(key) == null) {
            parts.cache.updateSize(key);
        }
        while (!key.locked) {
            Call waiter = contention.pollWaiter(key);
            if (waiter == null) {
                return;
            }
            retryStep(waiter);
        }
    }

    /** No selector could mark a command with such an id. A client's request gets its id from this shard. */
    private boolean hasImplausibleId(Call call) {
        long id = call.request.id();
        return !call.query
                && (id == Ids.NONE
                        ? call.epoch != Call.NO_EPOCH
                        : Ids.getTimeMillis(id) > context.getDueClockMillis() + MAX_ID_LEAD_MILLIS);
    }

    void retryStep(Call call) {
        if (!call.hasEnded()) {
            tryStep(call, context.getMonotonicMillis());
        }
    }

    private void tryStep(Call call, long nowMillis) {
        int epoch = parts.repair.getEpoch();
        if (!session.isServing(nowMillis)) {
            if (session.isOutOfService(nowMillis) && !call.mustFinish()) {
                parts.runner.abort(
                        call,
                        Outcome.UNAVAILABLE,
                        context.info.getName() + " is not serving"
                                + (context.groupStopReason.isEmpty() ? "" : ": " + context.groupStopReason));
            } else {
                parked.add(call);
            }
        } else if (call.stepCount == 0 && !context.ownsKey(call.key)) {
            parts.runner.redirect(call, context.topology.followSplits(context.info.id(), call.key));
        } else if (call.stepCount == 0 && hasImplausibleId(call)) {
            parts.runner.abort(
                    call,
                    Outcome.UNAVAILABLE,
                    "request id " + Ids.formatRequestId(call.request.id()) + " is 0, or more than " + MAX_ID_LEAD_MILLIS
                            + " ms ahead of the cluster time");
        } else if (parts.handover.holdsCall(call)) {
            parked.add(call);
        } else if (parts.callerChecks.needsCheck(call)) {
            parts.callerChecks.startCheck(call);
        } else if (isHeldChild(call)) {
            parts.runner.abort(call, Outcome.PRINCIPAL_CONTAINED, "the child request's principal is contained");
        } else if (call.attempt != null && !call.attempt.loaded && !parts.resumption.loadJournal(call, call.attempt)) {
            parked.add(call);
        } else if (isRetiredRequest(call)) {
            parts.runner.abort(
                    call,
                    call.mayFollowEarlierAttempt() ? Outcome.OUTCOME_UNKNOWN : Outcome.INVALID_REQUEST,
                    DeploymentHistory.describeRetirement(context.info.service()));
        } else if (parts.policy.refusesCall(call) && !call.request.isReconciler()) {
            context.count(Counter.REQUESTS_CONTAINED);
            parts.runner.abort(
                    call,
                    call.mayFollowEarlierAttempt() ? Outcome.OUTCOME_UNKNOWN : Outcome.PRINCIPAL_CONTAINED,
                    "an administrator has contained the principal");
        } else if (call.requiredEpoch > epoch || isFenced(call)) {
            parts.holds.beginHold(call, nowMillis);
            parked.add(call);
        } else if (!call.query && (session.isBacklogFull() || session.clock.isAheadOfTime(nowMillis))) {
            parked.add(call);
        } else if (parts.replayGate.throttles.delaysCall(call, nowMillis)) {
            parked.add(call);
        } else if (call.cause != null && call.request.id() == Ids.NONE && call.causeEpoch < epoch) {
            startCauseLookup(call, call.cause);
        } else if (call.epoch == epoch || call.epoch == Call.NO_EPOCH) {
            startStep(call, nowMillis);
        } else if (call.query) {
            parts.runner.restartQuery(call, epoch);
        } else {
            startLookup(call);
        }
    }

    private boolean isHeldChild(Call call) {
        return call.childDueMillis != 0 && call.stepCount == 0 && parts.effects.holds.holdsChild(call.request);
    }

    /** Covers keyed commands without a stored response, and requests whose process did not know the layout yet. */
    private boolean isRetiredRequest(Call call) {
        return call.stepCount == 0
                && call.isRoot()
                && call.childDueMillis == 0
                && !call.request.isReconciler()
                && context.topology.isRetired(context.info.service())
                && (call.attempt == null
                        || call.attempt.entry == null
                        || call.attempt.entry.call().output() == null);
    }

    private boolean isFenced(Call call) {
        return ((!call.query && parts.repair.isHoldingCommands()) || parts.replayGate.holdsCall(call))
                && !Reconciliations.isPartOfRepair(call);
    }

    /** Separate from {@link #tryStep}, which the JVM would deoptimize when it first links this lambda. */
    private void startLookup(Call call) {
        long startMillis = parts.inbox.getEarliestStartMillis(call);
        parts.repair.lookups.add(
                startMillis == 0
                        ? new StreamMessage.LookupItem(call.request, call.epoch)
                        : new StreamMessage.LookupItem(
                                RequestOrigin.ofPendingChild(call.request, call.ancestry, startMillis), call.epoch),
                (verdict, lookupEpoch) -> onLookedUp(call, verdict, lookupEpoch));
    }

    /** A repair finds the consequences that have started before its fence, and this refuses all others. */
    private void startCauseLookup(Call call, Cause cause) {
        parts.repair.lookups.addExact(StreamMessage.LookupItem.ofCause(cause), (verdict, lookupEpoch) -> {
            String effect = "effect " + Ids.formatEffectId(cause.effectId());
            if (verdict != Verdict.SURVIVING) {
                recordRefusal(call, cause, lookupEpoch, () -> refuseConsequence(call, effect));
            } else if (cause.epoch() < parts.repair.lookups.getExpiredEpoch()) {
                parts.runner.abort(
                        call,
                        Outcome.INVALID_REQUEST,
                        "a repair that is past retention may have undone its cause, " + effect);
            } else {
                call.causeEpoch = lookupEpoch;
                retryStep(call);
            }
        });
    }

    /** The consumer drops the message after the response, and a later repair may rely on the effect again. */
    private void recordRefusal(Call call, Cause cause, int epoch, Runnable onDurable) {
        long position = session.stream.append(new StreamRecord.ConsequenceRefused(
                epoch, cause.effectId(), call.key, call.handler, StreamRecord.MissedCommand.limitInput(call.input)));
        session.stream.awaitDurable(position, onDurable);
    }

    /** The id is assigned only now, since a call that has one is not looked up again. One that gets none is. */
    private void refuseConsequence(Call call, String effect) {
        if (call.hasEnded()) {
            return;
        }
        if (assignId(call, context.getMonotonicMillis())) {
            parts.runner.abort(call, Outcome.REQUEST_UNDONE, Cause.REFUSAL_PREFIX + effect);
        } else {
            parked.add(call);
        }
    }

    private void onLookedUp(Call call, Verdict verdict, int lookupEpoch) {
        boolean undone = verdict != Verdict.SURVIVING;
        if (parts.resumption.restartIfAborted(call, undone)) {
            retryStep(call);
        } else if (undone && call.cause != null && call.cause.kind() != Cause.Kind.RECONCILED && repeatsFailure(call)) {
            // The removal of a failed command gives no row, since its consumer has kept the message until now.
            recordRefusal(call, call.cause, lookupEpoch, () -> parts.runner.abortUndone(call, lookupEpoch));
        } else if (undone) {
            call.dropped = verdict == Verdict.DROPPED;
            parts.runner.abortUndone(call, lookupEpoch);
        } else {
            call.epoch = lookupEpoch;
            retryStep(call);
        }
    }

    private static boolean repeatsFailure(Call call) {
        CallJournal.Entry entry = call.attempt == null ? null : call.attempt.entry;
        RecordedOutput output = entry == null ? null : entry.call().output();
        return output != null && output.outcome() != Outcome.OK;
    }

    private void startStep(Call call, long nowMillis) {
        Attempt attempt = call.attempt;
        if (parts.crashGuard.holdsCall(call, nowMillis)) {
            parts.holds.endHold(call);
            parked.add(call);
        } else if (attempt != null && attempt.entry != null) {
            parts.holds.endHold(call);
            parts.resumption.resume(call, attempt, attempt.entry);
        } else if (attempt != null && !parts.effectLookups.canPairEmits(call, attempt)) {
            parts.holds.endHold(call); // The repair, for which this call waits, starts its work after the held calls.
            parked.add(call);
        } else if (attempt != null && !parts.crashGuard.admitsStep(call, attempt)) {
            parts.holds.endHold(call);
            if (call.getState() == Call.State.ADMITTING) {
                parked.add(call);
            }
        } else {
            lockKey(call, nowMillis);
        }
    }

    private void lockKey(Call call, long nowMillis) {
        KeyState key = parts.cache.getState(call.key);
        KeyReservation reservation = contention.findReservation(key);
        if (reservation != null && !call.queryHandler) {
            key.contendedUntilMillis = nowMillis + context.options.timeoutMillis();
        }
        if (needsConfirmationsFirst(call, key, nowMillis)) {
            parts.holds.endHold(call);
            call.enterState(Call.State.WAITING);
            parts.confirmations.awaitOtherCalls(call, () -> requestStep(call));
        } else if (key.locked) {
            contention.addLastWaiter(key, call);
        } else if (reservation != null && reservation.excludesCall(call)) {
            reservation.addWaiter(call);
        } else if (!parts.repair.compensate(key, Reconciliations.isPartOfRepair(call))) {
            parked.add(call);
        } else if (parts.reconciliations.holdsCall(call)) {
            parts.reconciliations.addWaiter(call, nowMillis);
        } else if (!assignId(call, nowMillis)) {
            parked.add(call);
        } else {
            key.locked = true;
            parts.replayGate.throttles.onAdmitted(call, nowMillis);
            parts.holds.endHold(call);
            ActiveStep step = new ActiveStep(parts, call, key, nowMillis);
            if (!call.query) {
                commandSteps.add(step);
            }
            parts.runner.runStep(step);
        }
    }

    /**
     * Returns whether the call must wait for its confirmations without the key. A reservation makes the key's other
     * commands depend on this call's log groups, so it is avoided if the step is likely to need one, or if other
     * commands are likely to wait for it.
     */
    private boolean needsConfirmationsFirst(Call call, KeyState key, long nowMillis) {
        return !call.queryHandler
                && !Confirmations.areOtherCallsConfirmed(call)
                && (nowMillis < key.contendedUntilMillis || writePredictor.predictsWrite(call));
    }

    /** Gives a client's request its id and epoch. Returns false if no id is available. */
    private boolean assignId(Call call, long nowMillis) {
        if (call.request.id() == Ids.NONE) {
            long id = context.ids.createId(context.clusterClock.getMillis(nowMillis), call.query);
            if (id == Ids.NONE) {
                return false;
            }
            call.request = new RequestInfo(id, Ids.NONE, call.request.principal(), call.request.traceId());
            if (call.cause != null) {
                session.clock.observeTimestamp(call.cause.timestamp());
            }
            Attempt attempt = call.attempt;
            if (attempt != null) {
                call.keyedRun = new KeyedRun(attempt.abortedRunId == Ids.NONE ? id : attempt.abortedRunId, id);
            }
            addOriginalMillis(call);
        } else if (call.attempt != null && call.isRoot() && call.request.parentId() == Ids.NONE) {
            addOriginalMillis(call); // A resumed command starts without an ancestry.
        } else if (call.origin instanceof Reconciliations.KeyQueue) {
            addOriginalMillis(call);
        }
        call.epoch = parts.repair.getEpoch();
        return true;
    }

    /** Marks a command or reconciler that the cluster of a restored backup may have run under another id. */
    private void addOriginalMillis(Call call) {
        List<Fork> forks = parts.policy.getPolicy().forks();
        if (forks.isEmpty()) {
            return;
        }
        long abortedRunId = call.attempt == null ? Ids.NONE : call.attempt.abortedRunId;
        long originalMillis = call.origin instanceof Reconciliations.KeyQueue queue
                ? forks.getLast().findReconcilerMillis(call.request.id(), queue.getEffect())
                : forks.getLast().findOriginalMillis(call.cause, abortedRunId);
        if (originalMillis != 0) {
            call.ancestry = Ancestry.createRoot(call.request.id(), context.info.service(), call.handler)
                    .withOriginalMillis(originalMillis);
        }
    }
}
