package dev.untaint.control.coordinator;

import static java.util.stream.Collectors.groupingBy;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.placement.Assignment;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.MemberReport;
import dev.untaint.model.placement.Move;
import dev.untaint.model.placement.PlacementTable;
import dev.untaint.model.placement.ShardReport;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.PlacementMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Keeps the placement table current for one term of the coordinator: registers members, records the owners that the log
 * groups have granted, plans standbys and moves, and sends each change to all members. No failover waits for it.
 */
final class PlacementControl {
    private static final long PLAN_INTERVAL_MILLIS = 500;
    /** Bounds the rate of rounds, and of the updates to all members, while many things change. */
    private static final long MIN_PLAN_INTERVAL_MILLIS = 50;
    /** Bounds the processes that fill a store from one log group at the same time. */
    private static final int MAX_COPIES_PER_GROUP = 16;
    /** A member gets a shard for balance after running this long. Each recent failover from it doubles the time. */
    private static final long STABLE_MILLIS = 5_000;

    private static final int MAX_STABLE_DOUBLINGS = 6;
    private static final long RECENT_FAILOVER_MILLIS = 600_000;
    /** After any move in a service, its reports need this long to show the new load. */
    private static final long BALANCE_PAUSE_MILLIS = 5_000;
    /** A writer epoch is a cluster time. One that is further ahead than this is invalid. */
    private static final long MAX_EPOCH_LEAD_MILLIS = 60_000;

    private static final long MIN_TABLE_TERM_MILLIS = 10_000;

    /** For this long after an accepted loss, nodes may report the removals that it has lost. */
    private static final long LOST_REMOVAL_MILLIS = 600_000;

    private final CoordinatorTerm term;
    private final PlacementState state;
    private final PlacementTable table;
    private final MemberMonitor monitor;
    /** The nodes that have sent a heartbeat in this term, with the time of the last one. */
    private final Map<Integer, Long> subscribers = new TreeMap<>();

    private final Map<Integer, Member> unsavedMembers = new TreeMap<>();
    private final Map<String, Member> lostRemovalsByName = new TreeMap<>();
    private final Map<String, Long> nextBalanceMillisByService = new HashMap<>();
    private Stamp sentVersion;
    private int sentLayoutVersion;
    private long planMillis = Long.MIN_VALUE / 2;
    private long nextBalanceRoundMillis = Long.MIN_VALUE;
    private long nextStandbyListMillis = Long.MIN_VALUE;
    private int pendingProposalCount;
    private boolean urgent;
    private boolean tableLost;

    PlacementControl(CoordinatorTerm term) {
        this.term = term;
        state = term.state.getPlacement();
        table = state.getTable();
        monitor = new MemberMonitor(term.node::getMonotonicMillis);
        sentVersion = table.getVersion();
    }

    DeploymentCheck createDeploymentCheck() {
        return new DeploymentCheck(table, monitor);
    }

    void onProcessStalled(int nodeId) {
        monitor.addStallReport(nodeId);
    }

    void onHeartbeat(int senderNodeId, PlacementMessage.Heartbeat heartbeat) {
        MemberReport report = heartbeat.report();
        tableLost |= heartbeat.tableVersion().isAfter(table.getVersion());
        subscribers.put(senderNodeId, term.node.getMonotonicMillis());
        addLostRemovals(senderNodeId, heartbeat.lostRemovals());
        if (report == null || report.member().nodeId() != senderNodeId) {
            return;
        }
        Member saved = table.findMember(senderNodeId);
        if (saved == null || !saved.equals(report.member().withState(saved.state()))) {
            if (!state.findConflict(report.member()).isEmpty()) {
                return;
            }
            unsavedMembers.put(senderNodeId, report.member());
            urgent = true;
        }
        monitor.addReport(report);
        urgent |= report.shards().stream()
                .anyMatch(shard -> isNewOwner(senderNodeId, shard, table.getAssignment(shard.shardId())));
    }

    /** A service's process is trusted only for its own service. */
    private void addLostRemovals(int senderNodeId, List<Member> removals) {
        Member sender = table.findMember(senderNodeId);
        for (Member removed : removals) {
            if (NodeIds.isJoinedNode(removed.nodeId())
                    && lostRemovalsByName.size() < NodeIds.MAX_JOINED_NODES
                    && (NodeIds.isLogNode(senderNodeId)
                            || (sender != null && sender.service().equals(removed.service())))) {
                lostRemovalsByName.put(removed.name(), removed);
            }
        }
    }

    /** The process is not drained first, since the nodes that remember its removal refuse a handover from it. */
    private void repeatRemoval(Member removed) {
        long acceptanceMillis = term.state.getLineage().getAcceptance().timeMillis();
        if (term.getClusterMillis() - acceptanceMillis < LOST_REMOVAL_MILLIS
                && state.findConflict(removed).isEmpty()) {
            propose(new MetadataCommand.SaveMember(removed));
            activateSuccessor(removed.service());
            propose(new MetadataCommand.RepeatRemoval(removed.name()));
        }
    }

