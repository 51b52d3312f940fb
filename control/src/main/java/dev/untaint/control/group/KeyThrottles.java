package dev.untaint.control.group;

import dev.untaint.model.repair.WorkShare;
import dev.untaint.protocol.message.StreamMessage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the keys whose commands are limited while the rounds of a replay do not get shorter: those with the most
 * calls to run again. Each level of the coordinator limits them to half the rate at which they were replayed, or to
 * half their limit. Owner thread only.
 */
final class KeyThrottles {
    private static final int MAX_COUNTED_KEYS = 100_000;
    private static final int MAX_THROTTLED_KEYS = 64;

    /** A key with fewer calls in a round, or with a smaller part of the busiest key's, is no bottleneck. */
    private static final int MIN_CALLS = 8;

    private static final int BUSIEST_KEY_DIVISOR = 8;

    /** A key is spared if it has this many writes per call that runs again, like a counter that all requests add to. */
    private static final int MAX_WRITES_PER_CALL = 4;

    /** A run without progress for this long waits for something that no throttle helps. */
    private static final long STALL_MILLIS = 2_000;

    private record ShardKey(int shardId, String key) {}

    private final Map<ShardKey, Integer> callsPerSecond = new LinkedHashMap<>();
    private Map<ShardKey, Long> callCounts = new LinkedHashMap<>();
    private Map<ShardKey, Long> writeCounts = new HashMap<>();
    private Map<ShardKey, Long> previousCallCounts = Map.of();

    /** The time that the calls of {@link #previousCallCounts} take at full speed. */
    private long previousReplayMillis = 1;

    private int level;
    private long roundStartMillis;

    private long progress;
    private long progressMillis;

    /** Counts the calls of a key that the current round has run again. */
    void addCalls(int shardId, String key, long callCount) {
        addCount(callCounts, new ShardKey(shardId, key), callCount);
    }

    /** Counts the writes of a key that have arrived for the current round, whether or not they run again. */
    void addWrites(int shardId, String key, long stepCount) {
        addCount(writeCounts, new ShardKey(shardId, key), stepCount);
    }

    private static void addCount(Map<ShardKey, Long> counts, ShardKey key, long count) {
        if (counts.size() < MAX_COUNTED_KEYS || count >= MIN_CALLS || counts.containsKey(key)) {
            counts.merge(key, count, Long::sum);
        }
    }

    /** {@code nextProgress} changes whenever the run gets work done. */
    void recordProgress(long nextProgress, long nowMillis) {
        if (nextProgress != progress) {
            progress = nextProgress;
            progressMillis = nowMillis;
        }
    }

    /** {@code share} is that of the round that ends. */
    void startRound(WorkShare share, long nowMillis) {
        callCounts
                .entrySet()
                .removeIf(
                        entry -> writeCounts.getOrDefault(entry.getKey(), 0L) > MAX_WRITES_PER_CALL * entry.getValue());
        writeCounts = new HashMap<>();
        previousCallCounts = callCounts;
        previousReplayMillis = Math.max(
                1, (nowMillis - roundStartMillis) * (share.isIdle() ? WorkShare.FULL : share).permille() / 1_000);
        callCounts = new LinkedHashMap<>();
        progressMillis = nowMillis;
        roundStartMillis = nowMillis;
    }

    /** A higher level limits the keys by their rates in the last complete round. */
    void setLevel(int nextLevel) {
        if (nextLevel > level) {
            level = nextLevel;
            limitRates();
        }
    }

    List<StreamMessage.KeyThrottle> listThrottles(int shardId, long nowMillis) {
        if (callsPerSecond.isEmpty() || nowMillis - progressMillis > STALL_MILLIS) {
            return List.of();
        }
        return callsPerSecond.entrySet().stream()
                .filter(entry -> entry.getKey().shardId == shardId)
                .map(entry -> new StreamMessage.KeyThrottle(entry.getKey().key, entry.getValue()))
                .toList();
    }

    private void limitRates() {
        long minCalls =
                Math.max(MIN_CALLS, previousCallCounts.values().stream().reduce(0L, Math::max) / BUSIEST_KEY_DIVISOR);
        previousCallCounts.entrySet().stream()
                .filter(entry -> entry.getValue() >= minCalls)
                .sorted(Map.Entry.<ShardKey, Long>comparingByValue().reversed())
                .limit(MAX_THROTTLED_KEYS)
                .forEach(entry -> {
                    long rate = Math.min(
                            entry.getValue() * 1_000 / previousReplayMillis,
                            callsPerSecond.getOrDefault(entry.getKey(), Integer.MAX_VALUE));
                    callsPerSecond.put(entry.getKey(), (int) Math.max(1, rate / 2));
                });
    }
}
