package dev.untaint.core.shard.call;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.message.CallMessage;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.step.CallTarget;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries the calls of child requests to their callees, however long that takes. No client would repeat such a call.
 *
 * <p>A call is sent only on a link that the callee's process has recently confirmed, and that process remembers each
 * call of the link until it is settled ({@link IncomingLinks}). So a lost call or reply is sent again, and a call that
 * the callee has deferred is tried again later. Only if the process ends with a call open is its outcome unknown.
 *
 * <pre>
 * unsent -> open -> answered, or interrupted
 *           open -> deferred -> unsent
 * </pre>
 *
 * <p>The calls in progress bound every collection. Nothing here is durable.
 */
public final class OutgoingLinks {
    /** A process that has answered this recently is assumed to be alive. */
    private static final long FRESH_MILLIS = 250;

    private static final long SYNC_INTERVAL_MILLIS = 200;

    /** After this long without an answer to a sync, the link's calls count as waiting. */
    private static final long SILENCE_MILLIS = 250;

    private static final long MIN_BACKOFF_MILLIS = 50;
    private static final long MAX_BACKOFF_MILLIS = 1_000;

    /** One synchronous call, across all its attempts. */
    abstract static class LinkedCall {
        final Call caller;
        final CallTarget target;
        private long backoffMillis;
        private long retryMillis;
        private int checkedEpoch;

        LinkedCall(Call caller, CallTarget target) {
            this.caller = caller;
            this.target = target;
            checkedEpoch = caller.epoch;
        }

        abstract CallMessage.Invoke createInvoke(long callId);

        abstract void onReply(CallMessage.Reply reply);
    }

    private static final class Link {
        final int nodeId;
        final List<LinkedCall> unsent = new ArrayList<>();

        /** By call id, in ascending order. */
        final Long2ObjectLinkedOpenHashMap<LinkedCall> open = new Long2ObjectLinkedOpenHashMap<>();

        long linkId;
        long closedLinkId;
        long freshUntilMillis = Long.MIN_VALUE;
        long nextSyncMillis = Long.MIN_VALUE;

        /** When the earliest unanswered sync was sent. */
        long unansweredSinceMillis = Long.MAX_VALUE;

        long answeredSequence;

        /** A sync with a greater sequence tells the callee of all settled calls. */
        long settledSequence;

        Link(int nodeId) {
            this.nodeId = nodeId;
        }

        boolean needsSync() {
            return !unsent.isEmpty() || !open.isEmpty() || answeredSequence < settledSequence;
        }
    }

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final long sessionId;
    private final Map<Integer, Link> links = new LinkedHashMap<>();
    private List<LinkedCall> deferred = new ArrayList<>();
    private int waitingCount;

    OutgoingLinks(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
        sessionId = context.createMessageId();
    }

    /** Returns the number of calls that their callees have deferred, or whose callees do not answer. */
    public int getWaitingCount() {
        return waitingCount;
    }

    void start(LinkedCall call) {
        ShardInfo owner = Objects.requireNonNull(context.topology.findOwner(call.target.service(), call.target.key()));
        Link link = links.computeIfAbsent(owner.id(), Link::new);
        long now = context.getMonotonicMillis();
        if (isLocal(link) || (now < link.freshUntilMillis && link.linkId != link.closedLinkId)) {
            openCall(link, call);
        } else {
            link.unsent.add(call);
            if (link.unsent.size() == 1) {
                sendSync(link, now);
            }
        }
    }

    void onReply(int senderNodeId, CallMessage.Reply reply) {
        LinkedCall call = settleCall(senderNodeId, reply.callId());
        if (call != null) {
            call.caller.waitReason = null;
            call.onReply(reply);
        }
    }

