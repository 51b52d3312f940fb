package dev.untaint.core.coordinator;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the failure domains whose load stays far above the mean, so that a burst moves no shard. */
final class OverloadMonitor {
    static final double OVERLOAD_RATIO = 1.5;
    private static final long MIN_OVERLOAD_MILLIS = 10_000;

    private final Map<String, Long> startMillisByDomain = new HashMap<>();

    /** Returns the domains that have been overloaded in all recent calls. */
    Set<String> updateLoads(Map<String, Long> callsByDomain, long nowMillis) {
        double maxCalls = OVERLOAD_RATIO
                * callsByDomain.values().stream()
                        .mapToLong(Long::longValue)
                        .average()
                        .orElse(0);
        callsByDomain.keySet().forEach(domain -> startMillisByDomain.putIfAbsent(domain, nowMillis));
        startMillisByDomain.keySet().removeIf(domain -> callsByDomain.getOrDefault(domain, 0L) <= maxCalls);
        return startMillisByDomain.entrySet().stream()
                .filter(entry -> nowMillis - entry.getValue() >= MIN_OVERLOAD_MILLIS)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
