package dev.untaint.shard;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.store.KeyValues;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.store.Table;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.InspectionMessage.KeysScanned;
import dev.untaint.protocol.message.InspectionMessage.ScanKeys;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lists the shard's keys from its store, in the store's order. A page has all that was acknowledged before its request,
 * and no repair in part. A shard that cannot serve one now does not respond. Owner thread only.
 */
final class KeyScanner {
    private static final int MAX_ACTIVE_SCANS = 8;

    /** A page ends within a key only if that key alone has this size. */
    private static final long FULL_PAGE_BYTES = 1 << 20;

    /** Bounds the time of a page that finds few keys with its prefix. */
    private static final int MAX_SKIPPED_ENTRIES = 200_000;

    private final Session session;
    private final ShardContext context;
    private int activeCount;

    /** Collects one page on a background thread. */
    private static final class Page {
        final List<KeyValues> keys = new ArrayList<>();
        byte @Nullable [] nextCursor;
        private final ScanKeys request;
        private final Predicate<String> isOwned;
        private long pageBytes;
        private long keyBytes;
        private int skippedCount;

        Page(ScanKeys request, Predicate<String> isOwned) {
            this.request = request;
            this.isOwned = isOwned;
        }

        boolean addEntry(byte[] entryKey, byte[] value) {
            String key = Objects.requireNonNull(StoreLayout.findKey(entryKey, value));
            boolean isNewKey = keys.isEmpty() || !keys.getLast().key().equals(key);
            keyBytes = isNewKey ? 0 : keyBytes;
            if (keyBytes >= FULL_PAGE_BYTES
                    || (isNewKey
                            && (keys.size() >= request.maxKeyCount()
                                    || pageBytes >= FULL_PAGE_BYTES
                                    || skippedCount >= MAX_SKIPPED_ENTRIES))) {
                nextCursor = entryKey;
                return false;
            }
            if (isNewKey && !(key.startsWith(request.prefix()) && isOwned.test(key))) {
                skippedCount++;
            } else {
                KeyValues.addStoreEntry(keys, entryKey, value);
                keyBytes += entryKey.length + value.length;
                pageBytes += entryKey.length + value.length;
            }
            return true;
        }
    }

    KeyScanner(Session session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    void onScan(int senderNodeId, ScanKeys request) {
        if (NodeIds.isLogNode(senderNodeId)
                && session.isServing(context.getMonotonicMillis())
                && session.isRepairFinished()
                && activeCount < MAX_ACTIVE_SCANS) {
            activeCount++;
            session.repair.pairings.awaitStore(() -> startScan(senderNodeId, request));
        }
    }

    private void startScan(int senderNodeId, ScanKeys request) {
        Topology topology = context.topology;
        int shardId = context.info.id();
        var page = new Page(request, key -> topology.followSplits(shardId, key) == shardId);
        byte[] prefix = Table.FIELD.getPrefix();
        byte[] cursor = request.cursor();
        session.submit(
                () -> {
                    context.store.scanFrom(
                            prefix,
                            cursor != null && StoreLayout.hasPrefix(cursor, prefix) ? cursor : prefix,
                            page::addEntry);
                    return new KeysScanned(request.inspectionId(), page.keys, page.nextCursor, topology.getVersion());
                },
                response -> {
                    activeCount--;
                    context.environment.network().send(senderNodeId, response);
                },
                error -> {
                    activeCount--;
                    session.onStoreError(error);
                });
    }
}
