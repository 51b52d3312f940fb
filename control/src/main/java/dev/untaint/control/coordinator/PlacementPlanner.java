package dev.untaint.control.coordinator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.untaint.model.placement.Assignment;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.MemberReport;
import dev.untaint.model.placement.ShardReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Computes the next assignments of one service's shards. An instance serves one round of planning. */
final class PlacementPlanner {
    /** Below this mean rate of calls per shard, all shards weigh the same. */
    private static final double MIN_CALLS_PER_SECOND = 50;
    /** A move must bring the load of the busier of two members or hosts below this fraction. */
    private static final double REQUIRED_LOAD_RATIO = 0.8;

    private static final long START_TIMEOUT_MILLIS = 30_000;

    private final MemberMonitor monitor;
    private final Map<Integer, Member> members = new TreeMap<>();
    private final List<Assignment> assignments;
    private final IntPredicate tryStartCopy;

    /** {@code tryStartCopy} returns whether one more process may start to fetch the stream of a shard id. */
    PlacementPlanner(
            MemberMonitor monitor, List<Member> members, List<Assignment> assignments, IntPredicate tryStartCopy) {
        this.monitor = monitor;
        members.forEach(member -> this.members.put(member.nodeId(), member));
        this.assignments = new ArrayList<>(assignments);
        this.tryStartCopy = tryStartCopy;
    }

    List<Assignment> getAssignments() {
        return assignments;
    }

    /** Replaces the targets and standbys that are down, draining or have a failing store, and adds missing standbys. */
    void replaceUnusableMembers() {
        for (int index = 0; index < assignments.size(); index++) {
            assignments.set(index, selectStandby(preferCurrentCopy(selectTarget(assignments.get(index)))));
        }
    }

    /**
     * Gives a new standby to each shard whose processes are all lost or disconnected. If the owner is only
     * restarting, it keeps the shard.
     *
     * @param vacantShardIds the shards for which the log groups have neither an owner nor a standby
     */
    void replaceLostStandbys(Set<Integer> vacantShardIds) {
        for (int index = 0; index < assignments.size(); index++) {
            Assignment assignment = assignments.get(index);
            if (vacantShardIds.contains(assignment.shardId()) && monitor.areAllCopiesUnavailable(assignment)) {
                assignments.set(index, selectThirdProcess(assignment, assignment::withStandby));
            }
        }
    }

    private Assignment selectThirdProcess(Assignment assignment, Function<Integer, Assignment> assign) {
        return streamEligibleIds()
                .filter(nodeId -> !monitor.isLate(nodeId) && !monitor.isDisconnected(nodeId, assignment))
                .min(Comparator.comparingLong(this::countCopies))
                .filter(_ -> tryStartCopy.test(assignment.shardId()))
                .map(assign)
                .orElse(assignment);
    }

    private Assignment selectTarget(Assignment assignment) {
        int targetId = assignment.targetId();
        if ((monitor.isDisconnected(targetId, assignment) || monitor.isDegraded(targetId))
                && isEligible(assignment.ownerId())) {
            return assignment.withTarget(assignment.ownerId());
        } else if (!members.containsKey(targetId)
                || (isUsable(targetId)
                        && monitor.getHealth(targetId).compareTo(MemberMonitor.Health.DOWN) < 0
                        && !monitor.hasLostAllCopies(assignment))) {
            return assignment;
        }
        for (int nodeId : new int[] {assignment.ownerId(), assignment.standbyId()}) {
            if (isEligible(nodeId)) {
                return assignment.withTarget(nodeId);
            }
        }
        return selectThirdProcess(assignment, assignment::withTarget);
    }

    /** A process that returns with its disk is current long before the one that has replaced it. */
    private Assignment preferCurrentCopy(Assignment assignment) {
        int ownerId = assignment.ownerId();
        if (assignment.standbyId() == Member.NONE || hasCurrentStandby(assignment)) {
            return assignment;
        }
        return streamEligibleIds()
                .filter(nodeId -> nodeId != ownerId
                        && isCurrent(nodeId, assignment)
                        && countSharedDomains(ownerId, nodeId) <= countSharedDomains(ownerId, assignment.standbyId()))
                .findFirst()
                .map(assignment::withStandby)
                .orElse(assignment);
    }

