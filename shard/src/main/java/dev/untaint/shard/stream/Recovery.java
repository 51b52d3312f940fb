package dev.untaint.shard.stream;

import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.Mutation;
import dev.untaint.protocol.message.StreamMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings the store up to the end of the stream, page by page, and then reads the shard's state from it. Each page is
 * written with its position, so a crash repeats at most one page. The pages of a snapshot may differ in their
 * positions. The store is then partial, and wiped after a crash, until it has the records from the lowest to the
 * highest. The {@link ReceiptKeeper} has made sure that the store holds a prefix of the stream.
 */
public final class Recovery {
    private static final long MIN_RESEND_MILLIS = 500;
    private static final long MAX_RESEND_MILLIS = 8_000;
    private static final long PARTIAL_BASE_POSITION = -1;

    /** The end position while the stream is a copy that still grows. */
    private static final long UNKNOWN_END_POSITION = Long.MAX_VALUE;

    private final SessionScope session;
    private final ShardContext context;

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

    /** Twice the time that the previous page took, since each repeated fetch puts one more page on a slow link. */
    private long resendTimeoutMillis = MIN_RESEND_MILLIS;

    private long requestMillis;
    private long resendMillis;
    private StreamMessage.@Nullable Fetch fetch;

    public Recovery(SessionScope session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    /** Follows the copy that will become the stream, so that little is left to fetch at {@link #start}. */
    public void prefetch(long pendingCopyId) {
        copyId = pendingCopyId;
        if (endPosition != UNKNOWN_END_POSITION) {
            start(UNKNOWN_END_POSITION);
        }
    }

    public void start(long streamEndPosition) {
        boolean prefetching = endPosition == UNKNOWN_END_POSITION;
        endPosition = streamEndPosition;
        if (prefetching) {
            if (fetch != null && fetch.baseCursor() == null) {
                fetch = null;
                continueAfter(position);
            }
            return;
        }
        session.storeWriter.submit(context.store::getAppliedPosition, session.guard(applied -> {
            if (applied == PARTIAL_BASE_POSITION) {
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

    /** Returns whether the store still lacks records of the stream. */
    public boolean isFetching() {
        return position < Math.max(endPosition, maxSnapshotPosition);
    }

    public long getPageCount() {
        return pageCount;
    }

    public void onTick(long nowMillis) {
        if (fetch != null && nowMillis >= resendMillis) {
            resendMillis = nowMillis + resendTimeoutMillis;
            context.group.send(fetch);
        }
    }

    public void onFetched(StreamMessage.Fetched fetched) {
        StreamMessage.Fetch request = fetch;
        long nowMillis = context.getMonotonicMillis();
        if (request == null || request.fetchId() != fetched.fetchId()) {
            resendMillis = nowMillis + resendTimeoutMillis; // The requested page may be behind this duplicate.
            return;
        }
        boolean firstBasePage = fetched.page() instanceof StreamPage.Base && request.baseCursor() == null;
        if (firstBasePage || (position == 0 && request.baseCursor() == null)) {
            baseTransferId = fetched.base().transferId();
        } else if (position < fetched.base().position()
                && baseTransferId != fetched.base().transferId()) {
            fetch = null;
            restartFromEmptyStore(); // The pages of a base state do not delete what the store has beyond them.
            return;
        }
        if (fetched.page() instanceof StreamPage.Records page && page.lastPosition() <= position) {
            if (endPosition == UNKNOWN_END_POSITION) {
                // The prefetch has caught up and polls. The time until the copy's next record is no latency.
                resendTimeoutMillis = MIN_RESEND_MILLIS;
                requestMillis = resendMillis;
            }
            return;
        }
        // A base page may restart the recovery, which sends the next fetch at once.
        fetch = null;
        pageCount++;
        resendTimeoutMillis = Math.clamp(2 * (nowMillis - requestMillis), MIN_RESEND_MILLIS, MAX_RESEND_MILLIS);
        if (!(fetched.page() instanceof StreamPage.Records fetchedRecords)
                || fetchedRecords.records().stream().anyMatch(record -> RecordView.isStepHeader(record[0]))) {
            session.storeWriter.markHasSteps();
        }
        switch (fetched.page()) {
            case StreamPage.Records page -> {
                long storePosition = toStorePosition(page.lastPosition());
                session.storeWriter.submit(() -> writeRecords(page, storePosition), session.guard(this::continueAfter));
            }
            case StreamPage.Base page -> addBasePage(page, request.baseCursor() == null);
        }
    }

    private long toStorePosition(long appliedPosition) {
        return appliedPosition < maxSnapshotPosition ? PARTIAL_BASE_POSITION : appliedPosition;
    }

    private long writeRecords(StreamPage.Records page, long storePosition) {
        StoreWriter.writeRecords(
                context.store,
                sink -> {
                    for (int index = 0; index < page.positions().length; index++) {
                        sink.accept(
                                page.positions()[index],
                                StreamRecord.CODEC.decode(page.records().get(index)));
                    }
                },
                storePosition);
        return page.lastPosition();
    }

    private void addBasePage(StreamPage.Base page, boolean first) {
        if (page.basePosition() == 0) {
            restartFromEmptyStore(); // A new leader has no snapshot yet.
            return;
        }
        if (first) {
            session.storeWriter.wipe();
            position = 0;
        }
        minSnapshotPosition = Math.min(page.basePosition(), first ? Long.MAX_VALUE : minSnapshotPosition);
        maxSnapshotPosition = Math.max(page.basePosition(), first ? 0 : maxSnapshotPosition);
        long storePosition = page.nextCursor() == null ? toStorePosition(minSnapshotPosition) : PARTIAL_BASE_POSITION;
        session.storeWriter.submit(() -> writeBasePage(page, storePosition), session.guard(_ -> {
            if (page.nextCursor() != null) {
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

    private void restartFromEmptyStore() {
        session.storeWriter.wipe();
        maxSnapshotPosition = 0;
        continueAfter(0);
    }

    private void continueAfter(long appliedPosition) {
        position = appliedPosition;
        if (isFetching()) {
            requestPage(null);
        } else if (following) {
            idle = true;
            resendTimeoutMillis = MIN_RESEND_MILLIS;
        } else {
            session.storeWriter.submit(this::readState, session.guard(session::onRecovered));
        }
    }

    private RecoveredState readState() {
        context.store.deleteDiscardedData();
        return RecoveredState.read(context.store);
    }

    private void requestPage(byte @Nullable [] baseCursor) {
        fetch = new StreamMessage.Fetch(context.createMessageId(), position, baseCursor, copyId);
        requestMillis = context.getMonotonicMillis();
        resendMillis = requestMillis + resendTimeoutMillis;
        context.group.send(fetch);
    }
}
