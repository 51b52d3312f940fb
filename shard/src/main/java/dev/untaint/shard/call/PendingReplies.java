package dev.untaint.shard.call;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.Clock;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.message.CallMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls and forwarded requests that other shards have yet to answer.
 *
 * <p>A command that has been sent and gets no answer has an unknown outcome. So once a shard has refused a call or
 * failed to answer, calls for it are <b>held</b> until one of the processes that may own it has answered a probe. A
 * held call outlasts a failover or a restart, and otherwise fails without having run. Each attempt has an id of its
 * own, so a late answer to an earlier one is ignored.
 *
 * <pre>
 * held -> sent -> answered      sent -> held, if it was refused, or is lost and repeatable      either -> failed
 * </pre>
 */
public final class PendingReplies {
    private static final long DEADLINE_CHECK_MILLIS = 250;
    /** After this long, a held call fails as soon as its shard is known to be still unavailable. */
    private static final long OUTAGE_MILLIS = 5_000;
    /** It still waits this long, for the answer of a new owner. */
    private static final long MIN_HOLD_MILLIS = 200;
    /** A process that has handed a shard over has answered all its calls, but those answers may still be in transit. */
    private static final long PREVIOUS_OWNER_TIMEOUT_MILLIS = 750;
    /** A process that has refused a probe answers it once it serves, so a repetition only replaces a lost probe. */
    private static final long PROBE_INTERVAL_MILLIS = 200;
    /** Bounds the damage of a call that makes its receiver fail. */
    private static final int MAX_LOST_ATTEMPTS = 2;

    /** Sends a message to a shard. */
    @FunctionalInterface
    public interface Sender {
        void send(int shardId, CallMessage message);
    }

    /** What waits for one answer. */
    public abstract static class Entry {
        public final int nodeId;
        final boolean command;
        long callId;
        /** The time in which the entry was held, which is no sign of overload. */
        long heldMillis;

        private final boolean repeatable;
        private long deadlineMillis;
        private long heldSinceMillis;
        private int lostAttemptCount;
        private boolean held;
        private boolean refused;

        /** A process has started the entry, and left it to the next owner. */
        private boolean handedOver;

        /** A {@code repeatable} entry is sent again even if an earlier attempt may have run. */
        protected Entry(int nodeId, boolean command, boolean repeatable) {
            this.nodeId = nodeId;
            this.command = command;
            this.repeatable = repeatable;
        }

        /** Returns whether a process may have started the entry. */
        protected boolean mayHaveStarted() {
            return !held || lostAttemptCount > 0 || handedOver;
        }

        /** Returns whether the receiver may write, send or emit for this entry. */
        protected boolean mayHaveOutputs() {
            return (command && !held) || hasLostCommandAttempt();
        }

        /** Returns whether an attempt of a command may have run before the one that is answered. */
        protected boolean hasLostCommandAttempt() {
            return command && (lostAttemptCount > 0 || handedOver);
        }

        /** Returns whether only a confirmation is missing. Such an entry is never sent again. */
        protected boolean hasReply() {
            return false;
        }

        protected abstract CallMessage createMessage(long attemptCallId);

        /** The entry has been removed, and its answer may never come. */
        protected abstract void fail(String reason);
    }

    private static final class Outage {
        final long startMillis;
        final Set<Entry> heldEntries = new LinkedHashSet<>();
        long probeMillis;
        /** The owner answers, and still takes the calls of the requests that it runs. */
        boolean finishingCalls;

        Outage(long startMillis) {
            this.startMillis = startMillis;
            probeMillis = startMillis - PROBE_INTERVAL_MILLIS;
        }
    }

    private final Clock clock;
    private final long timeoutMillis;
    private final LongSupplier createCallId;
    private final Sender sender;
    private final Supplier<Topology> topology;
    private final Int2ObjectOpenHashMap<Outage> outages = new Int2ObjectOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<Entry> entries = new Long2ObjectLinkedOpenHashMap<>();
    private int heldCount;
    private long tickMillis;
    private long deadlineCheckMillis = Long.MIN_VALUE;

