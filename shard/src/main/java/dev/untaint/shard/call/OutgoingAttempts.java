package dev.untaint.shard.call;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.RejectedMessages;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Repeats each call of a resumable request until it has a reply. The callee's {@link CallJournal} makes that safe. A
 * call is sent again if the callee's shard has deferred it, or answers a poll without knowing it.
 *
 * <p>A child request waits without a limit. A client's request waits for the timeout: then a call of a query handler
 * fails, and any other suspends its caller until the client repeats it. The calls in progress bound every collection.
 * Nothing here is durable.
 */
public final class OutgoingAttempts {
    private static final long POLL_INTERVAL_MILLIS = 200;
    /** After this long without an answer to a poll, a shard gets only polls, and its calls count as waiting. */
    private static final long UNRESPONSIVE_MILLIS = 200;

    private static final long MIN_BACKOFF_MILLIS = 50;
    private static final long MAX_BACKOFF_MILLIS = 1_000;
    /** The timeouts for which a client's request waits during an exchange over HTTP that has started a command. */
    private static final long EXCHANGE_TIMEOUT_COUNT = 30;

    private static final long NEVER = Long.MAX_VALUE;

    /** One synchronous call, across all its attempts. */
    abstract static class Entry {
        final Call caller;
        final CallTarget target;

        private long startMillis = NEVER;
        private long attemptMillis;
        private long sentMillis;
        private long firstDeferralMillis = NEVER;
        private long backoffMillis;
        private long retryMillis;
        private int checkedEpoch;

        Entry(Call caller, CallTarget target) {
            this.caller = caller;
            this.target = target;
            checkedEpoch = caller.epoch;
        }

        abstract CallMessage.Invoke createInvoke(long callId);

        /** {@code heldMillis} is the time before the last attempt, which is no sign of overload. */
        abstract void onReply(CallMessage.Reply reply, long heldMillis);

        abstract void onTimeout(String reason);
    }

    private static final class Peer {
        final int shardId;
        /** By call id, the oldest first. */
        final Long2ObjectLinkedOpenHashMap<Entry> entries = new Long2ObjectLinkedOpenHashMap<>();

        long nextPollMillis = Long.MIN_VALUE;
        long pendingSinceMillis = NEVER;
        int waitingCount;

        Peer(int shardId) {
            this.shardId = shardId;
        }

        boolean isUnresponsive(long nowMillis) {
            return pendingSinceMillis <= nowMillis - UNRESPONSIVE_MILLIS;
        }
    }

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final Map<Integer, Peer> peers = new LinkedHashMap<>();

    private List<Entry> deferred = new ArrayList<>();
    private int waitingCount;

