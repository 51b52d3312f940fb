package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.coordinator.CommandResult;
import dev.untaint.core.coordinator.Coordinator;
import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.message.ControlMessage.GroupReport;
import dev.untaint.core.message.ControlMessage.RunReport;
import dev.untaint.core.repair.TraceCounts;
import dev.untaint.simulator.cluster.LogNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeResubmissionTest {
    @Test
    void closureBeyondTheHeapIsNotResubmitted() {
        Scenario scenario = new Scenario();
        scenario.getCluster()
                .getNetwork()
                .addFilter(envelope -> envelope.message() instanceof GroupReport report
                        ? envelope.withMessage(inflateCounts(report))
                        : envelope);
        scenario.runCommand(Scenario.FORGER, Scenario.A, Scenario.set(1));
        scenario.startRepair();
        scenario.waitForDone();

        List<CommandResult> results = new ArrayList<>();
        scenario.getCluster().getMetadataNodes().stream()
                .map(LogNode::getCoordinator)
                .filter(Coordinator::isLeader)
                .findFirst()
                .orElseThrow()
                .submit(new MetadataCommand.Resubmit(1, 100, false, false), results::add);
        scenario.waitUntil("the command has a result", () -> !results.isEmpty());
        assertThat(results.getFirst())
                .isInstanceOfSatisfying(
                        CommandResult.Conflict.class,
                        conflict -> assertThat(conflict.message()).contains("more heap"));
    }

    private static GroupReport inflateCounts(GroupReport report) {
        List<RunReport> runs = report.runs().stream()
                .map(run -> new RunReport(
                        run.id(),
                        run.repairId(),
                        run.settledRound(),
                        run.batchCounts(),
                        new TraceCounts(1, 1L << 40, 1, 0),
                        run.refusal(),
                        run.unresponsiveMillis(),
                        run.activity()))
                .toList();
        return new GroupReport(
                report.stamp(),
                runs,
                report.prepared(),
                report.finish(),
                report.layout(),
                report.policy(),
                report.load());
    }
}