    public PendingReplies(
            Clock clock, long timeoutMillis, LongSupplier createCallId, Sender sender, Supplier<Topology> topology) {
        this.clock = clock;
        this.timeoutMillis = timeoutMillis;
        this.createCallId = createCallId;
        this.sender = sender;
        this.topology = topology;
        tickMillis = clock.getMonotonicMillis();
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    public void start(Entry entry) {
        assignCallId(entry);
        Outage outage = outages.get(entry.nodeId);
        if (outage == null || outage.finishingCalls) {
            sender.send(entry.nodeId, entry.createMessage(entry.callId));
        } else {
            sendProbeIfDue(entry.nodeId, holdEntry(entry));
        }
    }

    public @Nullable Entry find(long callId) {
        return entries.get(callId);
    }

    public @Nullable Entry remove(long callId) {
        Entry entry = entries.remove(callId);
        if (entry != null && entry.held) {
            outages.get(entry.nodeId).heldEntries.remove(entry);
            heldCount--;
        }
        return entry;
    }

    /** Restarts the timeout. It starts at the next check, which saves a clock reading per call. */
    public void keepAlive(long callId) {
        Entry entry = entries.get(callId);
        if (entry != null) {
            entry.deadlineMillis = 0;
        }
    }

    public void onProbeReply(int shardId) {
        Outage outage = outages.remove(shardId);
        if (outage != null) {
            sendHeldEntries(outage, _ -> true);
        }
    }

    public void onRefused(int shardId, CallMessage.Refused refusal) {
        Entry entry = entries.get(refusal.callId());
        Outage outage = outages.get(shardId);
        if (entry != null && !entry.held && !entry.hasReply()) {
            entry.refused = true;
            entry.handedOver |= refusal.started();
            assignCallId(entry);
            holdEntry(entry).finishingCalls = refusal.finishingCalls();
        } else if (outage != null && refusal.finishingCalls()) {
            outage.finishingCalls = true;
            sendHeldEntries(outage, held -> !held.refused);
        } else if (outage != null && !refusal.reason().isEmpty()) {
            failHeldEntries(outage, refusal.reason());
        }
    }

    /** A late reply ends the outage that the silence has started, as the reply to a probe does. */
    public void setResponsive(int shardId, boolean isResponsive) {
        if (isResponsive) {
            onProbeReply(shardId);
        } else {
            onUnresponsive(shardId);
        }
    }

    private void onUnresponsive(int shardId) {
        getOutage(shardId).finishingCalls = false;
    }

    public void onDisconnect(int shardId) {
        if (!NodeIds.isShard(shardId)) {
            return;
        }
        onUnresponsive(shardId);
        listSentEntries(shardId).forEach(this::repeatIfPermitted);
        failEntries(entry -> entry.nodeId == shardId && !entry.held, "is unreachable");
        Outage outage = getOutage(shardId);
        if (clock.getMonotonicMillis() - outage.startMillis >= OUTAGE_MILLIS) {
            failHeldEntries(outage, "is unreachable");
        }
    }

    /** Another process has taken the shard. */
    public void onOwnerChanged(int shardId) {
        for (Entry entry : listSentEntries(shardId)) {
            if (!repeatIfPermitted(entry)) {
                entry.deadlineMillis = clock.getMonotonicMillis() + PREVIOUS_OWNER_TIMEOUT_MILLIS;
            }
        }
        Outage outage = outages.get(shardId);
        if (outage != null) {
            sendProbe(shardId, outage);
        }
    }

    public void onTick(long nowMillis) {
        long gapMillis = nowMillis - tickMillis;
        tickMillis = nowMillis;
        if (gapMillis > Leases.DURATION_MILLIS) {
            // This process has stalled, and could neither send nor answer. That is no delay of the receivers.
            entries.values().forEach(entry -> entry.deadlineMillis += entry.deadlineMillis == 0 ? 0 : gapMillis);
        }
        if (heldCount > 0) {
            outages.forEach((shardId, outage) -> {
                if (!outage.heldEntries.isEmpty()) {
                    sendProbeIfDue(shardId, outage);
                }
            });
        }
        if (nowMillis >= deadlineCheckMillis && !entries.isEmpty()) {
            deadlineCheckMillis = nowMillis + DEADLINE_CHECK_MILLIS;
            for (Entry entry : entries.values()) {
                if (entry.deadlineMillis == 0) {
                    entry.deadlineMillis = nowMillis + timeoutMillis;
                }
            }
            failEntries(entry -> nowMillis >= entry.deadlineMillis, "did not answer in time");
        }
    }

    /** {@code reason} follows the name of each entry's shard in the message. */
    public void failEntries(Predicate<Entry> condition, String reason) {
        removeAndFail(entries.values().stream().filter(condition).toList(), reason);
    }

    private void failHeldEntries(Outage outage, String reason) {
        long now = clock.getMonotonicMillis();
        removeAndFail(
                outage.heldEntries.stream()
                        .takeWhile(entry -> now - entry.heldSinceMillis >= MIN_HOLD_MILLIS)
                        .toList(),
                reason);
    }

    private void removeAndFail(List<Entry> failed, String reason) {
        failed.forEach(entry -> remove(entry.callId));
        for (Entry entry : failed) {
            onUnresponsive(entry.nodeId);
            entry.fail(topology.get().getShard(entry.nodeId).getName() + " " + reason);
        }
    }

    private List<Entry> listSentEntries(int shardId) {
        return entries.values().stream()
                .filter(entry -> entry.nodeId == shardId && !entry.held)
                .toList();
    }

    private boolean repeatIfPermitted(Entry entry) {
        if (entry.repeatable && !entry.hasReply() && entry.lostAttemptCount < MAX_LOST_ATTEMPTS) {
            entry.lostAttemptCount++;
            entry.deadlineMillis = 0;
            assignCallId(entry);
            holdEntry(entry);
        }
        return entry.held;
    }

    private void assignCallId(Entry entry) {
        if (entry.callId != 0) {
            entries.remove(entry.callId);
        }
        entry.callId = createCallId.getAsLong();
        entries.put(entry.callId, entry);
    }

    private Outage holdEntry(Entry entry) {
        Outage outage = getOutage(entry.nodeId);
        entry.held = true;
        entry.heldSinceMillis = clock.getMonotonicMillis();
        outage.heldEntries.add(entry);
        heldCount++;
        return outage;
    }

    private void sendHeldEntries(Outage outage, Predicate<Entry> condition) {
        for (Entry entry : outage.heldEntries.stream().filter(condition).toList()) {
            outage.heldEntries.remove(entry);
            heldCount--;
            entry.held = false;
            entry.heldMillis += clock.getMonotonicMillis() - entry.heldSinceMillis;
            sender.send(entry.nodeId, entry.createMessage(entry.callId));
        }
    }

    /** An outage that no probe has confirmed recently may have ended, so it starts again. */
    private Outage getOutage(int shardId) {
        long now = clock.getMonotonicMillis();
        Outage outage = outages.get(shardId);
        if (outage == null || (outage.heldEntries.isEmpty() && now - outage.probeMillis > OUTAGE_MILLIS)) {
            outage = new Outage(now);
            outages.put(shardId, outage);
        }
        return outage;
    }

    private void sendProbeIfDue(int shardId, Outage outage) {
        if (clock.getMonotonicMillis() - outage.probeMillis >= PROBE_INTERVAL_MILLIS) {
            sendProbe(shardId, outage);
        }
    }

    private void sendProbe(int shardId, Outage outage) {
        outage.probeMillis = clock.getMonotonicMillis();
        sender.send(shardId, new CallMessage.Probe());
    }
}
