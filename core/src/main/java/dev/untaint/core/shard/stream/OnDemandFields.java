package dev.untaint.core.shard.stream;

import dev.untaint.core.history.StreamPage;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.store.Mutation;
import dev.untaint.core.store.StoreLayout;
import dev.untaint.core.store.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the fields of a snapshot while the shard already serves: the keys for which calls wait, and all others in the
 * store's order. It lasts for one session. Until it is complete, the store is partial, and any other session wipes it.
 *
 * <p>The store has the records after {@code snapshotPosition}, and nothing writes to a key before it is loaded. So each
 * snapshot from that position on is right for every field that those records have not changed.
 */
final class OnDemandFields {
    private static final Logger LOG = LoggerFactory.getLogger(OnDemandFields.class);

    /** Bounds the heap. Further keys wait for the scan. */
    private static final int MAX_KEYS = 1 << 17;

    private final SessionScope session;
    private final ShardContext context;
    private final long snapshotPosition;
    private final long transferId;
    private final PendingFetch scanFetch;
    private final PendingFetch keyFetch;
    private final Set<String> requestedKeys = new LinkedHashSet<>();
    private final Set<String> loadedKeys = new HashSet<>();

    // Only the tasks of the StoreWriter use these two.
    private final Set<ByteBuffer> changedEntries;
    private final Set<String> writableKeys = new HashSet<>();

    /** The store has all fields before it. It is null once the store is complete. */
    private byte @Nullable [] scanCursor;

    private boolean loadingKeys;
    private boolean failed;

    OnDemandFields(
            SessionScope session,
            long snapshotPosition,
            long transferId,
            Set<ByteBuffer> changedEntries,
            byte[] firstEntry) {
        this.session = session;
        this.context = session.context;
        this.snapshotPosition = snapshotPosition;
        this.transferId = transferId;
        this.changedEntries = changedEntries;
        scanCursor = firstEntry;
        scanFetch = new PendingFetch(context);
        keyFetch = new PendingFetch(context);
        sendFetch(scanFetch, firstEntry, List.of());
        LOG.info("{} loads its keys on demand", context.info.getName());
    }

    static boolean isField(byte @Nullable [] entryKey) {
        return entryKey != null && StoreLayout.hasPrefix(entryKey, Table.FIELD.getPrefix());
    }

    boolean isComplete() {
        return scanCursor == null;
    }

    /** Returns whether a new leader's snapshot is too old, or the stream has moved to another group. */
    boolean hasFailed() {
        return failed;
    }

    /** Returns whether the store has all fields of {@code key}, and else requests them. */
    boolean loadKey(String key) {
        if (isLoaded(key)) {
            return true;
        }
        if (requestedKeys.size() + loadedKeys.size() < MAX_KEYS) {
            requestedKeys.add(key);
            fetchRequestedKeys();
        }
        return false;
    }

    void onTick(long nowMillis) {
        scanFetch.onTick(nowMillis);
        keyFetch.onTick(nowMillis);
    }

    void onFetched(StreamMessage.Fetched fetched) {
        StreamMessage.Fetch scanRequest = scanFetch.takeRequest(fetched);
        StreamMessage.Fetch request = scanRequest != null ? scanRequest : keyFetch.takeRequest(fetched);
        if (request == null || isComplete()) {
            return;
        }
        if (!(fetched.page() instanceof StreamPage.Base page)
                || page.basePosition() < snapshotPosition
                || fetched.base().transferId() != transferId) {
            failed = true;
        } else if (scanRequest != null) {
            addScanPage(page);
        } else {
            addKeyPage(page, request.keys());
        }
    }

    private boolean isLoaded(String key) {
        if (scanCursor == null || loadedKeys.contains(key)) {
            return true;
        }
        byte[] prefix = StoreLayout.createKeyPrefix(key);
        return Arrays.compareUnsigned(prefix, scanCursor) < 0 && !StoreLayout.hasPrefix(scanCursor, prefix);
    }

    private void fetchRequestedKeys() {
        if (!loadingKeys && !requestedKeys.isEmpty() && !isComplete()) {
            loadingKeys = true;
            sendFetch(
                    keyFetch,
                    new byte[0],
                    requestedKeys.stream().limit(StreamMessage.Fetch.MAX_KEYS).toList());
        }
    }

    private void sendFetch(PendingFetch fetch, byte[] cursor, List<String> keys) {
        fetch.sendRequest(new StreamMessage.Fetch(context.createMessageId(), 0, cursor, 0, keys));
    }

    private void addScanPage(StreamPage.Base page) {
        byte[] nextCursor = isField(page.nextCursor()) ? page.nextCursor() : null;
        long endPosition = session.stream.getDurablePosition();
        session.storeWriter.submit(
                () -> {
                    context.store.write(
                            listMissingFields(page), nextCursor == null ? endPosition : StoreWriter.PARTIAL_POSITION);
                    if (nextCursor == null) {
                        context.store.deleteDiscardedData();
                    }
                    return page;
                },
                session.guard(_ -> {
                    scanCursor = nextCursor;
                    if (nextCursor == null) {
                        LOG.info("{} has loaded all its keys", context.info.getName());
                    } else {
                        sendFetch(scanFetch, nextCursor, List.of());
                    }
                    session.onKeysLoaded();
                }));
    }

    private void addKeyPage(StreamPage.Base page, List<String> keys) {
        byte[] nextCursor = page.nextCursor();
        List<String> scannedKeys = keys.stream().filter(this::isLoaded).toList();
        session.storeWriter.submit(
                () -> {
                    writableKeys.addAll(scannedKeys);
                    context.store.write(listMissingFields(page), context.store.getAppliedPosition());
                    if (nextCursor == null) {
                        writableKeys.addAll(keys);
                    }
                    return page;
                },
                session.guard(_ -> {
                    if (nextCursor != null) {
                        sendFetch(keyFetch, nextCursor, keys);
                        return;
                    }
                    loadedKeys.addAll(keys);
                    keys.forEach(requestedKeys::remove);
                    loadingKeys = false;
                    fetchRequestedKeys();
                    session.onKeysLoaded();
                }));
    }

    private List<Mutation> listMissingFields(StreamPage.Base page) {
        List<Mutation> fields = new ArrayList<>(page.keys().size());
        for (int index = 0; index < page.keys().size(); index++) {
            byte[] entryKey = page.keys().get(index);
            byte[] value = page.values().get(index);
            if (isField(entryKey)
                    && !changedEntries.contains(ByteBuffer.wrap(entryKey))
                    && !writableKeys.contains(StoreLayout.findKey(entryKey, value))) {
                fields.add(new Mutation(entryKey, value));
            }
        }
        return fields;
    }
}
