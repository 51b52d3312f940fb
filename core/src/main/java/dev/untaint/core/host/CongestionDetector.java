package dev.untaint.core.host;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Detects that the network is slow for this process, and then limits its probes. A failed owner never responds, so late
 * responses from many failure domains are no sign of failures. It runs on the owner thread.
 */
final class CongestionDetector {
    private static final int MIN_SLOW_DOMAIN_COUNT = 8;

    /** A late response counts for this many ticks. */
    private static final int WINDOW_TICKS = 100;

    /** During congestion, an unanswered probe is repeated once in this many ticks. */
    private static final int PROBE_INTERVAL_TICKS = 20;

    private record Link(int senderId, int receiverId) {}

    private final Map<String, Long> lateResponseTickByDomain = new HashMap<>();
    private final Set<Link> probedLinks = new HashSet<>();

    boolean isCongested() {
        return lateResponseTickByDomain.size() >= MIN_SLOW_DOMAIN_COUNT;
    }

    void recordLateResponse(String failureDomain, long tick) {
        lateResponseTickByDomain.put(failureDomain, tick);
    }

    /** Returns whether {@code senderId} may send a probe to the shard {@code receiverId} now. */
    boolean tryStartProbe(int senderId, int receiverId) {
        return !isCongested() || probedLinks.add(new Link(senderId, receiverId));
    }

    void endProbe(int senderId, int receiverId) {
        probedLinks.remove(new Link(senderId, receiverId));
    }

    void onOwnerChanged(int shardId) {
        probedLinks.removeIf(link -> link.receiverId == shardId);
    }

    void onTick(long tick) {
        if (tick % PROBE_INTERVAL_TICKS == 0) {
            probedLinks.clear();
            lateResponseTickByDomain.values().removeIf(responseTick -> tick - responseTick > WINDOW_TICKS);
        }
    }
}
