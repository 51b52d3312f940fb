package dev.untaint.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.MemberReport;
import dev.untaint.model.placement.PlacementTable;
import dev.untaint.model.step.CodeDigests;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeploymentCheckTest {
    private static final int MEMBER_COUNT = 1_000;

    private long nowMillis;
    private int clockReadCount;
    private final PlacementTable table = new PlacementState(null, _ -> true).getTable();
    private final MemberMonitor monitor = new MemberMonitor(() -> {
        clockReadCount++;
        return nowMillis;
    });
    private final DeploymentCheck check = new DeploymentCheck(table, monitor);

    /** The monitor reads its clock once for each member that the check visits. */
    @Test
    void repeatedCallsForTheDeclaredTypesVisitTheMembersOnce() {
        IntStream.range(0, MEMBER_COUNT).forEach(nodeId -> reportTypes(nodeId, "payout"));
        clockReadCount = 0;

        IntStream.range(0, 100).forEach(_ -> check.listDeclaredTypes(List.of(), nowMillis));

        assertThat(clockReadCount).isEqualTo(MEMBER_COUNT);
    }

    @Test
    void declaredTypesFollowChangedCodeAtOnceAndALostProcessLater() {
        reportTypes(1, "payout");
        assertThat(check.listDeclaredTypes(List.of(), nowMillis)).hasSize(1);

        reportTypes(1, "payout", "refund");
        assertThat(check.listDeclaredTypes(List.of(), nowMillis)).hasSize(2);

        nowMillis += 15_000;
        assertThat(check.listDeclaredTypes(List.of(), nowMillis)).isEmpty();
    }

    private void reportTypes(int nodeId, String... reconciledTypes) {
        var member = new Member(
                nodeId, "pod-" + nodeId, "service", "host", 1, "http://host", "host", 1, Member.State.ACTIVE);
        table.putMember(member);
        var code = new CodeDigests(0, 0, List.of(reconciledTypes), List.of());
        monitor.addReport(new MemberReport(member, 1, false, false, 0, false, List.of(), code));
    }
}
