package dev.untaint.control.group;

import dev.untaint.analysis.history.History;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.store.JournalLayout;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.store.Table;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Finds in the log the requests that can resume on one shard, whether or not that is running: those whose root call has
 * a journal and no end. It reads that table from the stream's snapshot, and then follows the records. One background
 * thread uses it at a time.
 */
final class ResumableRequestReader {
    private static final int SNAPSHOT_PAGE_BYTES = 64 << 10;
    private static final int RECORD_PAGE_BYTES = 1 << 20;

    /** A reader that is further behind starts again from the snapshot. */
    private static final long MAX_LAG_POSITIONS = 1 << 18;

    private static final long NO_POSITION = -1;

    private final History history;
    private final int shardId;
    private final Predicate<String> isOwnKey;
    private final LongSet requestIds = new LongOpenHashSet();
    private long position = NO_POSITION;

    /** After a split, the stream also has the journals of keys for which {@code isOwnKey} is false. */
    ResumableRequestReader(History history, int shardId, Predicate<String> isOwnKey) {
        this.history = history;
        this.shardId = shardId;
        this.isOwnKey = isOwnKey;
    }

    /** Returns the requests that are resumable at {@code endPosition}, or at one later position. */
    long[] readRequestIds(long endPosition) {
        if (position == NO_POSITION || endPosition - position > MAX_LAG_POSITIONS) {
            readSnapshot();
        }
        while (position < endPosition) {
            switch (history.fetch(shardId, position, null, RECORD_PAGE_BYTES)) {
                case StreamPage.Records page -> applyRecords(page);
                case StreamPage.Base _ -> readSnapshot(); // The records after position have expired.
            }
        }
        return requestIds.toLongArray();
    }

    private void readSnapshot() {
        requestIds.clear();
        position = Long.MAX_VALUE;
        byte[] prefix = Table.CALL_STEP.getPrefix();
        for (byte[] cursor = prefix; cursor != null && StoreLayout.hasPrefix(cursor, prefix); ) {
            var page = (StreamPage.Base) history.fetchLatest(shardId, 0, cursor, SNAPSHOT_PAGE_BYTES);
            for (int index = 0; index < page.keys().size(); index++) {
                applyMutation(new Mutation(page.keys().get(index), page.values().get(index)));
            }
            position = Math.min(position, page.basePosition());
            cursor = page.nextCursor();
        }
    }

    private void applyRecords(StreamPage.Records page) {
        RecordView view = new RecordView();
        for (byte[] record : page.records()) {
            view.wrap(record, 0, record.length);
            if (!view.isStep() || view.hasCallState()) {
                StoreLayout.forEachMutation(page.lastPosition(), view.decode(), this::applyMutation);
            }
        }
        position = page.lastPosition();
    }

    private void applyMutation(Mutation mutation) {
        if (!JournalLayout.isFirstRootStepKey(mutation.key())) {
            return;
        }
        byte[] value = mutation.value();
        if (value == null) {
            requestIds.remove(Table.parseId(mutation.key()));
        } else if (isOwnKey.test(Objects.requireNonNull(StoreLayout.findKey(mutation.key(), value)))) {
            requestIds.add(Table.parseId(mutation.key()));
        }
    }
}