    public void onDeferred(int senderNodeId, CallMessage.Deferred message) {
        LinkedCall call = settleCall(senderNodeId, message.callId());
        if (call != null) {
            call.backoffMillis = Math.clamp(2 * call.backoffMillis, MIN_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
            call.retryMillis = context.getMonotonicMillis() + call.backoffMillis;
            deferred.add(call);
            setWaitReason(call, message.reason());
        }
    }

    public void onLinkState(int senderNodeId, CallMessage.LinkState state) {
        Link link = links.get(senderNodeId);
        if (link == null || state.sessionId() != sessionId || state.sequence() <= link.answeredSequence) {
            return;
        }
        link.answeredSequence = state.sequence();
        link.unansweredSinceMillis = Long.MAX_VALUE;
        link.freshUntilMillis = context.getMonotonicMillis() + FRESH_MILLIS;
        if (link.linkId != state.linkId()) {
            link.linkId = state.linkId();
            interruptOpenCalls(link);
        }
        for (long callId : state.missingCallIds()) {
            LinkedCall call = link.open.get(callId);
            if (call != null) {
                sendInvoke(link, callId, call);
            }
        }
        if (state.closed()) {
            link.closedLinkId = state.linkId();
        } else if (link.linkId != link.closedLinkId) {
            link.unsent.stream().filter(call -> !call.caller.hasEnded()).forEach(call -> openCall(link, call));
            link.unsent.clear();
        }
    }

    public void onLinkClosed(int senderNodeId, long linkId) {
        Link link = links.computeIfAbsent(senderNodeId, Link::new);
        if (link.linkId == linkId) {
            link.closedLinkId = linkId;
        }
        sendSync(link, context.getMonotonicMillis());
    }

    public void onDisconnect(int nodeId) {
        Link link = links.get(nodeId);
        if (link != null) {
            link.freshUntilMillis = Long.MIN_VALUE;
        }
    }

    public void onTick(long nowMillis) {
        waitingCount = deferred.size();
        retryDeferredCalls(nowMillis);
        for (Link link : links.values()) {
            link.unsent.removeIf(call -> call.caller.hasEnded());
            if (!isLocal(link) && link.needsSync() && nowMillis >= link.nextSyncMillis) {
                sendSync(link, nowMillis);
            }
            boolean silent = link.unansweredSinceMillis <= nowMillis - SILENCE_MILLIS;
            if (silent || (link.linkId != 0 && link.linkId == link.closedLinkId)) {
                String reason = getName(link) + (silent ? " does not answer" : " is stopping");
                Stream.concat(link.unsent.stream(), link.open.values().stream()).forEach(call -> {
                    waitingCount++;
                    setWaitReason(call, reason);
                    abortIfUndone(call);
                });
            }
        }
    }

    private void retryDeferredCalls(long nowMillis) {
        List<LinkedCall> calls = deferred;
        deferred = new ArrayList<>();
        for (LinkedCall call : calls) {
            if (call.caller.hasEnded()) {
                continue;
            }
            abortIfUndone(call);
            if (nowMillis >= call.retryMillis) {
                start(call);
            } else {
                deferred.add(call);
            }
        }
    }

    /** A call may wait for longer than a repair takes, and its callee may never look it up. */
    private void abortIfUndone(LinkedCall call) {
        Call caller = call.caller;
        if (call.checkedEpoch < parts.repair.getEpoch() && !caller.hasEnded()) {
            call.checkedEpoch = parts.repair.getEpoch();
            parts.repair.lookups.add(caller.request, caller.epoch, (undone, _) -> {
                if (undone) {
                    parts.runner.abortUndone(caller);
                }
            });
        }
    }

    private void setWaitReason(LinkedCall call, String reason) {
        Call caller = call.caller;
        boolean first = caller.waitReason == null;
        caller.waitReason = reason;
        if (first && caller.isRoot() && !caller.hasEnded()) {
            parts.inbox.reportRunning(caller);
        }
    }

    private void interruptOpenCalls(Link link) {
        List<LinkedCall> calls = List.copyOf(link.open.values());
        link.open.clear();
        calls.forEach(call ->
                parts.runner.abort(call.caller, Outcome.OUTCOME_UNKNOWN, getName(link) + " has crashed during a call"));
    }

    private @Nullable LinkedCall settleCall(int nodeId, long callId) {
        Link link = links.get(nodeId);
        if (link == null) {
            return null;
        }
        LinkedCall call = link.open.remove(callId);
        if (call != null) {
            link.settledSequence = context.createMessageId();
        }
        return call;
    }

    private void openCall(Link link, LinkedCall call) {
        long callId = context.createMessageId();
        link.open.put(callId, call);
        sendInvoke(link, callId, call);
    }

    private void sendInvoke(Link link, long callId, LinkedCall call) {
        session.send(link.nodeId, new CallMessage.LinkInvoke(link.linkId, call.createInvoke(callId)));
    }

    private void sendSync(Link link, long nowMillis) {
        link.nextSyncMillis = nowMillis + SYNC_INTERVAL_MILLIS;
        link.unansweredSinceMillis = Math.min(link.unansweredSinceMillis, nowMillis);
        session.send(
                link.nodeId,
                new CallMessage.LinkSync(
                        sessionId, context.createMessageId(), link.open.keySet().toLongArray(), link.closedLinkId));
    }

    /** Messages within the process are never lost. */
    private boolean isLocal(Link link) {
        return link.nodeId == context.info.id();
    }

    private String getName(Link link) {
        ShardInfo shard = context.topology.findShard(link.nodeId);
        return shard == null ? "node " + link.nodeId : shard.getName();
    }
}
