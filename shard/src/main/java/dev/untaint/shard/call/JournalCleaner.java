package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.JournalLayout;
import dev.untaint.model.store.StoredCall;
import dev.untaint.model.store.Table;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.RecoveredState;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.TableScan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Deletes a call from the {@link CallJournal} once its owner has durably ended, and so never repeats it. It asks the
 * owner's shard, which keeps no state for that. Owner thread only.
 *
 * <p>An earlier attempt may still be in transit. The answer has a timestamp that no such attempt exceeds, and the
 * record that deletes the call raises the <b>attempt watermark</b> to it. An attempt up to the watermark is deferred,
 * so its caller, if it still waits, repeats it with a later timestamp.
 *
 * <p>Calls that have just ended are candidates in memory. A scan of the store finds those that a crash has left, and
 * those whose owners take long.
 */
public final class JournalCleaner {
    private static final long ROUND_MILLIS = 1_000;
    private static final int CHECKS_PER_CALL = 5;
    /** Keeps the watermark behind the attempts that are in transit. */
    private static final long DELETION_DELAY_MILLIS = 2_000;

    private static final long SCAN_INTERVAL_MILLIS = 30_000;
    private static final int MAX_CANDIDATES = 200_000;
    private static final int MAX_SCANNED_CALLS_PER_ROUND = 20_000;
    private static final int MAX_MESSAGE_CALLS = 512;
    private static final int MAX_RECORD_KEYS = 4_096;

    private static final class Candidate {
        final CallOwner owner;
        int remainingCheckCount;

        Candidate(CallOwner owner, int checkCount) {
            this.owner = owner;
            remainingCheckCount = checkCount;
        }
    }

    private record Deletion(CallId id, CallOwner owner, long timestamp, long dueMillis) {}

    private record Row(byte[] key, CallOwner owner) {}

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final Map<CallId, Candidate> candidates = new LinkedHashMap<>();
    private final ArrayDeque<Deletion> deletions = new ArrayDeque<>();

    private long attemptWatermark;
    private long roundMillis = Long.MIN_VALUE;
    private long scanMillis = Long.MIN_VALUE;
    private int scannedCount;
    private boolean scanNeeded = true;

