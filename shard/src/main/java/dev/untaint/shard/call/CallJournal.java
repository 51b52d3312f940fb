package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.JournalLayout;
import dev.untaint.model.store.StoredCall;
import dev.untaint.model.store.Table;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the recorded state of resumable calls. The store has it, except that of the newest records. A method that reads
 * throws what the store throws. Owner thread only.
 */
final class CallJournal {
    /** For how long an idempotency key identifies its command. */
    static final long KEY_LIFETIME_MILLIS = 24 * 3_600_000L;

    /** {@code position} is that of the call's last record, or 0 if the store has that. */
    record Entry(StoredCall call, long position) {}

    /** Stands for an idempotency key with its principal and target. */
    record KeyDigest(long high, long low) {
        KeyDigest(CallOwner.Client client) {
            this(client.digestHigh(), client.digestLow());
        }
    }

    private final SessionScope session;
    private final ShardContext context;
    /** In the order of their positions. The backlogs of the log and the store bound them. */
    private final LinkedHashMap<CallId, Entry> unstored = new LinkedHashMap<>();

    private final Map<KeyDigest, Long> unstoredRequestIds = new HashMap<>();

    CallJournal(SessionScope session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    void add(StreamRecord.Step step, ResumePoint point, long position) {
        unstored.putLast(
                new CallId(step.request().id(), step.callPath()), new Entry(StoredCall.create(step, point), position));
        if (point.owner() instanceof CallOwner.Client client) {
            unstoredRequestIds.put(new KeyDigest(client), step.request().id());
        }
    }

    void removeStoredEntries() {
        while (!unstored.isEmpty() && session.isStored(unstored.firstEntry().getValue().position)) {
            StoredCall call = unstored.pollFirstEntry().getValue().call;
            if (call.owner() instanceof CallOwner.Client client) {
                unstoredRequestIds.remove(new KeyDigest(client), call.request().id());
            }
        }
    }

    @Nullable Entry findCall(CallId id) {
        Entry entry = unstored.get(id);
        if (entry != null) {
            return entry;
        }
        byte[] value = context.store.get(JournalLayout.createCallKey(id.requestId(), id.callPath()));
        if (value == null && id.callPath().isEmpty()) {
            value = context.store.get(Table.KEYED_COMMAND.createKey(id.requestId()));
        }
        return value == null ? null : new Entry(StoredCall.CODEC.decode(value), 0);
    }

    /**
     * Returns the root call of the newest command with the idempotency key of {@code client}, unless it has expired.
     */
    @Nullable Entry findCommand(CallOwner.Client client) {
        Long unstoredId = unstoredRequestIds.get(new KeyDigest(client));
        List<Long> runIds = unstoredId == null ? listStoredRunIds(client) : List.of(unstoredId);
        return runIds.isEmpty() || hasExpired(runIds.getLast()) ? null : findCall(new CallId(runIds.getLast(), ""));
    }

    /** Returns the ids of the stored commands with the idempotency key of {@code client}, oldest first. */
    List<Long> listStoredRunIds(CallOwner.Client client) {
        List<Long> runIds = new ArrayList<>();
        context.store.scan(
                JournalLayout.createIdempotencyPrefix(client), (key, _) -> runIds.add(JournalLayout.parseRunId(key)));
        return runIds;
    }

    private boolean hasExpired(long requestId) {
        return Ids.getTimeMillis(requestId) < context.getClusterMillis() - KEY_LIFETIME_MILLIS;
    }

    /** Returns whether the call has a record, and no durable end. */
    boolean isOpen(CallId id) {
        Entry entry = findCall(id);
        return entry != null && (entry.call.output() == null || !session.stream.isDurable(entry.position));
    }
}
