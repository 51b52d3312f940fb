package dev.untaint.storage;

import dev.untaint.analysis.history.History;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.InMemoryStore;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.StoreLayout;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rebuilds a store with {@link History#fetchLatest}, as a shard does, and counts what it gets. */
final class StoreRebuild {
    long entryCount;
    long recordCount;
    private final InMemoryStore store = new InMemoryStore();
    private final History history;
    private final int shardId;
    private final int maxBytes;
    private byte @Nullable [] cursor;

    StoreRebuild(History history, int shardId, int maxBytes) {
        this.history = history;
        this.shardId = shardId;
        this.maxBytes = maxBytes;
    }

    InMemoryStore finish() {
        boolean more = true;
        while (more) {
            more = fetchPage();
        }
        return store;
    }

    /** Returns false at the end of the stream. */
    boolean fetchPage() {
        long position = store.getAppliedPosition();
        List<Mutation> mutations = new ArrayList<>();
        return switch (history.fetchLatest(shardId, position, cursor, maxBytes)) {
            case StreamPage.Base page -> {
                if (cursor == null) {
                    store.wipe();
                    position = Long.MAX_VALUE;
                }
                for (int index = 0; index < page.keys().size(); index++) {
                    mutations.add(
                            new Mutation(page.keys().get(index), page.values().get(index)));
                }
                store.write(mutations, Math.min(position, page.basePosition()));
                cursor = page.nextCursor();
                entryCount += mutations.size();
                yield true;
            }
            case StreamPage.Records page -> {
                for (int index = 0; index < page.records().size(); index++) {
                    StreamRecord record =
                            StreamRecord.CODEC.decode(page.records().get(index));
                    StoreLayout.forEachMutation(page.positions()[index], record, mutations::add);
                }
                store.write(mutations, page.lastPosition());
                recordCount += page.records().size();
                yield page.lastPosition() > position;
            }
        };
    }
}
