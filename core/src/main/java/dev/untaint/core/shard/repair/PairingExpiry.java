package dev.untaint.core.shard.repair;

import dev.untaint.core.record.EffectPairing;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.EffectBatch;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.shard.stream.TableScan;
import dev.untaint.core.store.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the entries of {@code PairingLayout} whose emits have left the history, so that no repair can change them. It
 * reads a page per tick. Owner thread only.
 */
final class PairingExpiry {
    private static final long INTERVAL_MILLIS = 3_600_000;
    private static final List<Table> TABLES = List.of(
            Table.PAIRED_EMIT, Table.IRREVERSIBLE_BATCH, Table.PAIRED_EFFECT, Table.EFFECT_STATUS, Table.EFFECT_RESULT);

    private static final class Page {
        final List<byte[]> expiredKeys = new ArrayList<>();
        int entryCount;
        long byteCount;

        /** Null if the table has no further expired entry. */
        byte @Nullable [] nextKey;
    }

    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private int tableIndex;
    private byte @Nullable [] firstKey;
    private long scanMillis = Long.MIN_VALUE;

    PairingExpiry(RepairFollower repair) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;
    }

    /** The group's history lacks the records before {@code expiredBeforeMillis}, unless that is 0. */
    void onTick(long nowMillis, long expiredBeforeMillis) {
        if (nowMillis < scanMillis
                || expiredBeforeMillis == 0
                || !session.isDispatching(nowMillis)
                || !session.isRepairFinished()) {
            return;
        }
        scanMillis = Long.MAX_VALUE;
        long pairingPosition = repair.pairings.getLastPosition();
        session.stream.runWhenDurable(
                pairingPosition,
                () -> session.storeWriter.submit(() -> scanPage(expiredBeforeMillis), session.guard(page -> {
                    scanMillis = Long.MIN_VALUE;
                    // A later pairing may have replaced an entry of the page.
                    if (pairingPosition == repair.pairings.getLastPosition()) {
                        deleteEntries(page);
                    }
                })));
    }

    private void deleteEntries(Page page) {
        if (!page.expiredKeys.isEmpty()) {
            session.stream.append(new StreamRecord.EntriesDeleted(page.expiredKeys, 0));
        }
        firstKey = page.nextKey;
        if (firstKey == null && ++tableIndex == TABLES.size()) {
            tableIndex = 0;
            scanMillis = context.getMonotonicMillis() + INTERVAL_MILLIS;
        }
    }

    /** Runs on a background thread. */
    private Page scanPage(long expiredBeforeMillis) {
        Table table = TABLES.get(tableIndex);
        boolean isInTimeOrder = table == Table.EFFECT_STATUS || table == Table.EFFECT_RESULT;
        Page page = new Page();
        context.store.scanFrom(table.getPrefix(), firstKey == null ? table.getPrefix() : firstKey, (key, value) -> {
            if (page.entryCount++ >= TableScan.PAGE_ENTRIES || page.byteCount >= TableScan.PAGE_BYTES) {
                page.nextKey = key;
                return false;
            }
            page.byteCount += value.length;
            long timeMillis = isInTimeOrder ? Ids.getTimeMillis(Table.parseId(key)) : getTimeMillis(table, value);
            if (timeMillis < expiredBeforeMillis && !isNeededByNewRun(table, key)) {
                page.expiredKeys.add(key);
            }
            return timeMillis < expiredBeforeMillis || !isInTimeOrder;
        });
        return page;
    }

    /** The new run of an aborted request gets the result of each effect that it takes over. */
    private boolean isNeededByNewRun(Table table, byte[] key) {
        return table == Table.EFFECT_RESULT
                && context.store.get(Table.UNREVERSED_EFFECT.createKey(Table.parseId(key))) != null;
    }

    private static long getTimeMillis(Table table, byte[] value) {
        if (table != Table.IRREVERSIBLE_BATCH) {
            return EffectPairing.CODEC.decode(value).source().timeMillis();
        }
        long[] maxId = {Ids.NONE};
        EffectBatch.forEachEffect(value, effect -> maxId[0] = Math.max(maxId[0], effect.effectId()));
        return Ids.getTimeMillis(maxId[0]);
    }
}
