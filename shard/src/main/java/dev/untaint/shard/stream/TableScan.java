package dev.untaint.shard.stream;

import dev.untaint.model.id.Ids;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Reads one table of the store page by page, so that a table of any size takes bounded memory.
 *
 * @param decoder gets an entry's id and value, on a background thread
 */
public record TableScan<T>(SessionScope session, Store store, Table table, BiFunction<Long, byte[], T> decoder) {
    public static final int PAGE_ENTRIES = 1_024;
    public static final int PAGE_BYTES = 1 << 20;

    /** Consecutive entries, in the order of their ids. */
    public static final class Page<T> {
        public final List<T> entries = new ArrayList<>();
        public long lastId;
        private long bytes;

        /** Returns false if the table has no further entries. */
        public boolean isFull() {
            return entries.size() >= PAGE_ENTRIES || bytes >= PAGE_BYTES;
        }
    }

    /** Passes each page to {@code onPage}, and then runs {@code onDone}. */
    public void readAll(Consumer<List<T>> onPage, Runnable onDone) {
        readAllAfter(Ids.NONE, onPage, onDone);
    }

    /** Reads the page after {@code afterId}, once the store has all records that are durable now. */
    public void readPage(long afterId, Consumer<Page<T>> onPage) {
        session.storeWriter.submit(() -> scanPage(afterId), session.guard(onPage));
    }

    private void readAllAfter(long afterId, Consumer<List<T>> onPage, Runnable onDone) {
        readPage(afterId, page -> {
            onPage.accept(page.entries);
            if (page.isFull()) {
                readAllAfter(page.lastId, onPage, onDone);
            } else {
                onDone.run();
            }
        });
    }

    private Page<T> scanPage(long afterId) {
        Page<T> page = new Page<>();
        store.scanFrom(table.getPrefix(), table.createKey(afterId + 1), (key, value) -> {
            page.lastId = Table.parseId(key);
            page.bytes += value.length;
            page.entries.add(decoder.apply(page.lastId, value));
            return !page.isFull();
        });
        return page;
    }
}
