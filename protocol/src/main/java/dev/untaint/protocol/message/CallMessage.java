package dev.untaint.protocol.message;

import dev.untaint.model.codec.Tag;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages among shards. Each may be lost or reordered.  Tags 64-127. */
public sealed interface CallMessage extends ShardMessage {
    /** A message that the receiving shard answers. */
    sealed interface Request extends CallMessage {}

    /** A client's request, on its way to the owner of its key. If {@code resent}, an earlier copy may have started. */
    @Tag(64)
    record Forward(
            long callId,
            String key,
            String handler,
            String principal,
            TraceId traceId,
            byte[] input,
            @Nullable String idempotencyKey,
            long inputDigest,
            boolean resent,
            @Nullable Cause cause)
            implements Request {
        /** Creates a request without a cause. */
        public Forward(
                long callId,
                String key,
                String handler,
                String principal,
                TraceId traceId,
                byte[] input,
                @Nullable String idempotencyKey,
                long inputDigest,
                boolean resent) {
            this(callId, key, handler, principal, traceId, input, idempotencyKey, inputDigest, resent, null);
        }
    }

    /**
     * A synchronous call.
     *
     * @param callId unique for the sender, also across restarts
     * @param queryHandler the kind of handler that the caller expects, which decided what the caller waited for
     * @param callerConfirmed whether the records of all steps that led to this call are durable; if false, the callee
     *     records no write before a {@link CallerConfirm}
     * @param callBudget how many further calls the callee's subtree may make
     * @param timestamp of the sender's hybrid logical clock, as in a reply and a delivery; 0 in a query
     * @param replayable whether the request's root handler is resubmittable
     * @param bulk that of the {@link Deliver} of the request
     */
    @Tag(65)
    record Invoke(
            long callId,
            RequestInfo request,
            int epoch,
            String callPath,
            String key,
            String handler,
            boolean queryHandler,
            boolean callerConfirmed,
            byte[] input,
            int callBudget,
            long timestamp,
            boolean replayable,
            Ancestry ancestry,
            boolean bulk)
            implements Request {
        /** Creates a call of a request whose ancestry is unknown. */
        public Invoke(
                long callId,
                RequestInfo request,
                int epoch,
                String callPath,
                String key,
                String handler,
                boolean queryHandler,
                boolean callerConfirmed,
                byte[] input,
                int callBudget,
                long timestamp,
                boolean replayable) {
            this(
                    callId,
                    request,
                    epoch,
                    callPath,
                    key,
                    handler,
                    queryHandler,
                    callerConfirmed,
                    input,
                    callBudget,
                    timestamp,
                    replayable,
                    Ancestry.NONE,
                    false);
        }
    }

    /**
     * The end of a synchronous call. In a query, {@code REQUEST_UNDONE} means that it must restart in {@code epoch}.
     *
     * @param body the output, or the UTF-8 message of a failure
     * @param confirmed false if a {@link Confirm} follows
     * @param callCount the calls that the callee's subtree made
     * @param pausedMillis the time spent in sleeps and fences, which is no sign of overload
     * @param saturated a shard in the subtree has a backlog, so the root must admit fewer commands
     * @param mayHaveOutputs false only if the subtree has written, sent and emitted nothing, and never will
     * @param mayHaveOrphans a call in the subtree may still run, because its caller has stopped waiting for it
     */
    @Tag(66)
    record Reply(
            long callId,
            Outcome outcome,
            byte[] body,
            int epoch,
            boolean underRepair,
            boolean confirmed,
            int callCount,
            long pausedMillis,
            boolean saturated,
            boolean mayHaveOutputs,
            boolean mayHaveOrphans,
            long timestamp)
            implements CallMessage {}

    /** The response to a {@link Forward}. */
    @Tag(67)
    record ForwardReply(long callId, Outcome outcome, long requestId, int epoch, boolean underRepair, byte[] body)
            implements CallMessage {}

    /** The reads of these calls' subtrees are durable, or else may have been lost. It may overtake a reply. */
    @Tag(68)
    record Confirm(long[] callIds, boolean durable) implements CallMessage {}

    /** The records of all steps that led to these calls are durable, or else may have been lost. */
    @Tag(72)
    record CallerConfirm(long[] callIds, boolean durable) implements CallMessage {}

    /** Asks for a {@link CallerConfirm}, which may have been lost or gone to the key's former owner. */
    @Tag(73)
    record CallerConfirmRequest(long callId) implements CallMessage {}

    /** The call or forwarded request is still in progress, which restarts the sender's timeout. */
    @Tag(69)
    record KeepAlive(long callId) implements CallMessage {}

