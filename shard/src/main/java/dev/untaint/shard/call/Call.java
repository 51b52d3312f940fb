package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.model.step.StepParameters;
import dev.untaint.shard.stream.ShardContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one call on this shard. Owner thread only.
 *
 * <pre>
 * ADMITTING -> RUNNING -> WAITING -> ADMITTING ...    a step, then its callees, its sleep or its confirmations
 * RUNNING -> WAITING -> ENDED                         the last step, then the log
 * ADMITTING -> WAITING -> ADMITTING                   confirmations before the step
 * any state -> ENDED                                  an abort
 * </pre>
 *
 * <p>An ended call may linger in queues, whose consumers skip it.
 */
public final class Call {
    /** The epoch of a client's request before its first step. */
    public static final int NO_EPOCH = -1;

    static final long NO_DEADLINE = Long.MAX_VALUE;
    static final long NOT_HELD = Long.MIN_VALUE;

    enum State {
        ADMITTING,
        RUNNING,
        WAITING,
        ENDED;

        boolean canPrecede(State next) {
            return switch (this) {
                case ADMITTING -> next != ADMITTING;
                case RUNNING -> next == WAITING || next == ENDED;
                case WAITING -> next == ADMITTING || next == ENDED;
                case ENDED -> false;
            };
        }
    }

    final Origin origin;
    final String path;
    public final String key;
    public final String handler;
    public final byte[] input;
    final boolean queryHandler;
    /** Whether the request is a query. */
    final boolean query;

    final CallTranscript transcript = new CallTranscript();

    /** Has no id before the first step of a client's request. */
    public RequestInfo request;

    public int epoch;
    /** The newest epoch that the call has heard of, which the shard must reach before the next step. */
    public int requiredEpoch;
    /** Present in a resumable call: one of a child request, or of a command with an idempotency key. */
    @Nullable Attempt attempt;

    @Nullable KeyedRun keyedRun;
    /** As the sender or the caller has passed it. See {@link #getAncestry}. */
    Ancestry ancestry = Ancestry.NONE;
    /** The call is part of a bulk child request, so its sends and emits are bulk entries of the outbox too. */
    boolean isBulk;
    /** Present in the root call of a consequence. */
    @Nullable Cause cause;

    /** No repair up to this epoch has revoked {@link #cause}. */
    int causeEpoch;

    /** The call has ended without its last step, or before that was durable. */
    boolean aborted;
    /** The call is the root of a child request that a repair has dropped, although it is no member. */
    boolean dropped;
    /** The call is aborted because its shard moves, and the next owner can resume it. */
    public boolean leftToNextOwner;
    /** Nonzero for the root of a child request. */
    public long childDueMillis;

    private State state = State.WAITING;
    /** The position in {@link CallRunner}'s list. */
    int index;

    @Nullable Execution execution;
    /** The handler has returned, failed or been aborted. */
    boolean executionEnded;

    @Nullable ActiveStep step;

    int stepCount;
    List<CallOutput> callOutputs = List.of();

    /** Must be durable before the call replies. */
    long writePosition;
    /** Must be durable before the call counts as confirmed. */
    long readPosition;
    /** Of a callee's last record, if only a replay needs it. It delays the confirmation, but not the reply. */
    long endPosition;
    /** The request's root handler is resubmittable, so the request is acknowledged only with all its records. */
    boolean replayable;
    /** The last record that has changed a child request's marker, or 0. */
    long markerPosition;

    /** The recorded steps that wrote, sent or emitted, and the command callees that are not known to have done none. */
    int outputSourceCount;

    /** A step has been committed, so the call must not start again. */
    boolean committed;

    /** Why a callee of this call of a child request does not answer. */
    @Nullable String waitReason;

    /** {@link CallerChecks} has the call among its anchors. */
    boolean isAnchor;

    /** {@link CallerChecks} has found the call's anchor running. */
    boolean hasCheckedAnchor;

    int unconfirmedCalleeCount;

    /** The records of the steps that led to this call are durable. */
    boolean callerConfirmed = true;

    Confirmations.@Nullable Wait confirmationWait;
    /** The reply has been sent, and only its confirmation is outstanding. */
    boolean replied;

    int callBudget;
    int callCount;
    int nextCalleeIndex;
    /** See {@link StepDetails#mayHaveOrphans}. */
    public boolean mayHaveOrphans;
    /** The resumable call has called a command since it has last opened an exchange over HTTP. */
    boolean hasExchangeCommand;

