package dev.untaint.core.shard;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The calls and forwarded requests that other shards have yet to answer. Each fails on a disconnect or on silence. */
final class PendingReplies {
    /** What waits for one answer. */
    abstract static class Entry {
        final int nodeId;
        private long deadlineMillis;

        Entry(int nodeId) {
            this.nodeId = nodeId;
        }

        /** The entry has been removed, and its answer may never come. */
        abstract void fail(String reason);
    }

    private final ShardContext context;
    private final Long2ObjectLinkedOpenHashMap<Entry> entries = new Long2ObjectLinkedOpenHashMap<>();

    PendingReplies(ShardContext context) {
        this.context = context;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Returns the call id for the message. */
    long add(Entry entry) {
        long callId = context.createMessageId();
        entries.put(callId, entry);
        return callId;
    }

    @Nullable Entry find(long callId) {
        return entries.get(callId);
    }

    @Nullable Entry remove(long callId) {
        return entries.remove(callId);
    }

    /** Restarts the timeout. It starts at the next check, which saves a clock reading per call. */
    void keepAlive(long callId) {
        Entry entry = entries.get(callId);
        if (entry != null) {
            entry.deadlineMillis = 0;
        }
    }

    void checkDeadlines(long nowMillis) {
        for (Entry entry : entries.values()) {
            if (entry.deadlineMillis == 0) {
                entry.deadlineMillis = nowMillis + context.options.timeoutMillis();
            }
        }
        failEntries(entry -> nowMillis >= entry.deadlineMillis, "did not answer in time");
    }

    /** {@code problem} follows the name of each entry's shard in the message. */
    void failEntries(Predicate<Entry> condition, String problem) {
        List<Entry> failed = new ArrayList<>();
        entries.values().removeIf(entry -> condition.test(entry) && failed.add(entry));
        for (Entry entry : failed) {
            entry.fail(context.topology.getShard(entry.nodeId).getName() + " " + problem);
        }
    }
}
