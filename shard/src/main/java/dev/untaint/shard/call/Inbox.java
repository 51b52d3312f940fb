package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.Rerun;
import dev.untaint.model.repair.Fork;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.CallMessage.WaitCause;
import dev.untaint.shard.outbox.ChildMarkers;
import dev.untaint.shard.outbox.Outbox;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts each delivered child request exactly once. A delivery is rejected while the child runs, by its marker after
 * that, and by its sender's watermark once the marker is deleted. The sender of a child that cannot go on is told why,
 * and delivers it again without limit. If its marker has no outcome, that delivery resumes it.
 */
public final class Inbox {
    /** A marker has only the outcome of a failure. */
    static final String FAILURE_MESSAGE = "its handler has failed";

    private static final Logger LOG = LoggerFactory.getLogger(Inbox.class);
    private static final long LOG_INTERVAL_MILLIS = 1_000;
    private static final int MAX_REASON_LENGTH = 300;

    /** Children that wait for a callee keep running. One handler may take half of these bounds. */
    private static final int MAX_RUNNING_CHILDREN = 20_000;

    private static final long MAX_RUNNING_INPUT_BYTES = 64 << 20;

    private static final class Usage {
        int childCount;
        long inputBytes;

        void add(int change, Call call) {
            childCount += change;
            inputBytes += (long) change * call.input.length;
        }

        boolean reachesShare(int divisor) {
            return childCount >= MAX_RUNNING_CHILDREN / divisor || inputBytes >= MAX_RUNNING_INPUT_BYTES / divisor;
        }
    }

    public final ChildMarkers markers;

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final Origin origin = new Origin() {
        @Override
        public void respond(Call call, CallOutput output) {
            if (output.outcome().isInterruption()) {
                // A closed session reports nothing: the last step may yet become durable, which the next one will know.
                session.execute(() -> onCallEnded(call, output));
            } else {
                onCallEnded(call, convertEnd(call, output));
            }
        }

        @Override
        public void keepAlive() {
            // The sender has no timeout: it delivers again.
        }

        @Override
        public void redirect(Call call, int ownerId) {
            // The sender's watermark is valid only for this shard, so the sender itself must deliver to the owner.
            removeRunningChild(call);
        }
    };

    private final Long2ObjectOpenHashMap<Call> running = new Long2ObjectOpenHashMap<>();
    private final Usage totalUsage = new Usage();
    private final Map<String, Usage> usageByHandler = new HashMap<>();
    private long logMillis = Long.MIN_VALUE;

    Inbox(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
        markers = new ChildMarkers(session, context);
    }

    public void onDeliver(CallMessage.Deliver delivery) {
        long childId = delivery.request().id();
        Call call = running.get(childId);
        if (call != null) {
            reportRunning(call);
            return;
        }
        if (!session.isRecovered() || session.isDraining()) {
            return;
        }
        long watermarkMillis = markers.updateWatermark(delivery);
        Outcome outcome;
        try {
            outcome = markers.findOutcome(childId);
        } catch (RuntimeException error) {
            session.onStoreError(error);
            return;
        }
        if (outcome != null && outcome != Outcome.OUTCOME_UNKNOWN) {
            reportEnd(childId, CallOutput.createFailure(outcome, FAILURE_MESSAGE), false);
        } else if (delivery.dueMillis() >= watermarkMillis) {
            startChild(delivery, outcome != null);
        } else if (context.ownsKey(delivery.key())) {
            reportWait(childId, WaitCause.BELOW_WATERMARK, "", 0);
        }
    }

    /** Tells the sender that the child with the root {@code call} takes long, so that it delivers others meanwhile. */
    void reportRunning(Call call) {
        if (call.waitReason == null) {
            reportWait(call.request.id(), WaitCause.RUNNING, "it is running on " + context.info.getName(), 0);
        } else {
            reportWait(
                    call.request.id(),
                    WaitCause.BLOCKED,
                    "it has started, and waits for a call: " + call.waitReason,
                    0);
        }
    }

    /** Returns the present time if {@code call} is the root of a child request that has no step, and else 0. */
    long getEarliestStartMillis(Call call) {
        boolean isUnstarted =
                call.childDueMillis != 0 && call.markerPosition == 0 && !Objects.requireNonNull(call.attempt).repeated;
        return isUnstarted ? context.getClusterMillis() : 0;
    }

