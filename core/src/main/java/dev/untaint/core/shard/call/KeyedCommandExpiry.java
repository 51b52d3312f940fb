package dev.untaint.core.shard.call;

import dev.untaint.core.record.CallId;
import dev.untaint.core.record.CallOwner;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.KeyedRun;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.shard.stream.TableScan;
import dev.untaint.core.store.JournalLayout;
import dev.untaint.core.store.StoredCall;
import dev.untaint.core.store.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Deletes what the store keeps for idempotency keys that have expired, and for steps that no attempt has followed, a
 * page per tick. Owner thread only.
 */
final class KeyedCommandExpiry {
    private static final long INTERVAL_MILLIS = 60_000;
    /** No lookup finds a command for this long before its deletion, even if the clock steps back a little. */
    private static final long MARGIN_MILLIS = 600_000;

    /** Effects are ordered by a command's first run, and the key of a later run is valid for longer. */
    private static final long EFFECT_LIFETIME_MILLIS = 2 * CallJournal.KEY_LIFETIME_MILLIS;

    /** One table, whose entries are in the order of their requests' ids. */
    private final class Cursor {
        final Table table;
        final long lifetimeMillis;
        /** Earlier entries are deleted, and a scan would only pass their tombstones. */
        byte[] firstKey;

        long scanMillis = Long.MIN_VALUE;

        Cursor(Table table, long lifetimeMillis) {
            this.table = table;
            this.lifetimeMillis = lifetimeMillis;
            firstKey = table.getPrefix();
        }

        void scanIfDue(long nowMillis) {
            if (nowMillis >= scanMillis) {
                scanMillis = Long.MAX_VALUE;
                long cutoffMillis = context.getClusterMillis() - lifetimeMillis - MARGIN_MILLIS;
                session.storeWriter.submit(() -> readExpiredRows(cutoffMillis), session.guard(this::deleteRows));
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

        void deleteRows(List<Row> rows) {
            List<byte[]> keys = new ArrayList<>();
            boolean skipped = false;
            for (Row row : rows) {
                firstKey = skipped ? firstKey : row.keys.getFirst();
                if (row.owner != null
                        && parts.resumption.isActive(new CallId(Table.parseId(row.keys.getFirst()), ""), row.owner)) {
                    skipped = true;
                } else {
                    keys.addAll(row.keys);
                }
            }
            if (keys.isEmpty()) {
                scanMillis = context.getMonotonicMillis() + INTERVAL_MILLIS;
            } else {
                long delayMillis = keys.size() < TableScan.PAGE_ENTRIES ? INTERVAL_MILLIS : 0;
                session.stream.awaitDurable(
                        session.stream.append(new StreamRecord.EntriesDeleted(keys, 0)),
                        () -> scanMillis = context.getMonotonicMillis() + delayMillis);
            }
        }
    }

    /** The first of {@code keys} is that of the scanned entry. Only a command has an {@code owner}. */
    private record Row(List<byte[]> keys, @Nullable CallOwner owner) {}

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

    /**
     * Returns whether a store may lack effects of the runs before {@code run}, at the cluster time {@code timeMillis}.
     */
    static boolean mayHaveExpiredEffects(KeyedRun run, long timeMillis) {
        return timeMillis - Ids.getTimeMillis(run.firstRequestId()) >= EFFECT_LIFETIME_MILLIS;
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
        if (table == Table.OPEN_STEP) {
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