    /**
     * A service's last active process cannot be removed, so the lost entries had activated or added another one. Unless
     * that registers by itself, a draining process takes its place, preferably one that runs.
     */
    private void activateSuccessor(String service) {
        List<Member> candidates = table.streamMembers()
                .filter(member -> member.service().equals(service)
                        && member.state() != Member.State.REMOVED
                        && !lostRemovalsByName.containsKey(member.name()))
                .toList();
        if (!monitor.awaitsHeartbeats()
                && unsavedMembers.isEmpty()
                && candidates.stream().noneMatch(member -> member.state() == Member.State.ACTIVE)) {
            candidates.stream()
                    .min(Comparator.comparing(member -> monitor.findReport(member.nodeId()) == null))
                    .ifPresent(
                            member -> propose(new MetadataCommand.SetMemberState(member.name(), Member.State.ACTIVE)));
        }
    }

    /** Returns whether a member lacks a report, and has not had the time for one in this term. */
    boolean awaitsHeartbeats() {
        return monitor.awaitsHeartbeats()
                && table.streamMembers()
                        .anyMatch(member ->
                                member.state() != Member.State.REMOVED && monitor.findReport(member.nodeId()) == null);
    }

    /** Returns the recent reports by node id. */
    Map<Integer, MemberReport> listReports() {
        Map<Integer, MemberReport> reports = new TreeMap<>();
        table.streamMembers()
                .forEach(member -> reports.compute(member.nodeId(), (nodeId, _) -> monitor.findReport(nodeId)));
        return reports;
    }

    void reconcile() {
        long now = term.node.getMonotonicMillis();
        Topology topology = term.state.getLayout().getTopology();
        boolean layoutChanged = topology.getVersion() != sentLayoutVersion;
        boolean changed = !sentVersion.equals(table.getVersion()) || layoutChanged;
        Set<Integer> vacantShardIds = term.groups.listVacantShardIds();
        urgent |= vacantShardIds.stream().map(table::getAssignment).anyMatch(monitor::areAllCopiesUnavailable);
        if (pendingProposalCount > 0
                || subscribers.isEmpty()
                || now - planMillis < (urgent || changed ? MIN_PLAN_INTERVAL_MILLIS : PLAN_INTERVAL_MILLIS)) {
            return;
        }
        planMillis = now;
        urgent = false;
        if (changed) {
            var update = new PlacementMessage.Update(
                    table.createDelta(sentVersion), layoutChanged ? topology.getChanges() : List.of(), true);
            sentLayoutVersion = topology.getVersion();
            sentVersion = table.getVersion();
            subscribers.values().removeIf(heartbeatMillis -> now - heartbeatMillis > STABLE_MILLIS);
            subscribers.keySet().forEach(nodeId -> term.node.send(nodeId, update));
        }
        if (tableLost && term.getClusterMillis() > table.getVersion().term() + MIN_TABLE_TERM_MILLIS) {
            propose(new MetadataCommand.StartPlacementTerm(term.getClusterMillis()));
        }
        tableLost = false;
        unsavedMembers.values().forEach(member -> propose(new MetadataCommand.SaveMember(member)));
        lostRemovalsByName.values().forEach(this::repeatRemoval);
        unsavedMembers.clear();
        lostRemovalsByName.clear();
        planAssignments(now, vacantShardIds);
        List<Integer> evictedIds = state.selectEvictions();
        if (!evictedIds.isEmpty()) {
            propose(new MetadataCommand.EvictMembers(evictedIds));
        }
    }

    private void planAssignments(long nowMillis, Set<Integer> vacantShardIds) {
        Topology topology = term.state.getLayout().getTopology();
        monitor.detectMassFailure(table.streamMembers()
                .filter(member -> member.state() == Member.State.ACTIVE)
                .toList());
        Map<String, List<ShardInfo>> shardsByService =
                topology.getShards().stream().collect(groupingBy(ShardInfo::service));
        int[] copyCounts = new int[topology.getGroupCount()];
        Map<String, Long> callsByHost = new HashMap<>();
        for (ShardInfo shard : topology.getShards()) {
            Assignment assignment = table.getAssignment(shard.id());
            copyCounts[shard.group()] +=
                    isCopying(assignment, assignment.standbyId()) || isCopying(assignment, assignment.targetId())
                            ? 1
                            : 0;
            Member target = table.findMember(assignment.targetId());
            if (target != null) {
                callsByHost.merge(target.host(), monitor.getCallsPerSecond(assignment), Long::sum);
            }
        }
        // Balancing compares each shard with each process of its service, which is too slow for the urgent rounds.
        boolean mayBalance = nowMillis >= nextBalanceRoundMillis
                && term.state.findCurrent() == null
                && term.state.getLayout().getState().transfer() == null;
        if (mayBalance) {
            nextBalanceRoundMillis = nowMillis + PLAN_INTERVAL_MILLIS;
        }
        boolean hasAllReports = !awaitsHeartbeats();
        boolean areStandbyListsDue = nowMillis >= nextStandbyListMillis;
        if (areStandbyListsDue) {
            nextStandbyListMillis = nowMillis + PLAN_INTERVAL_MILLIS;
        }
        List<Assignment> changes = new ArrayList<>();
        List<Move> moves = new ArrayList<>();
        table.streamMembers()
                .collect(groupingBy(Member::service, TreeMap::new, Collectors.toList()))
                .forEach((service, members) -> {
                    int moveCount = moves.size();
                    var planner = new PlacementPlanner(
                            monitor,
                            members,
                            recordOwners(shardsByService.getOrDefault(service, List.of()), members, moves),
                            shardId -> copyCounts[topology.getShard(shardId).group()]++ < MAX_COPIES_PER_GROUP);
                    planner.replaceLostStandbys(vacantShardIds);
                    planner.replaceUnusableMembers();
                    if (moves.size() > moveCount
                            || (mayBalance
                                    && nowMillis >= nextBalanceMillisByService.getOrDefault(service, Long.MIN_VALUE)
                                    && planner.startBalancingMove(this::isStable, callsByHost))) {
                        nextBalanceMillisByService.put(service, nowMillis + BALANCE_PAUSE_MILLIS);
                    }
                    int changeCount = changes.size();
                    planner.getAssignments().stream()
                            .filter(next -> !next.equals(table.getAssignment(next.shardId())))
                            .forEach(changes::add);
                    if (hasAllReports && (areStandbyListsDue || changes.size() > changeCount)) {
                        List<Assignment> missing = planner.listWithoutCurrentStandby();
                        members.forEach(member -> sendMissingStandbys(member.nodeId(), missing));
                    }
                });
        if (!changes.isEmpty()) {
            propose(new MetadataCommand.SaveAssignments(changes, moves));
        }
    }

