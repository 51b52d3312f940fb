package dev.untaint.shard.repair;

import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.PairingLayout;
import dev.untaint.model.store.Table;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.TableScan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the entries of {@link PairingLayout} whose repairs have left the history, so that no later repair can change
 * their emits. Held and changed emits stay, as do effects with an unknown outcome. It reads a page per tick, so a
 * pairing ignores the expired entries that are left. Owner thread only.
 */
final class PairingExpiry {
    /** An effect whose pairing were deleted before its batch would count as one without an emit. */
    private static final List<Table> TABLES =
            List.of(Table.IRREVERSIBLE_BATCH, Table.EFFECT_STATUS, Table.PAIRED_EFFECT);

    private static final class Page {
        final List<byte[]> expiredKeys = new ArrayList<>();
        int entryCount;
        long byteCount;

        /** Null in the table's last page. */
        byte @Nullable [] nextKey;
    }

    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;

    /** That of the current or the last scan. */
    private int scanEpoch;

    private int tableIndex = TABLES.size();
    private byte @Nullable [] firstKey;
    private boolean reading;

    PairingExpiry(RepairFollower repair) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;
    }

    /** The group has no closure up to {@code expiredEpoch}. */
    void onTick(long nowMillis, int expiredEpoch) {
        if (tableIndex == TABLES.size() && expiredEpoch > scanEpoch) {
            scanEpoch = expiredEpoch;
            tableIndex = 0;
        }
        if (reading || tableIndex == TABLES.size() || !canDelete(nowMillis)) {
            return;
        }
        reading = true;
        long recordCount = repair.pairings.getRecordCount();
        repair.pairings.awaitStore(() -> session.storeWriter.submit(this::scanPage, session.guard(page -> {
            reading = false;
            // A later pairing may have replaced an entry of the page.
            if (recordCount == repair.pairings.getRecordCount() && canDelete(context.getMonotonicMillis())) {
                deleteEntries(page);
            }
        })));
    }

    private boolean canDelete(long nowMillis) {
        return session.isDispatching(nowMillis) && session.isRepairFinished() && !repair.isHoldingCommands();
    }

    private void deleteEntries(Page page) {
        if (!page.expiredKeys.isEmpty()) {
            session.stream.append(new StreamRecord.EntriesDeleted(page.expiredKeys, 0));
        }
        firstKey = page.nextKey;
        tableIndex += firstKey == null ? 1 : 0;
    }

    /** Runs on a background thread, while the owner thread changes no field. */
    private Page scanPage() {
        Table table = TABLES.get(tableIndex);
        Page page = new Page();
        context.store.scanFrom(table.getPrefix(), firstKey == null ? table.getPrefix() : firstKey, (key, value) -> {
            if (page.entryCount++ >= TableScan.PAGE_ENTRIES || page.byteCount >= TableScan.PAGE_BYTES) {
                page.nextKey = key;
                return false;
            }
            page.byteCount += value.length;
            page.expiredKeys.addAll(PairingLayout.listExpiredKeys(table, key, value, scanEpoch));
            return true;
        });
        return page;
    }
}
