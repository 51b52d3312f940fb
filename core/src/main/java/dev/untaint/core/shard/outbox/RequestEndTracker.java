package dev.untaint.core.shard.outbox;

import dev.untaint.core.cluster.LayoutChange;
import dev.untaint.core.message.CallMessage;
import dev.untaint.core.message.EndedRequest;
import dev.untaint.core.record.Ids;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Determines that a request and all its ancestors take no further step, so that a later trace sees all their reads.
 *
 * <p>The shard in a request's id has run its root call, or had it in its outbox. So that shard is queried, and those
 * split from it. They respond once the request has ended, and name its sender, which is queried next. If a callee may
 * have outlived the root call, all shards are queried. Nothing here is durable. Owner thread only.
 */
final class RequestEndTracker {
    private static final long FIRST_RESEND_MILLIS = 50;
    private static final long MAX_RESEND_MILLIS = 800;

    /** Bounds each map. What is evicted is queried again. */
    private static final int MAX_ENTRIES = 65_536;

    private static final int MAX_LINKS_PER_SEARCH = 1_024;

    private static final class Query {
        final long requestId;
        final BitSet pendingShardIds = new BitSet();
        long senderId = Ids.NONE;
        boolean mayHaveOrphans;
        boolean broadcast;
        long resendMillis = Long.MIN_VALUE;
        long backoffMillis = FIRST_RESEND_MILLIS;

        Query(long requestId) {
            this.requestId = requestId;
        }
    }

    private final SessionScope session;
    private final ShardContext context;

    /** For a request that has ended: an ancestor below which all have ended, or {@link Ids#NONE} if all have. */
    private final Long2LongLinkedOpenHashMap ancestorIds = new Long2LongLinkedOpenHashMap();

    private final Long2ObjectLinkedOpenHashMap<Query> queries = new Long2ObjectLinkedOpenHashMap<>();

    RequestEndTracker(SessionScope session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    /** Returns whether the request and its ancestors are known to have ended. If not, it starts a query. */
    boolean checkEnded(long requestId) {
        long openId = findOpenAncestor(requestId);
        if (openId != Ids.NONE && !queries.containsKey(openId) && !ancestorIds.containsKey(openId)) {
            startQuery(openId);
        }
        return openId == Ids.NONE;
    }

    void cancelQueries() {
        queries.clear();
    }

    void onTick(long nowMillis) {
        sendDueQueries(queries.values(), nowMillis);
    }

    void onResponse(int shardId, CallMessage.RequestsEnded response) {
        if (response.layoutVersion() != context.topology.getVersion() || context.topology.findShard(shardId) == null) {
            return;
        }
        List<Query> started = new ArrayList<>();
        for (EndedRequest ended : response.requests()) {
            Query query = queries.get(ended.id());
            if (query == null || !query.pendingShardIds.get(shardId)) {
                continue;
            }
            query.pendingShardIds.clear(shardId);
            if (!query.broadcast) {
                query.senderId = ended.senderId() == Ids.NONE ? query.senderId : ended.senderId();
                query.mayHaveOrphans |= ended.mayHaveOrphans();
            }
            advanceQuery(query);
            if (!checkEnded(query.senderId) && queries.containsKey(query.senderId)) {
                started.add(queries.get(query.senderId));
            }
        }
        sendDueQueries(started, context.getMonotonicMillis());
    }

    /** Returns the nearest of the request and its ancestors that may not have ended, or {@link Ids#NONE}. */
    private long findOpenAncestor(long requestId) {
        long id = requestId;
        for (int linkCount = 0; linkCount < MAX_LINKS_PER_SEARCH && ancestorIds.containsKey(id); linkCount++) {
            id = ancestorIds.get(id);
        }
        if (id != requestId) {
            ancestorIds.putAndMoveToLast(requestId, id);
        }
        return id;
    }

    private void startQuery(long requestId) {
        Query query = new Query(requestId);
        query.pendingShardIds.set(Ids.getShardId(requestId));
        for (LayoutChange change : context.topology.getChanges()) {
            if (change instanceof LayoutChange.SplitShard split && query.pendingShardIds.get(split.sourceShardId())) {
                query.pendingShardIds.set(split.shardId());
            }
        }
        queries.put(requestId, query);
        if (queries.size() > MAX_ENTRIES) {
            queries.removeFirst();
        }
        advanceQuery(query);
    }

    private void advanceQuery(Query query) {
        if (query.pendingShardIds.isEmpty() && query.mayHaveOrphans && !query.broadcast) {
            query.broadcast = true;
            context.topology.getShards().forEach(shard -> query.pendingShardIds.set(shard.id()));
        }
        if (query.pendingShardIds.isEmpty()) {
            queries.remove(query.requestId);
            ancestorIds.put(query.requestId, query.senderId);
            if (ancestorIds.size() > MAX_ENTRIES) {
                ancestorIds.removeFirstLong();
            }
        }
    }

    private void sendDueQueries(Collection<Query> candidates, long nowMillis) {
        Map<Integer, LongArrayList> idsByShard = new TreeMap<>();
        for (Query query : candidates) {
            if (nowMillis >= query.resendMillis) {
                query.resendMillis = nowMillis + query.backoffMillis;
                query.backoffMillis = Math.min(MAX_RESEND_MILLIS, 2 * query.backoffMillis);
                query.pendingShardIds.stream()
                        .forEach(shardId -> idsByShard
                                .computeIfAbsent(shardId, _ -> new LongArrayList())
                                .add(query.requestId));
            }
        }
        idsByShard.keySet().removeIf(shardId -> context.topology.findShard(shardId) == null);
        idsByShard.forEach((shardId, ids) -> {
            for (int start = 0; start < ids.size(); start += EndedRequest.MAX_BATCH_SIZE) {
                long[] batch = ids.subList(start, Math.min(ids.size(), start + EndedRequest.MAX_BATCH_SIZE))
                        .toLongArray();
                session.send(shardId, new CallMessage.CheckRequests(context.topology.getVersion(), batch));
            }
        });
    }
}