    private void sendMissingStandbys(int nodeId, List<Assignment> missing) {
        MemberReport report = monitor.findReport(nodeId);
        if (report != null
                && (report.starting()
                        || missing.stream()
                                .anyMatch(assignment -> !assignment.hasNode(nodeId)
                                        && report.findShard(assignment.shardId()) != null))) {
            List<Integer> shardIds = missing.stream()
                    .filter(assignment -> assignment.ownerId() != nodeId)
                    // Starting processes that wait for each other could keep the whole service unready.
                    .filter(assignment -> !report.starting() || !monitor.isStartBlocked(assignment.ownerId()))
                    .map(Assignment::shardId)
                    .toList();
            term.node.send(nodeId, new PlacementMessage.MissingStandbys(report.processId(), shardIds));
        }
    }

    /** Returns the assignments of one service with the owners that its members report, and adds to {@code moves}. */
    private List<Assignment> recordOwners(List<ShardInfo> shards, List<Member> members, List<Move> moves) {
        Map<Integer, Assignment> assignments = new TreeMap<>();
        shards.forEach(shard -> assignments.put(shard.id(), table.getAssignment(shard.id())));
        for (Member member : members) {
            MemberReport report = monitor.findReport(member.nodeId());
            for (ShardReport shard : report == null ? List.<ShardReport>of() : report.shards()) {
                Assignment assignment = assignments.get(shard.shardId());
                if (assignment != null && isNewOwner(member.nodeId(), shard, assignment)) {
                    assignments.put(shard.shardId(), assignment.withOwner(member.nodeId(), shard.writerEpoch()));
                    if (assignment.ownerId() != Member.NONE) {
                        moves.add(new Move(
                                shard.writerEpoch(),
                                shard.shardId(),
                                assignment.ownerId(),
                                member.nodeId(),
                                !shard.handedOver()));
                    }
                }
            }
        }
        return List.copyOf(assignments.values());
    }

    private boolean isNewOwner(int nodeId, ShardReport shard, Assignment assignment) {
        return shard.role() == ShardReport.Role.SERVING
                && nodeId != assignment.ownerId()
                && shard.writerEpoch() > assignment.writerEpoch()
                && shard.writerEpoch() < term.node.clusterClock().findMillis().orElse(0) + MAX_EPOCH_LEAD_MILLIS;
    }

    private boolean isCopying(Assignment assignment, int nodeId) {
        if (nodeId == assignment.ownerId() || monitor.findReport(nodeId) == null) {
            return false;
        }
        ShardReport report = monitor.findShardReport(nodeId, assignment.shardId());
        return report == null || report.role() == ShardReport.Role.CATCHING_UP;
    }

    private boolean isStable(int nodeId) {
        MemberReport report = monitor.findReport(nodeId);
        if (report != null && (report.degraded() || report.shards().stream().anyMatch(ShardReport::cutOff))) {
            return false;
        }
        long sinceMillis = term.getClusterMillis() - RECENT_FAILOVER_MILLIS;
        int failoverCount = 0;
        for (Move move : state.getMoves()) {
            failoverCount += move.fromNodeId() == nodeId && move.failover() && move.timeMillis() > sinceMillis ? 1 : 0;
        }
        return monitor.getLiveMillis(nodeId)
                >= STABLE_MILLIS << Math.clamp(failoverCount - 1L, 0, MAX_STABLE_DOUBLINGS);
    }

    private void propose(MetadataCommand command) {
        pendingProposalCount++;
        term.propose(command, _ -> pendingProposalCount--);
    }
}
