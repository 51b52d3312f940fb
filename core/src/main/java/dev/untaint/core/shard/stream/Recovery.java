package dev.untaint.core.shard.stream;

import dev.untaint.core.history.StreamPage;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.store.Mutation;
import dev.untaint.core.store.Table;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings the store up to the end of the stream, page by page, and then reads the shard's state from it. Each page is
 * written with its position, so a crash repeats at most one page. The pages of a snapshot may differ in their
 * positions. The store is then partial, and wiped after a crash, until it has the records from the lowest to the
 * highest. The {@link ReceiptKeeper} has made sure that the store holds a prefix of the stream.
 *
 * <p>An owner skips the fields beyond the snapshot's first page, and leaves them to {@link OnDemandFields}.
 */
public final class Recovery {
    /** If the records after the snapshot change fields with more heap than this, all fields are loaded first. */
    private static final long MAX_CHANGED_ENTRY_BYTES = 32 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 96;

    /** The end position while the stream is a copy that still grows. */
    private static final long UNKNOWN_END_POSITION = Long.MAX_VALUE;

    private final SessionScope session;
    private final ShardContext context;
    private final PendingFetch fetch;

    private long endPosition;
    private long position;
    private long minSnapshotPosition;
    private long maxSnapshotPosition;

    /** The transfer from whose first record the store has been built. */
    private long baseTransferId;

    private long copyId;
    private long pageCount;
    private boolean following;
    /** While following: the store has reached the end position. */
    private boolean idle;

    private boolean maySkipFields = true;
    private byte @Nullable [] firstSkippedEntry;
    private Set<ByteBuffer> changedEntries = new HashSet<>();
    private long changedEntryBytes;
    private @Nullable OnDemandFields onDemand;

    public Recovery(SessionScope session, ShardContext context) {
        this.session = session;
        this.context = context;
        fetch = new PendingFetch(context);
    }

    /** Follows the copy that will become the stream, so that little is left to fetch at {@link #start}. */
    public void prefetch(long pendingCopyId) {
        copyId = pendingCopyId;
        maySkipFields = false;
        if (endPosition != UNKNOWN_END_POSITION) {
            start(UNKNOWN_END_POSITION);
        }
    }

    public void start(long streamEndPosition) {
        boolean prefetching = endPosition == UNKNOWN_END_POSITION;
        endPosition = streamEndPosition;
        if (prefetching) {
            StreamMessage.Fetch request = fetch.findRequest();
            if (request != null && request.baseCursor() == null) {
                fetch.cancelRequest();
                continueAfter(position);
            }
            return;
        }
        session.storeWriter.submit(context.store::getAppliedPosition, session.guard(applied -> {
            if (applied == StoreWriter.PARTIAL_POSITION) {
                restartFromEmptyStore();
            } else {
                continueAfter(applied);
            }
        }));
    }

    /** Keeps the store up to {@code streamEndPosition}, which each call may raise, and never reads the state. */
    void follow(long streamEndPosition) {
        if (!following) {
            following = true;
            maySkipFields = false;
            start(streamEndPosition);
            return;
        }
        endPosition = streamEndPosition;
        if (idle) {
            idle = false;
            continueAfter(position);
        }
    }

    /** Returns a position up to which the store is complete. */
    long getPosition() {
        return position < maxSnapshotPosition ? 0 : position;
    }

    public long getPageCount() {
        return pageCount;
    }

    /** Returns false while fields are loaded on demand. Only those of a {@link #loadKey loaded key} are valid then. */
    public boolean hasAllFields() {
        return onDemand == null || onDemand.isComplete();
    }

    /** See {@link OnDemandFields#loadKey}. */
    public boolean loadKey(String key) {
        return onDemand == null || onDemand.loadKey(key);
    }

    /** Returns whether the store cannot be completed in this session. */
    public boolean hasFailed() {
        return onDemand != null && onDemand.hasFailed();
    }

    public void onTick(long nowMillis) {
        fetch.onTick(nowMillis);
        if (onDemand != null && onDemand.isComplete()) {
            onDemand = null;
        } else if (onDemand != null) {
            onDemand.onTick(nowMillis);
        }
    }

    public void onFetched(StreamMessage.Fetched fetched) {
        if (onDemand != null) {
            pageCount++;
            onDemand.onFetched(fetched);
            return;
        }
        StreamMessage.Fetch request = fetch.findRequest();
        if (request == null || request.fetchId() != fetched.fetchId()) {
            return;
        }
        boolean firstBasePage = fetched.page() instanceof StreamPage.Base && request.baseCursor() == null;
        if (firstBasePage || (position == 0 && request.baseCursor() == null)) {
            baseTransferId = fetched.base().transferId();
        } else if (position < fetched.base().position()
                && baseTransferId != fetched.base().transferId()) {
            fetch.cancelRequest();
            restartFromEmptyStore(); // The pages of a base state do not delete what the store has beyond them.
            return;
        }
        if (fetched.page() instanceof StreamPage.Records page && page.lastPosition() <= position) {
            return;
        }
        // A base page may restart the recovery, which sends the next fetch at once.
        fetch.cancelRequest();
        pageCount++;
        switch (fetched.page()) {
            case StreamPage.Records page -> {
                long storePosition = toStorePosition(page.lastPosition());
                boolean listsFields = firstSkippedEntry != null;
                session.storeWriter.submit(
                        () -> writeRecords(page, storePosition, listsFields),
                        session.guard(entries -> onRecordsWritten(page, entries)));
            }
            case StreamPage.Base page -> addBasePage(page, request.baseCursor() == null);
        }
    }

