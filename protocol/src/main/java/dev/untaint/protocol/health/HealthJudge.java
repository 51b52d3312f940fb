package dev.untaint.protocol.health;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides whether the holder of a role yields it. It runs in the holder, on the owner thread.
 *
 * <p>A role has numbered <b>candidates</b>: the holder and its alternatives. An <b>observer</b> reports its delay to
 * each, and prefers one candidate to another that is both slow and several times slower. The holder yields to an
 * alternative that more observers prefer to it than the reverse. So equal delays, however long, move nothing.
 *
 * <p>A verdict only starts a leadership transfer or the release of a stream, which are safe at any time.
 */
public final class HealthJudge {
    /** The delay of a candidate that does not respond. */
    public static final long NO_RESPONSE = Integer.MAX_VALUE;

    /** A shorter delay is normal. */
    public static final long SLOW_MILLIS = 150;

    /** The weight of an observer that counts as a majority of the others. */
    public static final int ESSENTIAL = -1;

    private static final int MIN_DELAY_RATIO = 4;

    /** A holder with a backlog answers late. So a silence shows a broken link only once it has lasted this long. */
    private static final long BACKLOG_SILENCE_MILLIS = 15_000;

    private static final long SERVED_MILLIS = 1_000;

    /** The most that the time between two evaluations counts, so that a pause confirms nothing. */
    private static final long MAX_INTERVAL_MILLIS = 400;

    private static final long MIN_BACKOFF_MILLIS = 5_000;
    private static final long MAX_BACKOFF_MILLIS = 640_000;
    private static final long BACKOFF_RESET_MILLIS = 3_600_000;

    /** A role, with the time for which a preference must last if a majority has it, and if only a minority has. */
    public enum Role {
        /** A minority waits for the failover of its own shards, which disturbs less. */
        LOG_LEADER(1_000, 3_000),

        /** It waits for a group's leader that it cannot reach to yield first. */
        COORDINATOR(2_500, 3_000),

        /** For a minority, a move would only exchange the callers that are cut off. */
        OWNER(1_000, Long.MAX_VALUE);

        private final long majorityMillis;
        private final long minorityMillis;

        Role(long majorityMillis, long minorityMillis) {
            this.majorityMillis = majorityMillis;
            this.minorityMillis = minorityMillis;
        }
    }

    /**
     * What an observer in the process {@code nodeId} has measured.
     *
     * @param weight the number of observers for which it stands, or {@link #ESSENTIAL}
     * @param delaysMillis by candidate
     */
    public record Observation(int nodeId, int weight, long[] delaysMillis, long expiryMillis) {
        public boolean prefers(int candidate, int other) {
            return delaysMillis[other] >= Math.max(SLOW_MILLIS, MIN_DELAY_RATIO * delaysMillis[candidate]);
        }
    }

    private final Role role;
    private final int candidateCount;
    private final int holder;
    private final LoopMonitor loop;

    /** Has only observations with a slow candidate. */
    private final Map<Integer, Observation> observations = new TreeMap<>();

    private final Int2LongMap servedMillisByObserver = new Int2LongOpenHashMap();
    private final Map<Integer, Long> silenceStartMillisByObserver = new HashMap<>();
    private long evaluationMillis;
    private long majorityMillis;
    private long minorityMillis;
    private long moveMillis = Long.MIN_VALUE / 2;
    private long backoffMillis;

    public HealthJudge(Role role, int candidateCount, int holder, LoopMonitor loop) {
        this.role = role;
        this.candidateCount = candidateCount;
        this.holder = holder;
        this.loop = loop;
    }

    /** Replaces the observer's previous observation. */
    public void addObservation(int observerId, Observation observation) {
        if (observation.delaysMillis[holder] != NO_RESPONSE) {
            silenceStartMillisByObserver.remove(observerId);
        } else if (!observations.containsKey(observerId) || !silenceStartMillisByObserver.containsKey(observerId)) {
            silenceStartMillisByObserver.put(observerId, evaluationMillis);
        }
        if (Arrays.stream(observation.delaysMillis).anyMatch(delayMillis -> delayMillis >= SLOW_MILLIS)) {
            observations.put(observerId, observation);
        } else {
            observations.remove(observerId);
        }
    }

    /** Records that a request has reached the holder. An observer that has changed its process must observe again. */
    public void recordServed(int observerId, int nodeId, long nowMillis) {
        if (!observations.isEmpty()) {
            servedMillisByObserver.put(observerId, nowMillis);
            observations.computeIfPresent(observerId, (_, old) -> old.nodeId == nodeId ? old : null);
        }
    }

