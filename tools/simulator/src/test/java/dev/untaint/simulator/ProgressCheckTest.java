package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.NodeIds;
import dev.untaint.protocol.message.ControlMessage.Activity;
import dev.untaint.protocol.message.ControlMessage.FinishReport;
import dev.untaint.protocol.message.ControlMessage.GroupReport;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.invariant.Violation;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator reports a repair that has made no progress for 10 s, and does not show as blocked. */
class ProgressCheckTest {
    private final Scenario scenario = new Scenario();
    private long reportedProgress;

    @ParameterizedTest
    @ValueSource(longs = {0, 4_000})
    void reportsAStallThatTheGroupsReportAsProgress(long commitDelayMillis) {
        assertThat(runStalledRepair(commitDelayMillis, 11_500))
                .map(Violation::description)
                .singleElement()
                .asString()
                .contains("the status was", "APPLYING");
    }

    @Test
    void lateReportsOfACommitDoNotPostponeTheBlockedStatus() {
        scenario.runCommand(FORGER, B, set(99));
        List<Scenario.Hold> decisions = Stream.of(0, 1)
                .map(group -> scenario.holdMessages(envelope ->
                        Scenario.isCommitDecision(envelope) && NodeIds.getGroup(envelope.receiver()) == group))
                .toList();
        scenario.startRepair();
        scenario.waitForCommit();
        scenario.getCluster().getShardNodes().forEach(node -> node.getProcess().pause());

        for (Scenario.Hold decision : decisions) {
            scenario.runFor(4_000);
            decision.release();
        }
        scenario.runFor(6_000);
        scenario.getCluster().getShardNodes().forEach(node -> node.getProcess().resume());

        scenario.assertPromisesHold();
    }

    /** The groups learn of the commit after {@code commitDelayMillis}, and finish {@code stallMillis} later. */
    private List<Violation> runStalledRepair(long commitDelayMillis, long stallMillis) {
        scenario.runCommand(FORGER, B, set(99));
        Scenario.Hold decisions = scenario.holdMessages(Scenario::isCommitDecision);
        scenario.startRepair();
        scenario.waitForCommit();
        // A running shard would make progress when its group learns of the commit.
        scenario.getCluster().getShardNodes().forEach(node -> node.getProcess().pause());
        Runnable removeFilter = scenario.getCluster().getNetwork().addFilter(this::reportFalseProgress);
        scenario.runFor(commitDelayMillis);
        decisions.release();
        scenario.runFor(stallMillis);
        removeFilter.run();
        scenario.getCluster().getShardNodes().forEach(node -> node.getProcess().resume());
        return scenario.getSimulation().finish();
    }

    private Envelope reportFalseProgress(Envelope envelope) {
        if (!(envelope.message() instanceof GroupReport report)) {
            return envelope;
        }
        var finish = new FinishReport(
                report.finish().epoch(),
                0,
                true,
                0,
                0,
                new Activity(++reportedProgress, List.of("a shard")),
                List.of(),
                false);
        return envelope.withMessage(new GroupReport(
                report.stamp(),
                report.runs(),
                report.prepared(),
                finish,
                report.layout(),
                report.policy(),
                report.load(),
                report.vacantShardIds()));
    }
}
