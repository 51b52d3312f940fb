package dev.untaint.core.shard;

import dev.untaint.core.history.StreamPage;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.store.Mutation;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings the store up to the end of the stream, page by page, and then reads the shard's state from it. Each page is
 * written with its position, so a crash repeats at most one page. A partial base state is wiped.
 */
final class Recovery {
    private static final long RESEND_MILLIS = 500;
    private static final long PARTIAL_BASE_POSITION = -1;

    private final Session session;
    private final ShardContext context;

    private long endPosition;
    private long position;
    private long basePosition;
    private long pageCount;
    private long resendMillis;
    private StreamMessage.@Nullable Fetch fetch;

    Recovery(Session session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    void start(long endPosition) {
        this.endPosition = endPosition;
        session.storeWriter.submit(context.store::getAppliedPosition, session.guard(applied -> {
            if (applied == PARTIAL_BASE_POSITION || applied > endPosition) {
                restartFromEmptyStore();
            } else {
                continueAfter(applied);
            }
        }));
    }

    long getPageCount() {
        return pageCount;
    }

    void onTick(long nowMillis) {
        if (fetch != null && nowMillis >= resendMillis) {
            resendMillis = nowMillis + RESEND_MILLIS;
            context.group.send(fetch);
        }
    }

    void onFetched(StreamMessage.Fetched fetched) {
        StreamMessage.Fetch request = fetch;
        if (request == null || request.fetchId() != fetched.fetchId()) {
            return;
        }
        switch (fetched.page()) {
            case StreamPage.Records page
            when page.lastPosition() <= position -> {
                return;
            }
            case StreamPage.Records page ->
                session.storeWriter.submit(() -> writeRecords(page), session.guard(this::continueAfter));
            case StreamPage.Base page -> addBasePage(page, request.baseCursor() == null);
        }
        fetch = null;
        pageCount++;
    }

    private long writeRecords(StreamPage.Records page) {
        StoreWriter.writeRecords(
                context.store,
                sink -> {
                    for (int index = 0; index < page.positions().length; index++) {
                        sink.accept(
                                page.positions()[index],
                                StreamRecord.CODEC.decode(page.records().get(index)));
                    }
                },
                page.lastPosition());
        return page.lastPosition();
    }

    private void addBasePage(StreamPage.Base page, boolean first) {
        if (!first && page.basePosition() != basePosition) {
            restartFromEmptyStore();
            return;
        }
        if (first) {
            session.storeWriter.wipe();
            position = 0;
            basePosition = page.basePosition();
        }
        session.storeWriter.submit(() -> writeBasePage(page), session.guard(applied -> {
            if (applied == PARTIAL_BASE_POSITION) {
                requestPage(page.nextCursor());
            } else {
                continueAfter(applied);
            }
        }));
    }

    private long writeBasePage(StreamPage.Base page) {
        long applied = page.nextCursor() == null ? page.basePosition() : PARTIAL_BASE_POSITION;
        List<Mutation> entries = IntStream.range(0, page.keys().size())
                .mapToObj(index ->
                        new Mutation(page.keys().get(index), page.values().get(index)))
                .toList();
        context.store.write(entries, applied);
        return applied;
    }

    private void restartFromEmptyStore() {
        session.storeWriter.wipe();
        continueAfter(0);
    }

    private void continueAfter(long appliedPosition) {
        position = appliedPosition;
        if (position < endPosition) {
            requestPage(null);
        } else {
            session.storeWriter.submit(() -> RecoveredState.read(context.store), session.guard(session::onRecovered));
        }
    }

    private void requestPage(byte @Nullable [] baseCursor) {
        fetch = new StreamMessage.Fetch(context.createMessageId(), position, baseCursor);
        resendMillis = context.getMonotonicMillis() + RESEND_MILLIS;
        context.group.send(fetch);
    }
}