    OutgoingAttempts(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    /** Returns the number of calls that their callees have deferred, or whose callees do not answer. */
    public int getWaitingCount() {
        return waitingCount;
    }

    void start(Entry entry) {
        ShardInfo owner =
                Objects.requireNonNull(context.topology.findOwner(entry.target.service(), entry.target.key()));
        Peer peer = peers.computeIfAbsent(owner.id(), Peer::new);
        long callId = context.createMessageId();
        entry.caller.hasExchangeCommand |= !entry.target.queryHandler();
        entry.attemptMillis = context.getMonotonicMillis();
        entry.sentMillis = entry.attemptMillis;
        entry.startMillis = Math.min(entry.startMillis, entry.attemptMillis);
        peer.entries.put(callId, entry);
        if (!peer.isUnresponsive(entry.attemptMillis)) {
            sendAttempt(peer, callId, entry);
        }
    }

    void onReply(int senderId, CallMessage.Reply reply) {
        if (RejectedMessages.isSubstitute(reply)) {
            String reason = new CallOutput(reply.outcome(), reply.body()).getMessage();
            onDeferred(senderId, new CallMessage.Deferred(reply.callId(), reason, Timestamps.NONE));
            return;
        }
        Entry entry = removeEntry(senderId, reply.callId());
        if (entry != null) {
            entry.caller.waitReason = null;
            entry.onReply(reply, entry.sentMillis - entry.startMillis);
        }
    }

    public void onDeferred(int senderId, CallMessage.Deferred message) {
        Entry entry = removeEntry(senderId, message.callId());
        if (entry == null || entry.caller.hasEnded()) {
            return;
        }
        if (message.attemptWatermark() >= session.clock.getDurableTimestamp()
                && session.clock.observeTimestamp(message.attemptWatermark())) {
            session.clock.createTimestamp(context.getClusterMillis());
            session.stream.flush();
        }
        long now = context.getMonotonicMillis();
        entry.firstDeferralMillis = Math.min(entry.firstDeferralMillis, now);
        if (continueWaiting(entry, message.reason(), now - entry.firstDeferralMillis)) {
            entry.backoffMillis = Math.clamp(2 * entry.backoffMillis, MIN_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
            entry.retryMillis = now + entry.backoffMillis;
            deferred.add(entry);
        }
    }

    public void onMissingCalls(int senderId, long[] callIds) {
        Peer peer = peers.get(senderId);
        if (peer == null) {
            return;
        }
        peer.pendingSinceMillis = NEVER;
        peer.waitingCount = 0;
        for (long callId : callIds) {
            Entry entry = peer.entries.get(callId);
            if (entry != null && !entry.caller.hasEnded()) {
                entry.sentMillis = context.getMonotonicMillis();
                sendAttempt(peer, callId, entry);
            }
        }
    }

    /** Messages to or from {@code shardId} may have been lost. */
    public void onDisconnect(int shardId) {
        Peer peer = peers.get(shardId);
        if (peer != null && !peer.entries.isEmpty()) {
            peer.pendingSinceMillis = Math.min(peer.pendingSinceMillis, context.getMonotonicMillis());
            peer.nextPollMillis = Long.MIN_VALUE;
        }
    }

    public void onTick(long nowMillis) {
        waitingCount = deferred.size();
        List<Entry> entries = deferred;
        deferred = new ArrayList<>();
        for (Entry entry : entries) {
            if (!entry.caller.hasEnded() && nowMillis >= entry.retryMillis) {
                start(entry);
            } else if (!entry.caller.hasEnded()) {
                deferred.add(entry);
            }
        }
        for (Peer peer : peers.values()) {
            // Messages within the shard are never lost.
            if (!peer.entries.isEmpty() && peer.shardId != context.info.id()) {
                pollIfDue(peer, nowMillis);
                waitingCount += peer.waitingCount;
            }
        }
    }

    private void pollIfDue(Peer peer, long nowMillis) {
        long oldestMillis = peer.entries.get(peer.entries.firstLongKey()).attemptMillis;
        if (nowMillis < peer.nextPollMillis
                || (peer.pendingSinceMillis == NEVER && nowMillis - oldestMillis < POLL_INTERVAL_MILLIS)) {
            return;
        }
        peer.entries.values().removeIf(entry -> entry.caller.hasEnded());
        if (peer.isUnresponsive(nowMillis)) {
            ShardInfo shard = context.topology.findShard(peer.shardId);
            String reason = (shard == null ? "shard " + peer.shardId : shard.getName()) + " does not answer";
            peer.entries
                    .values()
                    .removeIf(entry -> !continueWaiting(
                            entry, reason, nowMillis - Math.max(entry.attemptMillis, peer.pendingSinceMillis)));
            peer.waitingCount = peer.entries.size();
        }
        peer.nextPollMillis = nowMillis + POLL_INTERVAL_MILLIS;
        peer.pendingSinceMillis = Math.min(peer.pendingSinceMillis, nowMillis);
        session.send(
                peer.shardId, new CallMessage.PollCalls(peer.entries.keySet().toLongArray()));
    }

    /** Returns false if the entry has timed out. */
    private boolean continueWaiting(Entry entry, String reason, long waitedMillis) {
        Call caller = entry.caller;
        // No repetition can continue an exchange that has failed after it has started a command.
        long timeoutCount = caller.isInExchange() && caller.hasExchangeCommand ? EXCHANGE_TIMEOUT_COUNT : 1;
        if (!caller.isInChildRequest() && waitedMillis >= timeoutCount * context.options.timeoutMillis()) {
            session.execute(() -> entry.onTimeout(reason));
            return false;
        }
        boolean first = caller.waitReason == null;
        caller.waitReason = reason;
        if (first && caller.childDueMillis != 0) {
            parts.inbox.reportRunning(caller);
        }
        // A call may wait for longer than a repair takes, and its callee may never look it up.
        if (entry.checkedEpoch < parts.repair.getEpoch()) {
            entry.checkedEpoch = parts.repair.getEpoch();
            parts.repair.lookups.add(caller.request, caller.epoch, (undone, epoch) -> {
                if (undone) {
                    parts.runner.abortUndone(caller, epoch);
                }
            });
        }
        return true;
    }

    private @Nullable Entry removeEntry(int shardId, long callId) {
        Peer peer = peers.get(shardId);
        return peer == null ? null : peer.entries.remove(callId);
    }

    private void sendAttempt(Peer peer, long callId, Entry entry) {
        session.send(
                peer.shardId,
                new CallMessage.ResumableInvoke(
                        entry.createInvoke(callId),
                        Topology.getSplitHash(entry.caller.key),
                        session.clock.getDurableTimestamp(),
                        entry.caller.keyedRun));
    }
}
