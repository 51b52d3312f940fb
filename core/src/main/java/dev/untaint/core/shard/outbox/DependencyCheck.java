package dev.untaint.core.shard.outbox;

import dev.untaint.core.cluster.ClusterClock;
import dev.untaint.core.message.BoundedIds;
import dev.untaint.core.message.CallMessage;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.Ids;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Determines which ended requests depend on a running one, which may yet read a forged value and so taint them. After a
 * {@link RunningRequestPoll}, the log groups follow the writes of the remaining requests, in rounds, until no group
 * finds another reader. If that exceeds a limit or times out, every request counts as dependent.
 *
 * <p>A request that can resume counts as running.
 *
 * <p>Under steady traffic such a chain may never end. So a request waits only while one of those runs that were running
 * at its first check. Nothing here is durable. Owner thread only.
 */
final class DependencyCheck {
    private static final long RESEND_MILLIS = 250;

    /** For this long, the result of a poll stands in for the response of a shard that has become silent. */
    private static final long POLL_LIFETIME_MILLIS = 10_000;

    /** A verdict that arrives later than this after the poll may have waited for the end of a log outage. */
    private static final long DELAYED_VERDICT_MILLIS = 1_000;

    /** Bounds the time for which a slow shard or a slow trace can delay a check. */
    private static final int MAX_POLLS_PER_CHECK = 4;

    /** A request that is evicted waits for later requests too. */
    private static final int MAX_WAITING_IDS = 65_536;

    private final SessionScope session;
    private final ShardContext context;
    private final BitSet silentShardIds = new BitSet();

    /** For each request that has outlasted the last poll: the number of the first check that found it running. */
    private Long2LongMap checkNumbersByRunningId = new Long2LongOpenHashMap();

    /** For each request that was dependent: the number of the first check that found it so. */
    private final Long2LongLinkedOpenHashMap checkNumbersByWaitingId = new Long2LongLinkedOpenHashMap();

    /** {@link #checkNumbersByRunningId} at the start of this check. */
    private Long2LongMap earlierNumbers = new Long2LongOpenHashMap();

    private BitSet timedOutShardIds = new BitSet();

    /** The shards that timed out in this check's previous poll, and have not responded since. */
    private BitSet suspectedShardIds = new BitSet();

    private int pollCount;
    private long checkNumber;
    private long oldestRunningCheckNumber;
    private @Nullable RunningRequestPoll poll;

    /** The result of the last poll. */
    private Map<Integer, LongSet> runningIdsByShard = Map.of();

    private long polledMillis;
    private long probeMillis = Long.MIN_VALUE;
    private final BitSet pendingGroups = new BitSet();
    private LongSet dependentIds = new LongOpenHashSet();
    private final LongArrayList unfollowedIds = new LongArrayList();
    private StreamMessage.@Nullable DependentLookup lookup;
    private boolean areAllDependent;
    private boolean hasHeldUnknownRequest;
    private long maxIdMillis;
    private long deadlineMillis;
    private long resendMillis;