    /** Returns the current observations with a slow candidate, by observer id. */
    public Map<Integer, Observation> getObservations() {
        return Collections.unmodifiableMap(observations);
    }

    /** Call it at each tick. Returns the alternatives to which the holder must yield, the best first. */
    public List<Integer> selectSuccessors(long nowMillis) {
        long intervalMillis = Math.min(nowMillis - evaluationMillis, MAX_INTERVAL_MILLIS);
        evaluationMillis = nowMillis;
        observations.values().removeIf(observation -> nowMillis > observation.expiryMillis);
        silenceStartMillisByObserver.keySet().retainAll(observations.keySet());
        if (observations.isEmpty()) {
            restartConfirmation();
            return List.of();
        }
        servedMillisByObserver.values().removeIf((long millis) -> nowMillis - millis > SERVED_MILLIS);
        List<Integer> preferred = streamCandidates()
                .filter(candidate -> countAdvantage(candidate) > 0)
                .sorted(Comparator.comparingInt(this::countAdvantage).reversed())
                .toList();
        minorityMillis = preferred.isEmpty() ? 0 : minorityMillis + intervalMillis;
        majorityMillis = preferred.stream().anyMatch(this::hasMajority) ? majorityMillis + intervalMillis : 0;
        boolean isConfirmed = majorityMillis > role.majorityMillis || minorityMillis > role.minorityMillis;
        return isConfirmed && nowMillis - moveMillis >= backoffMillis ? preferred : List.of();
    }

    /** Returns whether a majority prefers an alternative, although that may not be confirmed yet. */
    public boolean isVerdictPending() {
        return majorityMillis > 0;
    }

    /** Returns the alternatives to which more observers prefer the holder than the reverse. */
    public Set<Integer> listUnfitCandidates() {
        return observations.isEmpty()
                ? Set.of()
                : streamCandidates()
                        .filter(candidate -> countAdvantage(candidate) < 0)
                        .collect(Collectors.toSet());
    }

    /** Records that the holder has yielded. Each move doubles the time before it yields again. */
    public void recordMove(long nowMillis) {
        backoffMillis = nowMillis - moveMillis >= BACKOFF_RESET_MILLIS
                ? MIN_BACKOFF_MILLIS
                : Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
        moveMillis = nowMillis;
    }

    /** Call it while this process does not hold the role. */
    public void clearObservations() {
        observations.clear();
        restartConfirmation();
    }

    private void restartConfirmation() {
        majorityMillis = 0;
        minorityMillis = 0;
    }

    private Stream<Integer> streamCandidates() {
        return IntStream.range(0, candidateCount).boxed();
    }

    /** Returns the weight of the observers that prefer {@code candidate} to the holder, less that of the reverse. */
    private int countAdvantage(int candidate) {
        int observerCount = countObservers();
        int advantage = 0;
        for (Observation observation : listConclusiveObservations()) {
            int weight = observation.weight == ESSENTIAL ? observerCount / 2 + 1 : observation.weight;
            advantage += observation.prefers(candidate, holder) ? weight : 0;
            advantage -= observation.prefers(holder, candidate) ? weight : 0;
        }
        return advantage;
    }

    private List<Observation> listConclusiveObservations() {
        return observations.entrySet().stream()
                .filter(entry -> !loop.mayHaveBacklog()
                        || silenceStartMillisByObserver.getOrDefault(entry.getKey(), Long.MIN_VALUE)
                                <= evaluationMillis - BACKLOG_SILENCE_MILLIS)
                .map(Map.Entry::getValue)
                .toList();
    }

    private boolean hasMajority(int candidate) {
        int satisfiedCount = 0;
        for (int observerId : servedMillisByObserver.keySet()) {
            Observation observation = observations.get(observerId);
            satisfiedCount += observation == null || !observation.prefers(candidate, holder) ? 1 : 0;
        }
        return countAdvantage(candidate) > satisfiedCount
                || listConclusiveObservations().stream()
                        .anyMatch(observation ->
                                observation.weight == ESSENTIAL && observation.prefers(candidate, holder));
    }

    /** Returns the number of observers that are not essential. */
    private int countObservers() {
        int count = servedMillisByObserver.size();
        for (Map.Entry<Integer, Observation> entry : observations.entrySet()) {
            count += Math.max(0, entry.getValue().weight)
                    - (servedMillisByObserver.containsKey((int) entry.getKey()) ? 1 : 0);
        }
        return count;
    }
}