    /**
     * Returns the assignments whose owner could not stop now, although it can get a standby. A process that an omission
     * makes ready stays so, so only a lasting outage of the owner or its log group omits one. Call it in each round.
     */
    List<Assignment> listWithoutCurrentStandby() {
        return assignments.stream()
                .filter(assignment -> !monitor.detectGroupOutage(assignment))
                .filter(assignment -> members.containsKey(assignment.ownerId())
                        && monitor.getHealth(assignment.ownerId()) != MemberMonitor.Health.LOST
                        && !hasCurrentStandby(assignment))
                .filter(assignment -> assignment.standbyId() != Member.NONE || !isAwaitingMembers(assignment.ownerId()))
                .filter(assignment -> streamEligibleIds().anyMatch(nodeId -> nodeId != assignment.ownerId()))
                .toList();
    }

    private boolean hasCurrentStandby(Assignment assignment) {
        return assignment.streamNodeIds().anyMatch(nodeId -> isCurrent(nodeId, assignment));
    }

    private boolean isCurrent(int nodeId, Assignment assignment) {
        return isEligible(nodeId) && monitor.hasRole(nodeId, assignment, ShardReport.Role.STANDBY);
    }

    private Assignment selectStandby(Assignment assignment) {
        int ownerId = assignment.ownerId();
        int standbyId = assignment.standbyId();
        boolean usable = !monitor.detectCutOffStandby(assignment)
                && isUsable(standbyId)
                && monitor.getHealth(standbyId) != MemberMonitor.Health.LOST;
        if ((usable && countSharedDomains(ownerId, standbyId) == 0)
                || assignment.isMoving()
                || !isEligible(ownerId)
                || monitor.isLate(ownerId)) {
            return assignment;
        }
        // The shards of a lost failure domain should go to all others.
        Map<String, Long> standbyCountsByDomain = assignments.stream()
                .filter(other -> getDomain(other.ownerId()).equals(getDomain(ownerId)))
                .collect(groupingBy(other -> getDomain(other.standbyId()), counting()));
        return streamEligibleIds()
                .filter(nodeId -> nodeId != ownerId
                        && (!usable || countSharedDomains(ownerId, nodeId) < countSharedDomains(ownerId, standbyId)))
                .filter(nodeId -> !monitor.isDisconnected(nodeId, assignment))
                .filter(nodeId -> hasCopy(nodeId, assignment) || !isAwaitingMembers(ownerId))
                .min(Comparator.<Integer>comparingInt(nodeId -> countSharedDomains(ownerId, nodeId))
                        .thenComparing(nodeId -> !hasCopy(nodeId, assignment))
                        .thenComparingLong(this::countCopies)
                        .thenComparingLong(nodeId -> standbyCountsByDomain.getOrDefault(getDomain(nodeId), 0L))
                        .thenComparing(nodeId -> nodeId < ownerId))
                .filter(_ -> tryStartCopy.test(assignment.shardId()))
                .map(assignment::withStandby)
                .orElse(isActive(standbyId) ? assignment : assignment.withStandby(Member.NONE));
    }

