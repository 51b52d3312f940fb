package dev.untaint.control.coordinator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.placement.Assignment;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.MemberReport;
import dev.untaint.model.placement.ShardReport;
import dev.untaint.model.step.CodeDigests;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPlannerTest {
    private final MemberMonitor monitor = new MemberMonitor(() -> 0);
    private final List<Member> members = new ArrayList<>();
    private final List<Assignment> assignments = new ArrayList<>();

    @Test
    void putsEachStandbyOnAnotherHost() {
        addMember("a", 0);
        addMember("a", 0);
        addMember("b", 0);
        addMember("b", 0);
        PlacementPlanner planner = createPlanner();
        planner.replaceUnusableMembers();

        assertThat(planner.getAssignments()).extracting(Assignment::standbyId).containsExactly(2, 3, 0, 1);
    }

    @Test
    void putsEachStandbyInAnotherZone() {
        List.of("a1", "a2", "b1", "b2").forEach(host -> addMemberInZone(host, host.substring(0, 1), 0));
        PlacementPlanner planner = createPlanner();
        planner.replaceUnusableMembers();

        assertThat(planner.getAssignments()).extracting(Assignment::standbyId).containsExactly(2, 3, 0, 1);
    }

    @Test
    void spreadsTheStandbysOfAZoneOverTheOtherZones() {
        for (int index = 0; index < 30; index++) {
            addMemberInZone("host-" + index, "zone-" + index % 3, 0);
        }
        PlacementPlanner planner = createPlanner();
        planner.replaceUnusableMembers();

        assertThat(planner.getAssignments().stream()
                        .collect(groupingBy(next -> List.of(next.ownerId() % 3, next.standbyId() % 3), counting()))
                        .values())
                .hasSize(6)
                .allMatch(shardCount -> shardCount >= 4 && shardCount <= 6);
    }

    @Test
    void movesAStandbyToAnotherHostOfTheOnlyZone() {
        List.of("a1", "a1", "a2").forEach(host -> addMemberInZone(host, "a", 0));
        assignments.set(0, assignments.getFirst().withStandby(1));
        PlacementPlanner planner = createPlanner();
        planner.replaceUnusableMembers();

        assertThat(planner.getAssignments()).extracting(Assignment::standbyId).startsWith(2, 2);
    }

    @Test
    void movesABusyShardToTheProcessWithLessLoad() {
        addMember("a", 1_000, 1_000);
        addMember("b", 10, 10);
        PlacementPlanner planner = createPlanner();

        assertThat(planner.startBalancingMove(_ -> true, new HashMap<>())).isTrue();
        assertThat(planner.getAssignments()).extracting(Assignment::targetId).containsExactly(0, 1, 1, 1);
        assertThat(planner.startBalancingMove(_ -> true, new HashMap<>())).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1000, false", "5000, true"})
    void movesAnOnlyShardOffAHostWithOtherLoad(long hostCallsPerSecond, boolean expected) {
        addMember("a", 1_000);
        addMember("b");

        assertThat(createPlanner().startBalancingMove(_ -> true, new HashMap<>(Map.of("a", hostCallsPerSecond))))
                .isEqualTo(expected);
    }

    /** Adds a member that serves one new shard for each rate. */
    private void addMember(String host, long... callsPerSecond) {
        addMemberInZone(host, host, callsPerSecond);
    }

    private void addMemberInZone(String host, String zone, long... callsPerSecond) {
        int nodeId = members.size();
        members.add(new Member(nodeId, "node-" + nodeId, "service", host, 1, "", zone, 1, Member.State.ACTIVE));
        List<ShardReport> shards = new ArrayList<>();
        for (long rate : callsPerSecond) {
            shards.add(new ShardReport(assignments.size(), ShardReport.Role.SERVING, 1, false, rate, false, false));
            assignments.add(Assignment.createInitial(assignments.size()).withOwner(nodeId, 1));
        }
        monitor.addReport(new MemberReport(
                members.getLast(), 1, false, false, 0, false, shards, new CodeDigests(0, 0, List.of(), List.of())));
    }

    private PlacementPlanner createPlanner() {
        return new PlacementPlanner(monitor, members, assignments, _ -> true);
    }
}
