package dev.untaint.control.coordinator;

import dev.untaint.model.placement.Assignment;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.MemberReport;
import dev.untaint.model.placement.ShardReport;
import dev.untaint.model.step.CodeDigests;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The newest heartbeat of each member, and the health that follows from it. It lasts for one term of the coordinator.
 */
final class MemberMonitor {
    /** A heartbeat is overdue. That counts only together with a log group's observation. */
    private static final long LATE_MILLIS = 1_250;

    private static final long SUSPECT_MILLIS = 2_500;
    private static final long DOWN_MILLIS = 4_000;
    private static final long START_MILLIS = 5_000;
    private static final long LOST_MILLIS = 15_000;
    /** With the standby's own timeout, this is as long as {@link #LOST_MILLIS}. */
    private static final long CUT_OFF_MILLIS = 12_000;
    /**
     * Replaces both timeouts while many members are unresponsive, as in a large partition or at the cluster's start.
     */
    private static final long MASS_FAILURE_TIMEOUT_MILLIS = 60_000;

    /** While most members respond, even a mass failure delays a shard without any copy only for this long. */
    private static final long MINORITY_FAILURE_TIMEOUT_MILLIS = 8_000;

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

    private record Entry(MemberReport report, long receivedMillis, long liveSinceMillis, long codeSinceMillis) {}

    private final LongSupplier monotonicMillis;
    private final Map<Integer, Entry> entries = new HashMap<>();
    private long codeChangeCount;
    /** By shard id, the time since which the owner has served while its standby was disconnected. */
    private final Map<Integer, Long> cutOffMillisByShard = new HashMap<>();

    /** By shard id, the time since which the owner has not served while its standby was disconnected. */
    private final Map<Integer, Long> outageMillisByShard = new HashMap<>();

    private final long startMillis;
    private long massFailureUntilMillis = Long.MIN_VALUE;
    private boolean isMajorityResponsive;

    MemberMonitor(LongSupplier monotonicMillis) {
        this.monotonicMillis = monotonicMillis;
        startMillis = monotonicMillis.getAsLong();
    }

    void addReport(MemberReport report) {
        long now = monotonicMillis.getAsLong();
        Entry previous = entries.get(report.member().nodeId());
        long liveSinceMillis = previous != null
                        && previous.report.processId() == report.processId()
                        && now - previous.receivedMillis < SUSPECT_MILLIS
                ? previous.liveSinceMillis
                : now;
        long codeSinceMillis = now;
        if (previous != null && previous.report.code().equals(report.code())) {
            codeSinceMillis = previous.codeSinceMillis;
        } else {
            codeChangeCount++;
        }
        entries.put(report.member().nodeId(), new Entry(report, now, liveSinceMillis, codeSinceMillis));
    }

    /** The member runs, but a long task delays its heartbeat. */
    void addStallReport(int nodeId) {
        MemberReport report = findReport(nodeId);
        if (report != null) {
            addReport(report);
        }
    }

    void detectMassFailure(List<Member> members) {
        long responsiveCount = members.stream()
                .filter(member -> findReport(member.nodeId()) != null)
                .count();
        isMajorityResponsive = 2 * responsiveCount > members.size();
        long unresponsiveCount = members.stream()
                .mapToLong(member -> getUnresponsiveMillis(member.nodeId()))
                .filter(millis -> millis >= SUSPECT_MILLIS && millis < MASS_FAILURE_TIMEOUT_MILLIS)
                .count();
        if (unresponsiveCount >= MIN_MASS_FAILURE_COUNT
                && 100 * unresponsiveCount > (long) MIN_MASS_FAILURE_PERCENT * members.size()) {
            massFailureUntilMillis = monotonicMillis.getAsLong() + LOST_MILLIS;
        }
    }

    /** Returns whether the members of {@code assignment} have all failed in a minority, as in the loss of a zone. */
    boolean hasLostAllCopies(Assignment assignment) {
        return isMajorityResponsive
                && IntStream.of(assignment.ownerId(), assignment.standbyId(), assignment.targetId())
                        .allMatch(nodeId -> getUnresponsiveMillis(nodeId) >= MINORITY_FAILURE_TIMEOUT_MILLIS);
    }

    /** Returns whether most members respond, but each member of {@code assignment} is late or disconnected. */
    boolean areAllCopiesUnavailable(Assignment assignment) {
        return isMajorityResponsive
                && assignment.streamNodeIds().allMatch(nodeId -> isLate(nodeId) || isDisconnected(nodeId, assignment));
    }

    /** Returns whether the standby has been disconnected from a working log group for long. Call it in each round. */
    boolean detectCutOffStandby(Assignment assignment) {
        return detectLongDisconnection(assignment, true, cutOffMillisByShard);
    }

    /** Returns whether neither the owner nor the standby has had a log group for long. Call it in each round. */
    boolean detectGroupOutage(Assignment assignment) {
        return detectLongDisconnection(assignment, false, outageMillisByShard);
    }

    private boolean detectLongDisconnection(
            Assignment assignment, boolean isOwnerServing, Map<Integer, Long> startMillisByShard) {
        if (!isDisconnected(assignment.standbyId(), assignment)
                || hasRole(assignment.ownerId(), assignment, ShardReport.Role.SERVING) != isOwnerServing) {
            startMillisByShard.remove(assignment.shardId());
            return false;
        }
        long now = monotonicMillis.getAsLong();
        return now - startMillisByShard.computeIfAbsent(assignment.shardId(), _ -> now) >= CUT_OFF_MILLIS;
    }

    boolean isDisconnected(int nodeId, Assignment assignment) {
        return hasRole(nodeId, assignment, ShardReport.Role.DISCONNECTED);
    }

    boolean hasRole(int nodeId, Assignment assignment, ShardReport.Role role) {
        ShardReport report = findShardReport(nodeId, assignment.shardId());
        return report != null && report.role() == role;
    }

    /** Returns whether the member waits at its start for longer than intact copies take to be current. */
    boolean isStartBlocked(int nodeId) {
        MemberReport report = findReport(nodeId);
        return report != null && report.starting() && getLiveMillis(nodeId) >= START_MILLIS;
    }

    boolean isDegraded(int nodeId) {
        MemberReport report = findReport(nodeId);
        return report != null && report.degraded();
    }

    boolean isLate(int nodeId) {
        return getUnresponsiveMillis(nodeId) >= LATE_MILLIS;
    }

    /** Returns whether this term is so young that a live member may not have reported yet. */
    boolean awaitsHeartbeats() {
        return monotonicMillis.getAsLong() - startMillis < SUSPECT_MILLIS;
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
        if (report != null && !report.stopping()) {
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

    /** Returns the code in the member's last report of this term, however old that is. */
    @Nullable CodeDigests findCode(int nodeId) {
        Entry entry = entries.get(nodeId);
        return entry == null ? null : entry.report.code();
    }

    /** Returns how often {@link #findCode} has changed for any member. */
    long getCodeChangeCount() {
        return codeChangeCount;
    }

    /** Returns the time since {@link #findCode} has changed. */
    long getCodeAgeMillis(int nodeId) {
        Entry entry = entries.get(nodeId);
        return monotonicMillis.getAsLong() - (entry == null ? startMillis : entry.codeSinceMillis);
    }

    long getUnresponsiveMillis(int nodeId) {
        Entry entry = entries.get(nodeId);
        return monotonicMillis.getAsLong() - (entry == null ? startMillis : entry.receivedMillis);
    }
}