    private void startChild(CallMessage.Deliver delivery, boolean repeated) {
        session.clock.observeTimestamp(delivery.timestamp());
        RequestInfo request = delivery.request();
        Rerun resubmission = request.findResubmission();
        if (resubmission != null
                && resubmission.isRestoredTimer(delivery.dueMillis() - Ids.getTimeMillis(request.id()))) {
            request = new RequestInfo(request.id(), request.parentId(), request.principal(), request.traceId());
        }
        Call call = new Call(
                origin, request, delivery.epoch(), "", delivery.key(), delivery.handler(), delivery.input(), false);
        call.childDueMillis = delivery.dueMillis();
        call.keyedRun = delivery.keyedRun();
        call.isBulk = delivery.bulk();
        List<Fork> forks = parts.policy.getPolicy().forks();
        call.ancestry = forks.isEmpty()
                ? delivery.ancestry()
                : forks.getLast().addOriginalMillis(delivery.ancestry(), request, delivery.dueMillis());
        call.attempt = new Attempt(new CallOwner.Sender());
        call.attempt.repeated = repeated;
        HandlerInfo handler = context.code.findHandler(call.handler);
        if (handler == null || handler.query()) {
            deferChild(call, context.info.getName() + " has no command handler " + call.handler);
        } else if (totalUsage.reachesShare(1) || getUsage(call).reachesShare(2)) {
            deferChild(call, context.info.getName() + " has too many running child requests");
        } else {
            running.put(call.request.id(), call);
            addUsage(1, call);
            parts.runner.startRoot(call);
        }
    }

    /**
     * Returns the end of a child request for its marker and its sender. If a retirement has failed it, that is an
     * interruption, which the sender lists. A reconciler's descendant has a worklist row instead.
     */
    static CallOutput convertEnd(Call call, CallOutput output) {
        boolean isRefused = DeploymentHistory.isRefusal(new RecordedOutput(output.outcome(), output.body()));
        return isRefused && !call.request.isReconcilerDescendant()
                ? CallOutput.createFailure(Outcome.UNAVAILABLE, output.getMessage())
                : output;
    }

    private void onCallEnded(Call call, CallOutput output) {
        session.stream.awaitDurable(call.markerPosition, () -> {
            removeRunningChild(call);
            long childId = call.request.id();
            boolean ended = !call.aborted || output.outcome() == Outcome.REQUEST_UNDONE;
            Outcome outcome = ended ? output.outcome() : Outcome.OUTCOME_UNKNOWN;
            if (Objects.requireNonNull(call.attempt).repeated) {
                markers.updateOutcome(childId, outcome);
            } else if (call.markerPosition != 0) {
                markers.add(childId, call.childDueMillis, outcome);
            }
            if (ended && call.dropped) {
                session.send(
                        Ids.getShardId(childId),
                        new CallMessage.ChildEnded(childId, outcome, false, Outbox.DROP_REASON));
            } else if (ended) {
                if (outcome != Outcome.OK && outcome != Outcome.REQUEST_UNDONE) {
                    logChildState(call, "failed with " + outcome, output.getMessage());
                }
                reportEnd(childId, output, call.saturated || parts.outbox.isSaturated() || parts.effects.isSaturated());
            } else if (output.outcome() == Outcome.PRINCIPAL_CONTAINED) {
                reportWait(childId, WaitCause.CONTAINED, output.getMessage(), getEarliestStartMillis(call));
            } else {
                deferChild(call, output.getMessage());
            }
        });
    }

    private void removeRunningChild(Call call) {
        running.remove(call.request.id());
        addUsage(-1, call);
    }

    private void addUsage(int change, Call call) {
        totalUsage.add(change, call);
        getUsage(call).add(change, call);
    }

    private Usage getUsage(Call call) {
        return usageByHandler.computeIfAbsent(call.handler, _ -> new Usage());
    }

    private void deferChild(Call call, String reason) {
        logChildState(call, "waits", reason);
        reportWait(call.request.id(), WaitCause.BLOCKED, reason, getEarliestStartMillis(call));
    }

    /** The sender knows every wait and failure, so the process log may skip those of a burst. */
    private void logChildState(Call call, String state, String message) {
        long now = context.getMonotonicMillis();
        if (now >= logMillis) {
            logMillis = now + LOG_INTERVAL_MILLIS;
            String detail = (call.handler + ": " + message).replaceAll("\\p{Cntrl}", " ");
            LOG.warn("child request {} {} in {}", Ids.formatRequestId(call.request.id()), state, detail);
        }
    }

    private void reportWait(long childId, WaitCause cause, String reason, long earliestStartMillis) {
        String shortReason = reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
        session.send(
                Ids.getShardId(childId),
                new CallMessage.ChildWaiting(childId, cause, shortReason, earliestStartMillis));
    }

    private void reportEnd(long childId, CallOutput output, boolean saturated) {
        String reason = output.outcome().isInterruption() ? output.getMessage() : "";
        session.send(Ids.getShardId(childId), new CallMessage.ChildEnded(childId, output.outcome(), saturated, reason));
    }
}