    DependencyCheck(SessionScope session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    /** Starts a check for the requests that have ended by now, and discards the previous one. */
    void start() {
        checkNumber++;
        earlierNumbers = checkNumbersByRunningId;
        suspectedShardIds = new BitSet();
        pollCount = 0;
        startPoll();
    }

    /**
     * Polls again unless the shards that have timed out count as down, and returns whether it does. Call it at the
     * verdict: a shard cannot respond during an outage of its log group, and the verdict shows that this has ended.
     */
    boolean repeatIncompletePoll() {
        boolean isDelayed = context.getMonotonicMillis() - polledMillis > DELAYED_VERDICT_MILLIS;
        if (pollCount == MAX_POLLS_PER_CHECK
                || timedOutShardIds.stream().allMatch(shardId -> suspectedShardIds.get(shardId) && !isDelayed)) {
            silentShardIds.or(timedOutShardIds);
            return false;
        }
        suspectedShardIds = (BitSet) timedOutShardIds.clone();
        startPoll();
        return true;
    }

    private void startPoll() {
        cancel();
        pollCount++;
        poll = new RunningRequestPoll(
                session, context, checkNumbersByRunningId.keySet(), silentShardIds, pollCount == 1);
    }

    void cancel() {
        poll = null;
        lookup = null;
        areAllDependent = false;
        hasHeldUnknownRequest = false;
        dependentIds = new LongOpenHashSet();
        unfollowedIds.clear();
    }

    boolean isRunning() {
        return poll != null || lookup != null;
    }

    /** Returns whether the finished check has found that the request must wait, and if so remembers that. */
    boolean checkDependent(long requestId) {
        long firstCheckNumber = checkNumbersByWaitingId.getOrDefault(requestId, checkNumber);
        if (oldestRunningCheckNumber > firstCheckNumber || !(areAllDependent || dependentIds.contains(requestId))) {
            return false;
        }
        hasHeldUnknownRequest |= !dependentIds.contains(requestId);
        checkNumbersByWaitingId.put(requestId, firstCheckNumber);
        if (checkNumbersByWaitingId.size() > MAX_WAITING_IDS) {
            checkNumbersByWaitingId.removeFirstLong();
        }
        return true;
    }

    /** Returns the oldest running request if the finished check has held a request that may be unrelated, or else 0. */
    long getBlockingRequestId() {
        return hasHeldUnknownRequest
                ? checkNumbersByRunningId.keySet().longStream().min().orElse(Ids.NONE)
                : Ids.NONE;
    }

    /** Finds the shards that have recovered, so that the next poll waits for them. */
    void probeSilentShards(long nowMillis) {
        if (poll == null && nowMillis >= probeMillis && !(silentShardIds.isEmpty() && suspectedShardIds.isEmpty())) {
            probeMillis = nowMillis + RESEND_MILLIS;
            var query = new CallMessage.ListRunning(context.createMessageId(), context.topology.getVersion());
            IntStream.concat(silentShardIds.stream(), suspectedShardIds.stream())
                    .distinct()
                    .forEach(shardId -> session.send(shardId, query));
        }
    }

    void onTick(long nowMillis) {
        advancePoll();
        if (poll != null) {
            poll.sendQueries();
        } else if (lookup != null && nowMillis >= deadlineMillis) {
            abandonSearch();
        } else if (lookup != null && nowMillis >= resendMillis) {
            sendLookup(lookup);
        }
    }

    void onRunningRequests(int shardId, CallMessage.RunningRequests response) {
        if (context.topology.findShard(shardId) != null) {
            silentShardIds.clear(shardId);
            suspectedShardIds.clear(shardId);
            if (poll != null) {
                poll.onResponse(shardId, response);
                advancePoll();
            }
        }
    }

    void onDependents(int group, StreamMessage.DependentResult response) {
        if (lookup == null || lookup.lookupId() != response.lookupId() || !pendingGroups.get(group)) {
            return;
        }
        pendingGroups.clear(group);
        long[] ids = response.requests().ids();
        if (response.requests().exceedsLimit() || ids.length > BoundedIds.MAX_COUNT) {
            abandonSearch();
            return;
        }
        addDependents(ids);
        if (pendingGroups.isEmpty()) {
            startRound();
        }
    }

    private void advancePoll() {
        RunningRequestPoll finished = poll;
        if (finished == null || !finished.checkFinished()) {
            return;
        }
        poll = null;
        timedOutShardIds = finished.collectTimedOutShardIds();
        boolean isLastPollRecent = context.getMonotonicMillis() - polledMillis <= POLL_LIFETIME_MILLIS;
        runningIdsByShard = finished.collectRunningIds(isLastPollRecent ? runningIdsByShard : Map.of());
        polledMillis = context.getMonotonicMillis();
        long[] runningIds = runningIdsByShard.values().stream()
                .flatMapToLong(LongSet::longStream)
                .toArray();
        checkNumbersByRunningId = new Long2LongOpenHashMap();
        for (long id : runningIds) {
            checkNumbersByRunningId.put(id, earlierNumbers.getOrDefault(id, checkNumber));
        }
        oldestRunningCheckNumber = checkNumbersByRunningId.values().longStream().reduce(Long.MAX_VALUE, Math::min);
        maxIdMillis = context.getClusterMillis() + ClusterClock.MAX_SKEW_MILLIS;
        addDependents(runningIds);
    }

    /** Requires a trace that began after the poll, since the groups must know whether a put is a member's. */
    void startSearch() {
        deadlineMillis = context.getMonotonicMillis() + StreamMessage.DependentLookup.TIMEOUT_MILLIS;
        startRound();
    }

    private void addDependents(long[] ids) {
        for (long id : ids) {
            if (dependentIds.add(id)) {
                unfollowedIds.add(id);
            }
        }
    }

    private void startRound() {
        if (unfollowedIds.isEmpty()) {
            lookup = null;
        } else if (dependentIds.size() > BoundedIds.MAX_COUNT) {
            abandonSearch();
        } else {
            LongSet earlierIds = new LongOpenHashSet(dependentIds);
            unfollowedIds.forEach(earlierIds::remove);
            lookup = new StreamMessage.DependentLookup(
                    context.createMessageId(),
                    context.topology.getVersion(),
                    maxIdMillis,
                    unfollowedIds.toLongArray(),
                    earlierIds.toLongArray());
            unfollowedIds.clear();
            pendingGroups.clear();
            context.topology.getShards().forEach(shard -> pendingGroups.set(shard.group()));
            sendLookup(lookup);
        }
    }

    private void sendLookup(StreamMessage.DependentLookup message) {
        resendMillis = context.getMonotonicMillis() + RESEND_MILLIS;
        pendingGroups.stream().forEach(group -> context.group.sendToReplicas(group, message));
    }

    private void abandonSearch() {
        lookup = null;
        areAllDependent = true;
    }
}
