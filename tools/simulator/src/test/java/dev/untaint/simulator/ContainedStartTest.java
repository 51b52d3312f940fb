package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.coordinator.PolicyControl;
import dev.untaint.model.id.Ids;
import dev.untaint.protocol.message.ControlMessage;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Where a selector without {@code from} starts while a containment keeps history past the retention. */
class ContainedStartTest {
    private static final long RETENTION_MILLIS = 20_000;

    private final Scenario scenario = new Scenario(RETENTION_MILLIS);

    @Test
    void untracedContainmentKeepsItsStartAfterAChangeOfFrom() {
        long attackMillis = Ids.getTimeMillis(
                scenario.runCommand(FORGER, A, set(99)).getResponse().requestId());
        containForger(attackMillis, attackMillis);
        scenario.runFor(2 * RETENTION_MILLIS);
        scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.GroupReport report
                && !report.runs().isEmpty()
                && report.policy().holds().oldestMemberMillis() != Long.MAX_VALUE);

        containForger(attackMillis - 1, attackMillis + 2 * RETENTION_MILLIS);
        scenario.runFor(2_000);

        assertThat(scenario.getCluster().getMetadataNodes().stream()
                        .flatMap(node -> Stream.ofNullable(node.getCoordinator().findPolicyControl()))
                        .map(PolicyControl::findContainedFromMillis))
                .containsExactly(attackMillis);
    }

    private void containForger(long fromMillis, long timeMillis) {
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(0, new MetadataCommand.Contain(FORGER, fromMillis, timeMillis, false, RETENTION_MILLIS));
    }
}