    JournalCleaner(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    void restore(RecoveredState state) {
        attemptWatermark = state.attemptWatermark();
    }

    long getAttemptWatermark() {
        return attemptWatermark;
    }

    void add(CallId id, CallOwner owner) {
        if (candidates.size() + deletions.size() < MAX_CANDIDATES) {
            candidates.put(id, new Candidate(owner, CHECKS_PER_CALL));
        } else {
            scanNeeded = true;
        }
    }

    /** Only while the shard is dispatching. */
    void onTick(long nowMillis) {
        deleteDueCalls(nowMillis);
        if (nowMillis >= roundMillis) {
            roundMillis = nowMillis + ROUND_MILLIS;
            scannedCount = 0;
            sendChecks();
        }
        if (scanNeeded && nowMillis >= scanMillis) {
            scanNeeded = false;
            scanMillis = Long.MAX_VALUE;
            scanFrom(Table.CALL.getPrefix());
        }
    }

    public void onCheckOwners(int senderId, List<CallMessage.OwnedCall> calls) {
        if (!session.isServing(context.getMonotonicMillis())) {
            return;
        }
        try {
            List<CallId> ids = calls.stream()
                    .filter(this::hasOwnerEnded)
                    .map(CallMessage.OwnedCall::id)
                    .toList();
            session.send(senderId, new CallMessage.OwnersEnded(ids, session.clock.getTimestamp()));
        } catch (RuntimeException error) {
            session.onStoreError(error);
        }
    }

    /** A caller's first record is durable before it calls, so a caller without a record has ended. */
    private boolean hasOwnerEnded(CallMessage.OwnedCall call) {
        if (call.id().callPath().isEmpty()) {
            return !parts.outbox.isPending(call.id().requestId());
        }
        return context.topology.followSplits(context.info.id(), call.callerSplitHash()) == context.info.id()
                && !parts.journal.isOpen(call.id().getCaller());
    }

    public void onOwnersEnded(int senderId, CallMessage.OwnersEnded ended) {
        if (!session.clock.observeTimestamp(ended.timestamp())) {
            return;
        }
        long dueMillis = context.getMonotonicMillis() + DELETION_DELAY_MILLIS;
        for (CallId id : ended.ids()) {
            Candidate candidate = candidates.get(id);
            if (candidate != null && findOwnerShard(id, candidate.owner) == senderId) {
                candidates.remove(id);
                deletions.add(new Deletion(id, candidate.owner, ended.timestamp(), dueMillis));
            }
        }
    }

    private int findOwnerShard(CallId id, CallOwner owner) {
        return owner instanceof CallOwner.Caller caller
                ? context.topology.followSplits(caller.shardId(), caller.splitHash())
                : Ids.getShardId(id.requestId());
    }

    private void sendChecks() {
        scanNeeded |= candidates.values().removeIf(candidate -> candidate.remainingCheckCount-- == 0);
        Map<Integer, List<CallMessage.OwnedCall>> callsByShard = new TreeMap<>();
        candidates.forEach((id, candidate) -> callsByShard
                .computeIfAbsent(findOwnerShard(id, candidate.owner), _ -> new ArrayList<>())
                .add(new CallMessage.OwnedCall(
                        id, candidate.owner instanceof CallOwner.Caller caller ? caller.splitHash() : 0)));
        callsByShard.keySet().removeIf(shardId -> context.topology.findShard(shardId) == null);
        callsByShard.forEach((shardId, calls) -> {
            for (int start = 0; start < calls.size(); start += MAX_MESSAGE_CALLS) {
                session.send(
                        shardId,
                        new CallMessage.CheckOwners(
                                calls.subList(start, Math.min(calls.size(), start + MAX_MESSAGE_CALLS))));
            }
        });
    }

    private void deleteDueCalls(long nowMillis) {
        List<byte[]> keys = new ArrayList<>();
        long watermark = attemptWatermark;
        while (!deletions.isEmpty() && deletions.getFirst().dueMillis <= nowMillis && keys.size() < MAX_RECORD_KEYS) {
            Deletion deletion = deletions.removeFirst();
            watermark = Math.max(watermark, deletion.timestamp);
            try {
                addEntryKeys(deletion, keys);
            } catch (RuntimeException error) {
                scanNeeded = true;
                session.onStoreError(error);
                return;
            }
        }
        if (!keys.isEmpty()) {
            attemptWatermark = watermark;
            session.stream.append(new StreamRecord.EntriesDeleted(keys, watermark));
        }
    }

    private void addEntryKeys(Deletion deletion, List<byte[]> keys) {
        CallJournal.Entry entry = parts.journal.findCall(deletion.id);
        if (entry == null) {
            return;
        }
        // Only the shard that the record names may have a call deleted.
        if (parts.resumption.isActive(deletion.id, deletion.owner)
                || findOwnerShard(deletion.id, entry.call().owner()) != findOwnerShard(deletion.id, deletion.owner)) {
            scanNeeded = true;
        } else {
            JournalLayout.forEachEntryKey(entry.call(), deletion.id.callPath(), keys::add);
        }
    }

    private void scanFrom(byte[] firstKey) {
        if (scannedCount >= MAX_SCANNED_CALLS_PER_ROUND) {
            session.schedule(ROUND_MILLIS / 4, () -> scanFrom(firstKey));
            return;
        }
        session.storeWriter.submit(() -> readRows(firstKey), session.guard(rows -> {
            scannedCount += rows.size();
            for (Row row : rows) {
                candidates.putIfAbsent(
                        new CallId(Table.parseId(row.key), JournalLayout.parseCallPath(row.key)),
                        new Candidate(row.owner, 1));
            }
            if (rows.size() == TableScan.PAGE_ENTRIES) {
                scanFrom(rows.getLast().key);
            } else {
                scanMillis = context.getMonotonicMillis() + SCAN_INTERVAL_MILLIS;
            }
        }));
    }

    /** Runs on a background thread. */
    private List<Row> readRows(byte[] firstKey) {
        List<Row> rows = new ArrayList<>();
        context.store.scanFrom(Table.CALL.getPrefix(), firstKey, (key, value) -> {
            rows.add(new Row(key, StoredCall.CODEC.decode(value).owner()));
            return rows.size() < TableScan.PAGE_ENTRIES;
        });
        return rows;
    }
}
