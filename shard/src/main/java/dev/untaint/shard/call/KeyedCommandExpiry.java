package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.store.JournalLayout;
import dev.untaint.model.store.KeyedEffect;
import dev.untaint.model.store.StoredCall;
import dev.untaint.model.store.Table;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.TableScan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Deletes what the store keeps for idempotency keys that have expired, and for steps that no attempt has followed, a
 * page per tick. The effects of a command whose first run is undone stay as long as that repair's closure, because the
 * descendants of a later run need them. Owner thread only.
 */
final class KeyedCommandExpiry {
    private static final long INTERVAL_MILLIS = 60_000;
    /** No lookup finds a command for this long before its deletion, even if the clock steps back a little. */
    private static final long MARGIN_MILLIS = 600_000;

    /** Effects are ordered by a command's first run, and the key of a later run is valid for longer. */
    private static final long EFFECT_LIFETIME_MILLIS = 2 * CallJournal.KEY_LIFETIME_MILLIS;

    private static final long RECHECK_MILLIS = CallJournal.KEY_LIFETIME_MILLIS;

    /** One table, whose entries are in the order of their requests' ids. */
    private final class Cursor {
        final Table table;
        final long lifetimeMillis;
        /** Earlier entries are deleted or retained, and a scan would only pass them and their tombstones. */
        byte[] firstKey;

        byte @Nullable [] firstRetainedKey;
        long recheckMillis;
        long scanMillis = Long.MIN_VALUE;

        Cursor(Table table, long lifetimeMillis) {
            this.table = table;
            this.lifetimeMillis = lifetimeMillis;
            firstKey = table.getPrefix();
        }

        void scanIfDue(long nowMillis) {
            if (nowMillis >= scanMillis) {
                scanMillis = Long.MAX_VALUE;
                if (firstRetainedKey != null && context.getClusterMillis() >= recheckMillis) {
                    firstKey = firstRetainedKey;
                    firstRetainedKey = null;
                }
                long cutoffMillis = context.getClusterMillis() - lifetimeMillis - MARGIN_MILLIS;
                session.storeWriter.submit(() -> readExpiredRows(cutoffMillis), session.guard(this::lookUpRows));
            }
        }

        /** Runs on a background thread. */
        List<Row> readExpiredRows(long cutoffMillis) {
            List<Row> rows = new ArrayList<>();
            context.store.scanFrom(
                    table.getPrefix(),
                    firstKey,
                    (key, value) -> Ids.getTimeMillis(Table.parseId(key)) < cutoffMillis
                            && rows.add(createRow(table, key, value))
                            && rows.size() < TableScan.PAGE_ENTRIES
                            && rows.getLast().keys.size() < TableScan.PAGE_ENTRIES);
            return rows;
        }

        void lookUpRows(List<Row> rows) {
            if (table != Table.KEYED_EFFECT || rows.isEmpty() || parts.repair.getEpoch() == 0) {
                deleteRows(rows, Set.of());
                return;
            }
            Set<Long> pendingIds = rows.stream().map(Row::getRequestId).collect(Collectors.toCollection(TreeSet::new));
            Set<Long> undoneIds = new HashSet<>();
            for (long id : pendingIds) {
                lookUpUndone(parts, id, undone -> {
                    if (undone) {
                        undoneIds.add(id);
                    }
                    pendingIds.remove(id);
                    if (pendingIds.isEmpty()) {
                        deleteRows(rows, undoneIds);
                    }
                });
            }
        }

        void deleteRows(List<Row> rows, Set<Long> retainedIds) {
            List<byte[]> keys = new ArrayList<>();
            boolean skipped = false;
            for (Row row : rows) {
                firstKey = skipped ? firstKey : row.keys.getFirst();
                if (row.owner != null && parts.resumption.isActive(new CallId(row.getRequestId(), ""), row.owner)) {
                    skipped = true;
                } else if (!retainedIds.contains(row.getRequestId())) {
                    keys.addAll(row.keys);
                } else if (firstRetainedKey == null) {
                    firstRetainedKey = row.keys.getFirst();
                    recheckMillis = context.getClusterMillis() + RECHECK_MILLIS;
                }
            }
            boolean hasNextPage =
                    keys.size() >= TableScan.PAGE_ENTRIES || (!skipped && rows.size() >= TableScan.PAGE_ENTRIES);
            long delayMillis = hasNextPage ? 0 : INTERVAL_MILLIS;
            if (keys.isEmpty()) {
                scanMillis = context.getMonotonicMillis() + delayMillis;
            } else {
                session.stream.awaitDurable(
                        session.stream.append(new StreamRecord.EntriesDeleted(keys, 0)),
                        () -> scanMillis = context.getMonotonicMillis() + delayMillis);
            }
        }
    }

    /** The first of {@code keys} is that of the scanned entry. Only a command has an {@code owner}. */
    private record Row(List<byte[]> keys, @Nullable CallOwner owner) {
        long getRequestId() {
            return Table.parseId(keys.getFirst());
        }
    }

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final Cursor commands = new Cursor(Table.KEYED_COMMAND, CallJournal.KEY_LIFETIME_MILLIS);
    private final Cursor effects = new Cursor(Table.KEYED_EFFECT, EFFECT_LIFETIME_MILLIS);

    private final Cursor openSteps = new Cursor(Table.OPEN_STEP, 0);

    KeyedCommandExpiry(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    /** Tells {@code onResult} whether the store may have lost effects of the runs before {@code run} by now. */
    static void checkEffectsExpired(CallComponents parts, KeyedRun run, Consumer<Boolean> onResult) {
        if (parts.context.getClusterMillis() - Ids.getTimeMillis(run.firstRequestId()) < EFFECT_LIFETIME_MILLIS) {
            onResult.accept(false);
        } else {
            lookUpUndone(parts, run.firstRequestId(), undone -> onResult.accept(!undone));
        }
    }

    private static void lookUpUndone(CallComponents parts, long requestId, Consumer<Boolean> onResult) {
        parts.repair.lookups.add(
                new RequestInfo(requestId, Ids.NONE, "", TraceId.NONE), 0, (undone, _) -> onResult.accept(undone));
    }

    /** Only while the shard is dispatching. */
    void onTick(long nowMillis) {
        commands.scanIfDue(nowMillis);
        effects.scanIfDue(nowMillis);
        if (!parts.crashGuard.isWatching()) {
            openSteps.scanIfDue(nowMillis);
        }
    }

    private static Row createRow(Table table, byte[] key, byte[] value) {
        // The effect of a pairing may have a retained entry, under another request's id.
        if (table == Table.OPEN_STEP
                || (table == Table.KEYED_EFFECT && KeyedEffect.decode(value).isPairing())) {
            return new Row(List.of(key), null);
        } else if (table == Table.KEYED_EFFECT) {
            return new Row(List.of(key, Table.UNREVERSED_EFFECT.createKey(JournalLayout.parseEffectId(key))), null);
        }
        StoredCall call = StoredCall.CODEC.decode(value);
        List<byte[]> keys = new ArrayList<>();
        JournalLayout.forEachEntryKey(call, "", keys::add);
        return new Row(keys, call.owner());
    }
}
