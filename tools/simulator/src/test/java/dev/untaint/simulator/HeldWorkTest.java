package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.callKey;
import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.ContainmentStatus;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.Responder;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a containment holds and counts while other calls run, or shards change. The forger has written {@code D}. */
class HeldWorkTest {
    private static final ServiceKey C = new ServiceKey("s2", "c");
    private static final ServiceKey D = new ServiceKey("s3", "d");
    private static final Instruction EMIT = emitPayout("receipt", 0);
    private static final Instruction SLEEP = new Instruction.Sleep(20_000);

    private final Scenario scenario =
            new Scenario(new ClusterOptions(2, 4, 1, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
    private final Responder responder = scenario.getSimulation().getResponder();

    @BeforeEach
    void forgeValue() {
        scenario.waitUntilServing(C);
        scenario.waitUntilServing(D);
        scenario.runCommand(FORGER, D, set(99));
    }

    @Test
    void effectIsHeldWhileACalleeOutlivesACallerWhoseFailureWasIgnored() {
        containForger();
        Program crashing = Program.createCommand(C, callKey(D, SLEEP, GET));
        scenario.startCommand(USER, A, EMIT, callKey(B, new Instruction.Call(List.of(crashing), true)));
        restartShard(C);

        assertNothingIsExecuted();
    }

    @Test
    void effectIsHeldWhileTheChildOfARetiredServiceRuns() {
        containForger();
        scenario.runCommand(USER, A, sendChild(D, 3_000, callKey(B, EMIT), SLEEP, GET));
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(0, new MetadataCommand.ChangeLayout(new LayoutChange.SetRetired(A.service(), true)));
        scenario.runFor(2_000);
        assertThat(scenario.getCluster().getDurableState().getTopology().isRetired(A.service()))
                .isTrue();

        assertNothingIsExecuted();
    }

    @Test
    void effectIsHeldWhileARequestRunsWhoseWriteItsRequestHasRead() {
        containForger();
        scenario.startCommand(USER, A, set(5), SLEEP, callKey(D, GET));
        scenario.runFor(500);
        scenario.runCommand(USER, A, GET, EMIT);

        assertNothingIsExecuted();
    }

    @Test
    void effectIsHeldWhileItsRequestDependsOnARunningOneThroughOtherGroups() {
        containForger();
        scenario.startCommand(USER, A, add(5), SLEEP, callKey(D, GET));
        scenario.runFor(500);
        scenario.runCommand(USER, A, add(1));
        scenario.runCommand(USER, A, GET, callKey(B, set(6)));
        scenario.runCommand(USER, B, new Instruction.GetAll(), sendChild(C, 0, set(7)));
        scenario.runFor(500);
        scenario.runCommand(USER, C, GET, EMIT);

        assertNothingIsExecuted();
    }

    @Test
    void dependentEffectIsExecutedOnceTheRunningRequestHasEndedClean() {
        containForger();
        scenario.startCommand(USER, A, set(5), SLEEP);
        scenario.runFor(500);
        scenario.runCommand(USER, A, GET, EMIT);
        scenario.runFor(15_000);
        assertThat(countDeliveries()).isZero();
        assertThat(getStatus().heldEffects()).isOne();

        scenario.runFor(6_000);
        assertThat(countDeliveries()).isOne();
    }

    @Test
    void effectDoesNotWaitForARunningRequestWhoseWriteWasOverwritten() {
        containForger();
        scenario.startCommand(USER, A, set(5), SLEEP, callKey(D, GET));
        scenario.runFor(500);
        scenario.runCommand(USER, A, set(6));
        scenario.runCommand(USER, A, GET, EMIT);

        scenario.runFor(1_000);
        assertThat(countDeliveries()).isOne();
    }

    @Test
    void effectIsExecutedDespiteAnEndlessChainOfOverlappingRequests() {
        runOverlappingRequests(GET, add(1), new Instruction.Sleep(2_000), add(1));

        assertThat(countDeliveries()).isOne();
    }

    /** Each request reads the write of its successor, so the last one can taint all of them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void effectWaitsForTheEndOfAChainOfRequestsThatReadTheirSuccessors(boolean isLastTainted) {
        runOverlappingRequests(add(1), new Instruction.Sleep(2_000), GET);
        assertThat(countDeliveries()).isZero();

        scenario.runCommand(USER, A, add(1), callKey(isLastTainted ? D : C, GET));
        scenario.runFor(5_000);

        assertThat(countDeliveries()).isEqualTo(isLastTainted ? 0 : 1);
    }

    @Test
    void statusNamesTheShortCommandsOfAChainThatHoldsAnEffect() {
        runOverlappingRequests(add(1), new Instruction.Sleep(2_000), GET);
        for (int index = 0; index < 10; index++) {
            scenario.startCommand(USER, A, add(1), new Instruction.Sleep(2_000), GET);
            scenario.runFor(500);
        }

        assertThat(countDeliveries()).isZero();
        assertThat(responder.listContainmentStatuses().getFirst().blockingRequestIds())
                .isNotEmpty();

        scenario.runFor(10_000);

        assertThat(countDeliveries()).isOne();
        assertThat(responder.listContainmentStatuses().getFirst().blockingRequestIds())
                .isEmpty();
    }

    @Test
    void stoppedShardDelaysOnlyTheFirstCheck() {
        containForger();
        scenario.getShard(C).getProcess().crash();
        scenario.runCommand(USER, A, EMIT);
        scenario.runFor(3_000);
        scenario.runCommand(USER, A, EMIT);
        scenario.runFor(1_000);

        assertThat(countDeliveries()).isEqualTo(2);
    }

    @Test
    void effectIsHeldWhileAnInterruptedChildCanResumeWhoseWriteItsRequestHasRead() {
        containForger();
        scenario.runCommand(USER, B, sendChild(C, 0, callKey(A, set(5)), SLEEP, callKey(D, GET)));
        scenario.runFor(500);
        scenario.getShard(C).getProcess().crash();
        scenario.runCommand(USER, A, GET, EMIT);
        scenario.runFor(5_000);
        restartShard(C);

        assertNothingIsExecuted();
    }

    @Test
    void effectIsHeldIfItsRequestIsTaintedThroughARequestThatStartedLater() {
        containForger();
        scenario.startCommand(USER, A, set(5), new Instruction.Sleep(3_000), callKey(C, GET));
        scenario.runFor(500);
        scenario.runCommand(USER, A, GET, EMIT);
        scenario.runFor(1_000);
        scenario.startCommand(USER, C, set(6), SLEEP, callKey(D, GET));

        assertNothingIsExecuted();
    }

    @Test
    void restartedSenderIsUncountedUntilItsHeldChildrenAreRefusedAgain() {
        scenario.runCommand(FORGER, A, sendChild(B, 3_000, EMIT), sendChild(B, 3_000, EMIT));
        containForger();
        scenario.waitUntil("both children are held", () -> getStatus().heldChildren() == 2);

        Scenario.Hold refusals =
                scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.ChildWaiting);
        restartShard(A);
        scenario.runFor(1_000);
        assertThat(getStatus().uncounted()).hasSize(1);

        refusals.release();
        scenario.runFor(1_000);
        assertThat(getStatus().uncounted()).isEmpty();
        assertThat(getStatus().heldChildren()).isEqualTo(2);
    }

    private void runOverlappingRequests(Instruction... instructions) {
        containForger();
        for (int index = 0; index < 12; index++) {
            scenario.startCommand(USER, A, instructions);
            scenario.runFor(500);
            if (index == 2) {
                scenario.runCommand(USER, A, GET, EMIT);
            }
        }
    }

    private void containForger() {
        responder.containPrincipal(FORGER, () -> {});
        scenario.waitUntil("the containment is in force", () -> responder.isInForce(FORGER));
    }

    private void restartShard(ServiceKey key) {
        scenario.runFor(500);
        scenario.getShard(key).getProcess().crash();
        scenario.getShard(key).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitUntilServing(key);
    }

    private int countDeliveries() {
        return scenario.getSimulation().getSink().getDeliveries().size();
    }

    private ContainmentStatus getStatus() {
        return responder.listContainmentStatuses().getFirst();
    }

    private void assertNothingIsExecuted() {
        scenario.runFor(30_000);
        assertThat(scenario.getSimulation().getSink().getDeliveries())
                .as("executed effects")
                .isEmpty();
        assertThat(getStatus().heldEffects()).isOne();
    }
}
