package dev.untaint.core.coordinator;

import dev.untaint.core.placement.Assignment;
import dev.untaint.core.placement.Member;
import dev.untaint.core.placement.MemberReport;
import dev.untaint.core.placement.ShardReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The newest heartbeat of each member, and the health that follows from it. It lasts for one term of the coordinator.
 */
final class MemberMonitor {
    private static final long LATE_MILLIS = 1_150;
    private static final long SUSPECT_MILLIS = 2_500;
    private static final long DOWN_MILLIS = 4_000;
    private static final long LOST_MILLIS = 15_000;
    /**
     * Replaces both timeouts while many members are unresponsive, as in a large partition or at the cluster's start.
     */
    private static final long MASS_FAILURE_TIMEOUT_MILLIS = 60_000;

    private static final int MIN_MASS_FAILURE_COUNT = 4;
    private static final int MIN_MASS_FAILURE_PERCENT = 10;

    /** In the order of the time since the last heartbeat. */
    enum Health {
        LIVE,
        /** It is stopping, late, or has not reported in this term. */
        SUSPECT,
        /** A shard that has no other copy gets one. */
        DOWN,
        /** It takes longer than a restart, so its standbys are replaced. */
        LOST
    }

    private record Entry(MemberReport report, long receivedMillis, long liveSinceMillis) {}

    private final LongSupplier monotonicMillis;
    private final Map<Integer, Entry> entries = new HashMap<>();
    /** The members that were late when a log group reported a failure, until their next heartbeat. */
    private final Map<Integer, Health> lateHealthByNode = new HashMap<>();

    private final long startMillis;
    private long massFailureUntilMillis = Long.MIN_VALUE;

    MemberMonitor(LongSupplier monotonicMillis) {
        this.monotonicMillis = monotonicMillis;
        startMillis = monotonicMillis.getAsLong();
    }

    void addReport(MemberReport report) {
        long now = monotonicMillis.getAsLong();
        lateHealthByNode.remove(report.member().nodeId());
        Entry previous = entries.get(report.member().nodeId());
        long liveSinceMillis = previous != null
                        && previous.report.processId() == report.processId()
                        && now - previous.receivedMillis < SUSPECT_MILLIS
                ? previous.liveSinceMillis
                : now;
        entries.put(report.member().nodeId(), new Entry(report, now, liveSinceMillis));
    }

    void detectMassFailure(List<Member> members) {
        long unresponsiveCount = members.stream()
                .mapToLong(member -> getUnresponsiveMillis(member.nodeId()))
                .filter(millis -> millis >= SUSPECT_MILLIS && millis < MASS_FAILURE_TIMEOUT_MILLIS)
                .count();
        if (isMassFailure(unresponsiveCount, members.size())) {
            massFailureUntilMillis = monotonicMillis.getAsLong() + LOST_MILLIS;
        }
    }

    /** Takes those of {@code nodeIds} whose heartbeat is late too as down. Returns whether there may be any. */
    boolean confirmFailures(List<Integer> nodeIds) {
        List<Integer> lateIds = entries.keySet().stream()
                .filter(nodeId -> getUnresponsiveMillis(nodeId) >= LATE_MILLIS
                        && getUnresponsiveMillis(nodeId) < MASS_FAILURE_TIMEOUT_MILLIS)
                .toList();
        if (isMassFailure(lateIds.size(), entries.size()) || monotonicMillis.getAsLong() < massFailureUntilMillis) {
            return false;
        }
        for (int nodeId : lateIds) {
            lateHealthByNode.put(
                    nodeId,
                    nodeIds.contains(nodeId) ? Health.DOWN : lateHealthByNode.getOrDefault(nodeId, Health.SUSPECT));
        }
        return !lateIds.isEmpty();
    }

    private static boolean isMassFailure(long unresponsiveCount, long memberCount) {
        return unresponsiveCount >= MIN_MASS_FAILURE_COUNT
                && 100 * unresponsiveCount > MIN_MASS_FAILURE_PERCENT * memberCount;
    }

    /** Returns null unless the member has reported recently. */
    @Nullable MemberReport findReport(int nodeId) {
        Entry entry = entries.get(nodeId);
        return entry != null && getUnresponsiveMillis(nodeId) < SUSPECT_MILLIS ? entry.report : null;
    }

    @Nullable ShardReport findShardReport(int nodeId, int shardId) {
        MemberReport report = findReport(nodeId);
        return report == null ? null : report.findShard(shardId);
    }

    long getCallsPerSecond(Assignment assignment) {
        ShardReport report = findShardReport(assignment.ownerId(), assignment.shardId());
        return report == null ? 0 : report.callsPerSecond();
    }

    Health getHealth(int nodeId) {
        MemberReport report = findReport(nodeId);
        long unresponsiveMillis = getUnresponsiveMillis(nodeId);
        Health lateHealth = lateHealthByNode.get(nodeId);
        if (lateHealth != null && unresponsiveMillis < DOWN_MILLIS) {
            return lateHealth;
        } else if (report != null && !report.stopping()) {
            return Health.LIVE;
        } else if (unresponsiveMillis
                < (monotonicMillis.getAsLong() < massFailureUntilMillis ? MASS_FAILURE_TIMEOUT_MILLIS : DOWN_MILLIS)) {
            return Health.SUSPECT;
        }
        return unresponsiveMillis < LOST_MILLIS ? Health.DOWN : Health.LOST;
    }

    /** Returns for how long the member's present process has reported without a gap. */
    long getLiveMillis(int nodeId) {
        Entry entry = entries.get(nodeId);
        return entry == null || getHealth(nodeId) != Health.LIVE ? 0 : entry.receivedMillis - entry.liveSinceMillis;
    }

    private long getUnresponsiveMillis(int nodeId) {
        Entry entry = entries.get(nodeId);
        return monotonicMillis.getAsLong() - (entry == null ? startMillis : entry.receivedMillis);
    }
}