    public boolean underRepair;
    public boolean saturated;
    public long pausedMillis;

    long deadlineMillis = NO_DEADLINE;
    long keepAliveMillis;
    long heldSinceMillis = NOT_HELD;

    public Call(
            Origin origin,
            RequestInfo request,
            int epoch,
            String path,
            String key,
            String handler,
            byte[] input,
            boolean queryHandler) {
        this.origin = origin;
        this.request = request;
        this.epoch = epoch;
        this.requiredEpoch = epoch;
        this.path = path;
        this.key = key;
        this.handler = handler;
        this.input = input;
        this.queryHandler = queryHandler;
        this.query = epoch == NO_EPOCH ? queryHandler : Ids.isQuery(request.id());
    }

    State getState() {
        return state;
    }

    /** Throws {@link IllegalStateException} unless the class comment allows the transition to {@code next}. */
    void enterState(State next) {
        if (!state.canPrecede(next)) {
            throw new IllegalStateException(
                    "a call of handler " + handler + " cannot go from " + state + " to " + next);
        }
        state = next;
    }

    /** Makes the root call of a client's command resumable. */
    public void setIdempotencyKey(String idempotencyKey, long inputDigest, boolean resent) {
        long digest = inputDigest != 0 ? inputDigest : CallOwner.Client.digestInput(input);
        attempt = new Attempt(IdempotencyKeys.listSpellings(idempotencyKey).stream()
                .map(spelling -> CallOwner.Client.create(spelling, request.principal(), key, handler, digest))
                .toList());
        attempt.resent = resent;
    }

    /** Makes the root call of a client's command a consequence. No repair revokes an effect with a reconciler. */
    public void setCause(@Nullable Cause effect) {
        if (effect != null && !query) {
            cause = effect;
            causeEpoch = effect.kind() == Cause.Kind.RECONCILED ? Integer.MAX_VALUE : effect.epoch();
            requiredEpoch = effect.epoch();
        }
    }

    StepParameters.Mode getMode() {
        if (query) {
            return StepParameters.Mode.QUERY;
        }
        return queryHandler ? StepParameters.Mode.QUERY_IN_COMMAND : StepParameters.Mode.COMMAND;
    }

    /** Returns null if the service has the handler, and of the expected kind. */
    @Nullable String findHandlerError(ShardContext context) {
        return HandlerInfo.findError(context.code.findHandler(handler), context.info.service(), handler, queryHandler);
    }

    boolean isRoot() {
        return path.isEmpty();
    }

    /** Returns false only if the subtree's steps so far, and all its running callees, write, send and emit nothing. */
    boolean mayHaveOutputs() {
        return outputSourceCount > 0 || followsAbortedRun();
    }

    /** An effect of the aborted run may have been executed, so no response may say that nothing has happened. */
    private boolean followsAbortedRun() {
        return attempt != null && attempt.abortedRunId != Ids.NONE;
    }

    /** Returns whether the call is a client's attempt that has yet to take over, or to rule out, an earlier one. */
    boolean mayFollowEarlierAttempt() {
        return attempt != null
                && attempt.owner instanceof CallOwner.Client
                && (!attempt.loaded || attempt.entry != null || followsAbortedRun());
    }

    /** Returns whether this attempt has run a step, or the cluster has repeated one that may have. */
    public boolean hasStarted() {
        return stepCount > 0 || (attempt != null && attempt.resent);
    }

    /** Returns whether no other attempt could go on, because the end of an exchange over HTTP is not recorded. */
    boolean isInExchange() {
        return (attempt != null && attempt.awaitsEvent) || (execution != null && execution.isInExchange());
    }

    /** Returns whether another attempt could continue the call after its last record. */
    boolean canBeDeferred() {
        return attempt != null
                && !attempt.hasIncompleteRecord
                && (execution == null || execution.canResume())
                && !isInExchange();
    }

    boolean isInChildRequest() {
        return request.parentId() != Ids.NONE;
    }

    /** Returns whether nothing would repeat the call's remaining work, so that it waits through any outage. */
    boolean mustFinish() {
        return committed && isInChildRequest();
    }

    boolean hasEnded() {
        return state == State.ENDED;
    }

    /** Returns that of the request. {@code service} is this shard's. */
    Ancestry getAncestry(String service) {
        return !query
                        && isRoot()
                        && request.parentId() == Ids.NONE
                        && ancestry.entries().isEmpty()
                ? Ancestry.createRoot(request.id(), service, handler)
                : ancestry;
    }
}
