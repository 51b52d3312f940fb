package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createQuery;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.control.coordinator.RepairStatus.Phase;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.SimulatedStore;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replays one honest request on {@code B}, while processes of its service lack its handler. */
class ReplayDeploymentTest {
    private final Scenario scenario =
            new Scenario(new ClusterOptions(2, 2, 2, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
    private final ShardNode owner = scenario.getShard(B);
    private final ShardNode peer = scenario.getCluster().getShardNodes().stream()
            .filter(node -> node.getInfo().service().equals(B.service()) && !node.equals(owner))
            .findFirst()
            .orElseThrow();

    @BeforeEach
    void runRequests() {
        scenario.runCommand(FORGER, A, set(99));
        scenario.runCommand(USER, B, call(createQuery(A, Scenario.GET)), add(5));
    }

    @Test
    void waitsForOneOutdatedProcessHoweverLongItRuns() {
        restartProcess(owner, true);
        createReplay(true);
        scenario.runFor(100_000);

        assertThat(getStatus().phase()).isEqualTo(Phase.BLOCKED);
        assertThat(getStatus().blockedOn())
                .containsExactly("the deployment of service s1 (a handler or version is missing on "
                        + owner.getInfo().getName() + "; other or unknown code on "
                        + peer.getInfo().getName() + ")");
        restartProcess(owner, false);
        assertRequestIsKept();
    }

    @Test
    void waitsForTheNextDeploymentOfAllProcesses() {
        restartProcess(owner, true);
        restartProcess(peer, true);
        createReplay(true);
        scenario.runFor(10_000);

        restartProcess(owner, false);
        restartProcess(peer, false);
        assertRequestIsKept();
    }

    @Test
    void listsTheRequestIfNoProcessHasItsHandler() {
        restartProcess(owner, true);
        restartProcess(peer, true);
        planReplay();

        assertThat(getStatus().counts().taintedRequests()).isEqualTo(2);
        assertThat(getStatus().blockedOn()).isEmpty();
        applyPlan();
        scenario.waitForDone();
        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
    }

    @Test
    void computesAPlanAgainAfterTheMissingCodeIsDeployed() {
        restartProcess(owner, true);
        restartProcess(peer, true);
        planReplay();

        restartProcess(owner, false);
        restartProcess(peer, false);
        applyPlan();
        assertRequestIsKept();
    }

    @Test
    void plansButDoesNotCommitWhileProcessesKeepDiffering() {
        restartProcess(owner, true);
        createReplay(false);
        scenario.runFor(50_000);
        assertThat(getStatus().phase()).isEqualTo(Phase.BLOCKED);
        scenario.runFor(15_000);
        assertThat(getStatus().phase()).isEqualTo(Phase.PLANNED);
        assertThat(getStatus().blockedOn()).hasSize(1);

        applyPlan();
        scenario.runFor(20_000);
        assertThat(getStatus().phase()).isEqualTo(Phase.BLOCKED);
        restartProcess(owner, false);
        assertRequestIsKept();
    }

    @Test
    void planNamesTheShardForWhichItsPreviewWaits() {
        planReplay();
        scenario.runFor(20_000);
        assertThat(getStatus().blockedOn()).isEmpty();

        scenario.runCommand(USER, B, call(createQuery(A, Scenario.GET)), add(5));
        owner.getProcess().crash();
        peer.getProcess().crash();
        scenario.runFor(20_000);
        assertThat(getStatus().phase()).isEqualTo(Phase.PLANNED);
        assertThat(getStatus().blockedOn()).containsExactly(owner.getInfo().getName());

        owner.restart(SimulatedStore.Recovery.INTACT);
        peer.restart(SimulatedStore.Recovery.INTACT);
        scenario.runFor(20_000);
        assertThat(getStatus().blockedOn()).isEmpty();
    }

    private void restartProcess(ShardNode node, boolean isOutdated) {
        node.getProcess().crash();
        node.restart(SimulatedStore.Recovery.INTACT);
        if (isOutdated) {
            node.getProcess().markOutdated();
        }
    }

    private void createReplay(boolean isApplied) {
        scenario.runFor(10);
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        RepairKind.REPLAY,
                        now -> new Selector(FORGER, 0, now, null, null),
                        0,
                        List.of(),
                        isApplied,
                        _ -> {});
        scenario.runFor(1_000);
    }

    private void planReplay() {
        createReplay(false);
        scenario.waitUntil("the plan exists", () -> getStatus().phase() == Phase.PLANNED);
    }

    private void applyPlan() {
        var apply =
                new MetadataCommand.Apply(getStatus().repair().id(), Long.MAX_VALUE, Long.MAX_VALUE, List.of(), false);
        scenario.getSimulation().getAdministrator().submitAfter(0, apply);
    }

    private RepairStatus getStatus() {
        return Objects.requireNonNull(scenario.getCluster().getMetadataLog().findLeader())
                .getStateMachine()
                .listStatuses()
                .getFirst();
    }

    private void assertRequestIsKept() {
        scenario.waitForDone();
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(5));
        scenario.assertPromisesHold();
    }
}