    private long toStorePosition(long appliedPosition) {
        return appliedPosition < maxSnapshotPosition || firstSkippedEntry != null
                ? StoreWriter.PARTIAL_POSITION
                : appliedPosition;
    }

    private void onRecordsWritten(StreamPage.Records page, List<byte[]> fieldEntries) {
        for (byte[] entryKey : fieldEntries) {
            changedEntryBytes +=
                    changedEntries.add(ByteBuffer.wrap(entryKey)) ? ENTRY_OVERHEAD_BYTES + entryKey.length : 0;
        }
        if (maySkipFields && changedEntryBytes > MAX_CHANGED_ENTRY_BYTES) {
            maySkipFields = false;
            restartFromEmptyStore();
        } else {
            continueAfter(page.lastPosition());
        }
    }

    /** With {@code listsFields}, returns the entry keys of the fields that the records change. */
    private List<byte[]> writeRecords(StreamPage.Records page, long storePosition, boolean listsFields) {
        List<Mutation> mutations = StoreWriter.writeRecords(
                context.store,
                sink -> {
                    for (int index = 0; index < page.positions().length; index++) {
                        sink.accept(
                                page.positions()[index],
                                StreamRecord.CODEC.decode(page.records().get(index)));
                    }
                },
                storePosition);
        return listsFields
                ? mutations.stream()
                        .map(Mutation::key)
                        .filter(OnDemandFields::isField)
                        .toList()
                : List.of();
    }

    private void addBasePage(StreamPage.Base page, boolean first) {
        if (page.basePosition() == 0) {
            restartFromEmptyStore(); // A new leader has no snapshot yet.
            return;
        }
        if (first) {
            wipeStore();
            position = 0;
        }
        minSnapshotPosition = Math.min(page.basePosition(), first ? Long.MAX_VALUE : minSnapshotPosition);
        maxSnapshotPosition = Math.max(page.basePosition(), first ? 0 : maxSnapshotPosition);
        long storePosition =
                page.nextCursor() == null ? toStorePosition(minSnapshotPosition) : StoreWriter.PARTIAL_POSITION;
        session.storeWriter.submit(() -> writeBasePage(page, storePosition), session.guard(_ -> {
            if (maySkipFields && OnDemandFields.isField(page.nextCursor())) {
                firstSkippedEntry = page.nextCursor();
                requestPage(new byte[] {(byte) (Table.FIELD.getPrefix()[0] + 1)});
            } else if (page.nextCursor() != null) {
                requestPage(page.nextCursor());
            } else {
                continueAfter(minSnapshotPosition);
            }
        }));
    }

    private long writeBasePage(StreamPage.Base page, long storePosition) {
        List<Mutation> entries = IntStream.range(0, page.keys().size())
                .mapToObj(index ->
                        new Mutation(page.keys().get(index), page.values().get(index)))
                .toList();
        context.store.write(entries, storePosition);
        return storePosition;
    }

    private void wipeStore() {
        session.storeWriter.wipe();
        firstSkippedEntry = null;
        changedEntries = new HashSet<>();
        changedEntryBytes = 0;
    }

    private void restartFromEmptyStore() {
        wipeStore();
        maxSnapshotPosition = 0;
        continueAfter(0);
    }

    private void continueAfter(long appliedPosition) {
        position = appliedPosition;
        if (position < Math.max(endPosition, maxSnapshotPosition)) {
            requestPage(null);
        } else if (following) {
            idle = true;
        } else {
            if (firstSkippedEntry != null) {
                onDemand = new OnDemandFields(
                        session, minSnapshotPosition, baseTransferId, changedEntries, firstSkippedEntry);
                changedEntries = new HashSet<>();
            }
            session.storeWriter.submit(this::readState, session.guard(session::onRecovered));
        }
    }

    private RecoveredState readState() {
        if (context.store.getAppliedPosition() != StoreWriter.PARTIAL_POSITION) {
            context.store.deleteDiscardedData();
        }
        return RecoveredState.read(context.store);
    }

    private void requestPage(byte @Nullable [] baseCursor) {
        fetch.sendRequest(new StreamMessage.Fetch(context.createMessageId(), position, baseCursor, copyId));
    }
}
