package dev.untaint.core.shard.call;

import dev.untaint.core.message.CallMessage;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The calls and forwarded requests that other shards have yet to answer. Each fails on a disconnect or on silence.
 *
 * <p>A command that has been sent and gets no answer has an unknown outcome. So once a shard has failed to answer, a
 * command for it is sent only after it has answered a probe, and otherwise fails without having run.
 */
public final class PendingReplies {
    /** What waits for one answer. */
    public abstract static class Entry {
        public final int nodeId;
        final boolean command;
        private long deadlineMillis;
        private @Nullable CallMessage unsentMessage;

        protected Entry(int nodeId, boolean command) {
            this.nodeId = nodeId;
            this.command = command;
        }

        /** Returns whether the receiver may write, send or emit for this entry. */
        protected boolean mayHaveOutputs() {
            return command && unsentMessage == null;
        }

        /** The entry has been removed, and its answer may never come. */
        protected abstract void fail(String reason);
    }

    private final SessionScope session;
    private final ShardContext context;
    private final IntOpenHashSet unreachableIds = new IntOpenHashSet();
    private final Long2ObjectLinkedOpenHashMap<Entry> entries = new Long2ObjectLinkedOpenHashMap<>();

    PendingReplies(SessionScope session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Returns the call id for the message. */
    public long add(Entry entry) {
        long callId = context.createMessageId();
        entries.put(callId, entry);
        return callId;
    }

    public void send(Entry entry, CallMessage message) {
        if (entry.command && unreachableIds.contains(entry.nodeId)) {
            entry.unsentMessage = message;
            session.send(entry.nodeId, new CallMessage.Probe());
        } else {
            session.send(entry.nodeId, message);
        }
    }

    public void onProbeReply(int nodeId) {
        if (unreachableIds.remove(nodeId)) {
            for (Entry entry : entries.values()) {
                CallMessage message = entry.unsentMessage;
                if (message != null && entry.nodeId == nodeId) {
                    entry.unsentMessage = null;
                    session.send(nodeId, message);
                }
            }
        }
    }

    public void onDisconnect(int nodeId) {
        unreachableIds.add(nodeId);
        failEntries(entry -> entry.nodeId == nodeId, "is unreachable");
    }

    public @Nullable Entry find(long callId) {
        return entries.get(callId);
    }

    public @Nullable Entry remove(long callId) {
        return entries.remove(callId);
    }

    /** Restarts the timeout. It starts at the next check, which saves a clock reading per call. */
    public void keepAlive(long callId) {
        Entry entry = entries.get(callId);
        if (entry != null) {
            entry.deadlineMillis = 0;
        }
    }

    public void checkDeadlines(long nowMillis) {
        for (Entry entry : entries.values()) {
            if (entry.deadlineMillis == 0) {
                entry.deadlineMillis = nowMillis + context.options.timeoutMillis();
            }
        }
        failEntries(entry -> nowMillis >= entry.deadlineMillis, "did not answer in time");
    }

    /** {@code problem} follows the name of each entry's shard in the message. */
    public void failEntries(Predicate<Entry> condition, String problem) {
        List<Entry> failed = new ArrayList<>();
        entries.values().removeIf(entry -> condition.test(entry) && failed.add(entry));
        for (Entry entry : failed) {
            unreachableIds.add(entry.nodeId);
            entry.fail(context.topology.getShard(entry.nodeId).getName() + " " + problem);
        }
    }
}
