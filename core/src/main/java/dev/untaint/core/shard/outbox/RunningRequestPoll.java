package dev.untaint.core.shard.outbox;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.message.BoundedIds;
import dev.untaint.core.message.CallMessage;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * Asks all shards which commands run at the start of the poll, and waits briefly for those to end. Most do, so the
 * result is usually empty. Owner thread only.
 */
final class RunningRequestPoll {
    private static final long END_TIMEOUT_MILLIS = 250;

    /** A stopped service must not hold all effects, so a shard is left out after this long without a response. */
    private static final long RESPONSE_TIMEOUT_MILLIS = 2_000;

    private final SessionScope session;
    private final ShardContext context;
    private final long searchId;
    private final long startMillis;
    private final long responseTimeoutMillis;
    private final LongSet longRunningIds;
    private final BitSet silentShardIds;
    private final Map<Integer, LongSet> runningIdsByShard = new TreeMap<>();

    /**
     * @param longRunningIds the requests that have outlasted an earlier poll, which this one does not wait for
     * @param silentShardIds the shards that get only {@link #END_TIMEOUT_MILLIS}
     * @param isFirst all shards get only that, since the caller polls again if one times out
     */
    RunningRequestPoll(
            SessionScope session,
            ShardContext context,
            LongSet longRunningIds,
            BitSet silentShardIds,
            boolean isFirst) {
        this.session = session;
        this.context = context;
        this.longRunningIds = longRunningIds;
        this.silentShardIds = silentShardIds;
        responseTimeoutMillis = isFirst ? END_TIMEOUT_MILLIS : RESPONSE_TIMEOUT_MILLIS;
        searchId = context.createMessageId();
        startMillis = context.getMonotonicMillis();
    }

    void sendQueries() {
        for (ShardInfo shard : context.topology.getShards()) {
            LongSet ids = runningIdsByShard.get(shard.id());
            if (ids == null || !longRunningIds.containsAll(ids)) {
                session.send(shard.id(), new CallMessage.ListRunning(searchId, context.topology.getVersion()));
            }
        }
    }

    void onResponse(int shardId, CallMessage.RunningRequests response) {
        if (response.searchId() != searchId || response.requestIds().length > BoundedIds.MAX_COUNT + 1) {
            return;
        }
        LongSet ids = new LongOpenHashSet(response.requestIds());
        LongSet earlierIds = runningIdsByShard.putIfAbsent(shardId, ids);
        if (earlierIds != null) {
            earlierIds.retainAll(ids);
        }
    }

    boolean checkFinished() {
        long elapsedMillis = context.getMonotonicMillis() - startMillis;
        for (ShardInfo shard : context.topology.getShards()) {
            if (!runningIdsByShard.containsKey(shard.id())
                    && elapsedMillis < (silentShardIds.get(shard.id()) ? END_TIMEOUT_MILLIS : responseTimeoutMillis)) {
                return false;
            }
        }
        return elapsedMillis >= END_TIMEOUT_MILLIS
                || runningIdsByShard.values().stream().allMatch(longRunningIds::containsAll);
    }

    /** Returns the shards that have not responded, and were not silent. Call it before {@link #collectRunningIds}. */
    BitSet collectTimedOutShardIds() {
        BitSet shardIds = new BitSet();
        context.topology
                .getShards()
                .forEach(shard -> shardIds.set(shard.id(), !runningIdsByShard.containsKey(shard.id())));
        shardIds.andNot(silentShardIds);
        return shardIds;
    }

    /** Returns the running requests by shard. A silent shard keeps those of {@code earlierIdsByShard}. */
    Map<Integer, LongSet> collectRunningIds(Map<Integer, LongSet> earlierIdsByShard) {
        for (ShardInfo shard : context.topology.getShards()) {
            runningIdsByShard.computeIfAbsent(shard.id(), _ -> findEarlierIds(shard, earlierIdsByShard));
        }
        return runningIdsByShard;
    }

    /** A shard that a split has created since may have any request of its service. */
    private LongSet findEarlierIds(ShardInfo shard, Map<Integer, LongSet> earlierIdsByShard) {
        boolean isNew = !earlierIdsByShard.containsKey(shard.id());
        LongSet ids = new LongOpenHashSet();
        for (ShardInfo source : context.topology.getShards()) {
            if (isNew ? source.service().equals(shard.service()) : source.id() == shard.id()) {
                ids.addAll(earlierIdsByShard.getOrDefault(source.id(), LongSet.of()));
            }
        }
        return ids;
    }
}