    /**
     * Starts the one move that evens out the load best, unless one is in progress. Returns whether it has started one.
     *
     * @param isStable whether a node id has run for long enough to get a shard
     * @param callsByHost the calls per second of all services on each host; a move updates it
     */
    boolean startBalancingMove(IntPredicate isStable, Map<String, Long> callsByHost) {
        if (assignments.stream().anyMatch(assignment -> assignment.isMoving() && isEligible(assignment.ownerId()))) {
            return false;
        }
        record Candidate(Assignment next, boolean toHome, double gain) {}
        double meanCalls = assignments.stream()
                .mapToLong(monitor::getCallsPerSecond)
                .average()
                .orElse(0);
        ToDoubleFunction<Assignment> getWeight = assignment ->
                meanCalls < MIN_CALLS_PER_SECOND ? 1 : 0.25 + monitor.getCallsPerSecond(assignment) / meanCalls;
        Map<Integer, Double> weights = new HashMap<>();
        assignments.forEach(
                assignment -> weights.merge(assignment.targetId(), getWeight.applyAsDouble(assignment), Double::sum));
        List<Integer> targetIds = streamEligibleIds().filter(isStable::test).toList();
        List<Candidate> candidates = new ArrayList<>();
        for (Assignment assignment : assignments) {
            if (!isEligible(assignment.ownerId())) {
                continue;
            }
            double weight = getWeight.applyAsDouble(assignment);
            double sourceWeight = weights.getOrDefault(assignment.ownerId(), 0.0);
            for (int targetId : targetIds) {
                if (monitor.isDisconnected(targetId, assignment)) {
                    continue;
                }
                double targetWeight = weights.getOrDefault(targetId, 0.0);
                double maxWeight = Math.max(sourceWeight - weight, targetWeight + weight);
                if (maxWeight < REQUIRED_LOAD_RATIO * sourceWeight
                        || (targetWeight == 0
                                && (sourceWeight > weight || relievesHost(assignment, targetId, callsByHost)))) {
                    candidates.add(new Candidate(
                            assignment.withTarget(targetId),
                            targetId == assignment.shardId(),
                            sourceWeight - maxWeight));
                }
            }
        }
        if (candidates.isEmpty()) {
            return false;
        }
        Assignment next = Collections.max(
                        candidates, Comparator.comparing(Candidate::toHome).thenComparingDouble(Candidate::gain))
                .next;
        if (!tryStartCopy.test(next.shardId())) {
            return false;
        }
        assignments.replaceAll(assignment -> assignment.shardId() == next.shardId() ? next : assignment);
        callsByHost.merge(getHost(next.ownerId()), -monitor.getCallsPerSecond(next), Long::sum);
        callsByHost.merge(getHost(next.targetId()), monitor.getCallsPerSecond(next), Long::sum);
        return true;
    }

    private boolean relievesHost(Assignment assignment, int targetId, Map<String, Long> callsByHost) {
        long calls = monitor.getCallsPerSecond(assignment);
        return calls >= MIN_CALLS_PER_SECOND
                && callsByHost.getOrDefault(getHost(targetId), 0L) + calls
                        < REQUIRED_LOAD_RATIO * callsByHost.getOrDefault(getHost(assignment.ownerId()), 0L);
    }

    private Stream<Integer> streamEligibleIds() {
        return members.keySet().stream().filter(this::isEligible);
    }

    private boolean isEligible(int nodeId) {
        return isUsable(nodeId) && monitor.getHealth(nodeId) == MemberMonitor.Health.LIVE;
    }

    private boolean isUsable(int nodeId) {
        MemberReport report = monitor.findReport(nodeId);
        return isActive(nodeId) && (report == null || report.shards().stream().noneMatch(ShardReport::storeFailing));
    }

    private boolean isActive(int nodeId) {
        Member member = members.get(nodeId);
        return member != null && member.state() == Member.State.ACTIVE;
    }

    /** Returns 2 for members on one host, 1 for others in one zone, and else 0. */
    private int countSharedDomains(int nodeId, int otherNodeId) {
        Member member = members.get(nodeId);
        Member other = members.get(otherNodeId);
        if (member == null || other == null) {
            return 0;
        } else if (member.host().equals(other.host())) {
            return 2;
        }
        return member.failureDomain().equals(other.failureDomain()) ? 1 : 0;
    }

    private String getHost(int nodeId) {
        Member member = members.get(nodeId);
        return member == null ? "" : member.host();
    }

    private String getDomain(int nodeId) {
        Member member = members.get(nodeId);
        return member == null ? "" : member.failureDomain();
    }

    private long countCopies(int nodeId) {
        return assignments.stream()
                .filter(assignment -> assignment.hasNode(nodeId))
                .count();
    }

    private boolean hasCopy(int nodeId, Assignment assignment) {
        return monitor.findShardReport(nodeId, assignment.shardId()) != null;
    }

    /** At a service's first start, the members that come first would otherwise get all standbys. */
    private boolean isAwaitingMembers(int ownerId) {
        return monitor.getLiveMillis(ownerId) < START_TIMEOUT_MILLIS
                && assignments.stream().anyMatch(assignment -> !members.containsKey(assignment.shardId()));
    }
}
