package dev.untaint.core.shard.call;

import dev.untaint.core.record.CallId;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.shard.stream.TableScan;
import dev.untaint.core.store.Table;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests whose root call has a step in the {@link CallJournal}, and no end. Such a request can resume without a
 * call in memory: after a split, a takeover, or a failure that its client may retry. Owner thread only.
 */
final class OpenRequests {
    /** A request whose journal was deleted counts as open for up to this long. */
    private static final long CACHE_MILLIS = 2_000;

    private final SessionScope session;
    private final ShardContext context;
    private final CallJournal journal;

    /** Once it is loaded, a superset of those requests. */
    private final LongSet candidateIds = new LongOpenHashSet();

    private final Map<Long, String> cachedKeys = new HashMap<>();
    private long cacheExpiryMillis = Long.MIN_VALUE;
    private boolean isLoaded;

    OpenRequests(SessionScope session, ShardContext context, CallJournal journal) {
        this.session = session;
        this.context = context;
        this.journal = journal;
    }

    /** Adds the calls that the store may lack, and starts a scan for the others. */
    void loadIds(Collection<CallId> unstoredIds) {
        unstoredIds.forEach(id -> candidateIds.add(id.requestId()));
        new TableScan<>(session, context.store, Table.CALL_STEP, (id, _) -> id)
                .readAll(candidateIds::addAll, () -> isLoaded = true);
    }

    boolean isLoaded() {
        return isLoaded;
    }

    void onRootStep(long requestId, boolean isLast) {
        if (isLast) {
            candidateIds.remove(requestId);
        } else {
            candidateIds.add(requestId);
        }
    }

    /** Adds the requests whose root call has a key that passes {@code keyFilter}. Throws what the store throws. */
    void addResumableIds(LongSet ids, Predicate<String> keyFilter) {
        if (context.getMonotonicMillis() >= cacheExpiryMillis) {
            cacheExpiryMillis = context.getMonotonicMillis() + CACHE_MILLIS;
            cachedKeys.clear();
        }
        for (LongIterator iterator = candidateIds.iterator(); iterator.hasNext(); ) {
            long id = iterator.nextLong();
            if (!ids.contains(id)) {
                String key = cachedKeys.computeIfAbsent(id, this::findOpenKey);
                if (key == null) {
                    iterator.remove();
                } else if (keyFilter.test(key)) {
                    ids.add(id);
                }
            }
        }
    }

    private @Nullable String findOpenKey(long requestId) {
        CallJournal.Entry entry = journal.findCall(new CallId(requestId, ""));
        return entry == null || entry.call().output() != null
                ? null
                : entry.call().key();
    }
}