    /**
     * A child request.
     *
     * @param watermarkMillis the sender has durably completed all its child requests for this receiver that were due
     *     earlier, and creates no more of them
     * @param bulk the child or an ancestor was held or recovered, so what it sends and emits throttles no command
     */
    @Tag(70)
    record Deliver(
            RequestInfo request,
            int epoch,
            String key,
            String handler,
            byte[] input,
            long dueMillis,
            long watermarkMillis,
            long timestamp,
            @Nullable KeyedRun keyedRun,
            Ancestry ancestry,
            boolean bulk)
            implements Request {
        /** Creates the delivery of a child whose ancestry is unknown. */
        public Deliver(
                RequestInfo request,
                int epoch,
                String key,
                String handler,
                byte[] input,
                long dueMillis,
                long watermarkMillis,
                long timestamp,
                @Nullable KeyedRun keyedRun) {
            this(
                    request,
                    epoch,
                    key,
                    handler,
                    input,
                    dueMillis,
                    watermarkMillis,
                    timestamp,
                    keyedRun,
                    Ancestry.NONE,
                    false);
        }
    }

    /** The child request has ended, and will never start again. */
    @Tag(71)
    record ChildEnded(long childId, Outcome outcome, boolean saturated, String interruptionReason)
            implements CallMessage {}

    /** A call that has not started, passed on by a former owner of its key. The replies go to {@code senderNodeId}. */
    @Tag(90)
    record RedirectedInvoke(int senderNodeId, Invoke invoke) implements Request {}

    /** Like {@link RedirectedInvoke}, for a client's request. */
    @Tag(91)
    record RedirectedForward(int senderNodeId, Forward forward) implements Request {}

    /** Asks which of the sender's attempts of resumable calls the receiver does not run. */
    @Tag(74)
    record PollCalls(long[] callIds) implements Request {}

    @Tag(75)
    record MissingCalls(long[] callIds) implements CallMessage {}

    /**
     * An attempt of a call in a child request, or in a command with an idempotency key. It may be sent any number of
     * times, and gets a confirmed {@link Reply}, or {@link Deferred}.
     *
     * @param attemptTimestamp no later {@link OwnersEnded} about the caller has a lower timestamp
     */
    @Tag(76)
    record ResumableInvoke(
            Invoke invoke,
            int callerSplitHash,
            long attemptTimestamp,
            @Nullable KeyedRun keyedRun) implements Request {}

    /** The attempt has ended, but not the call. The next attempt needs a timestamp above {@code attemptWatermark}. */
    @Tag(77)
    record Deferred(long callId, String reason, long attemptWatermark) implements CallMessage {}

    /** Asks which of these resumable calls the receiver will never repeat. */
    @Tag(78)
    record CheckOwners(List<OwnedCall> calls) implements Request {}

    /** Asks which of these calls are not running on the receiver. */
    @Tag(192)
    record CheckCallers(long checkId, List<CallId> ids) implements Request {}

    @Tag(193)
    record CallersChecked(long checkId, List<CallId> endedIds) implements CallMessage {}

    record OwnedCall(CallId id, int callerSplitHash) {}

    @Tag(79)
    record OwnersEnded(List<CallId> ids, long timestamp) implements CallMessage {}

    /**
     * Asks a shard for the attempted effects of a command's aborted runs that {@code run} has not consumed, and whether
     * {@code requestId} or the root of {@code run} is running. The receiver must have finished the repair {@code
     * epoch}.
     */
    @Tag(95)
    record FindUnpairedEffects(long lookupId, int layoutVersion, int epoch, KeyedRun run, long requestId)
            implements Request {}

    /** A shard of another service gets no {@code types}. */
    @Tag(96)
    record UnpairedEffects(long lookupId, long requestId, List<UnpairedType> types, boolean running)
            implements CallMessage {}

    /** {@code runId} is the last run that has such an effect of {@code type}. */
    record UnpairedType(String type, long runId) {
        /** Stands for all types, if the effects of the earlier runs may have expired. */
        public static final String EXPIRED_TYPE = "";
    }

    /**
     * The child request will not end soon. Its sender delivers others meanwhile, and this one again later.
     *
     * @param earliestStartMillis a time before which the child has no step, or 0
     */
    @Tag(80)
    record ChildWaiting(long childId, WaitCause cause, String reason, long earliestStartMillis)
            implements CallMessage {}

    /** Why a delivered child request has not ended. */
    enum WaitCause {
        RUNNING,
        /** It needs a handler, a shard or capacity that is missing. */
        BLOCKED,
        CONTAINED,
        /** The sender's watermark has passed it, so it does not run. */
        BELOW_WATERMARK
    }

    /** Asks whether the receiving process serves the shard. */
    @Tag(100)
    record Probe() implements CallMessage {}

    @Tag(101)
    record ProbeReply() implements CallMessage {}

    /**
     * The call or forwarded request takes no step, and never will under this id, because the receiving process does
     * not serve the shard now. For a probe, {@code callId} is 0.
     *
     * @param finishingCalls the shard still takes the calls of the requests that it runs
     * @param reason empty while waiting is likely to help
     * @param started it is a command with an idempotency key that has started, and that the next owner can resume
     */
    @Tag(102)
    record Refused(long callId, boolean finishingCalls, String reason, boolean started) implements CallMessage {}
}
