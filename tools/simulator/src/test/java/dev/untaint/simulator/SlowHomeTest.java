package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.protocol.message.PlacementMessage;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.SimulatedProcess;
import dev.untaint.simulator.workload.ServiceKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A shard has left its starved home process, which then stays slow in different ways. */
class SlowHomeTest {
    private static final long SLOW_PERIOD_MILLIS = 1_030;
    private static final long MOVE_TIMEOUT_MILLIS = 20_000;

    private final AvailabilityRun run = new AvailabilityRun(1, 3);
    private final ShardNode home = run.nodes.getFirst();
    private final ServiceKey key = run.keys.getFirst();

    enum Slowness {
        /** Its lease expires in a pause, so it does not release the shard itself. */
        LEASE_EXPIRED,
        /** Without the shard its ticks are punctual, although it gets no more CPU time. */
        PUNCTUAL_WHILE_IDLE,
        /** It uses so much CPU time between its stalls that it counts as busy. */
        BUSY_BETWEEN_STALLS
    }

    @ParameterizedTest
    @EnumSource
    void returnsTheShardOnlyAfterItsHomeHasRecovered(Slowness slowness) {
        SimulatedProcess process = home.getProcess();
        if (slowness == Slowness.LEASE_EXPIRED) {
            process.pause();
        } else {
            process.slowDown(SLOW_PERIOD_MILLIS, false);
        }
        run.assertTakeover(key, home, MOVE_TIMEOUT_MILLIS);
        Runnable heal = switch (slowness) {
            case LEASE_EXPIRED -> process.slowDown(SLOW_PERIOD_MILLIS, false);
            case PUNCTUAL_WHILE_IDLE -> process.slowDown(10, false);
            case BUSY_BETWEEN_STALLS -> process.slowDown(SLOW_PERIOD_MILLIS, true);
        };
        run.sendCommands(40_000);

        assertThat(run.getAssignment(key).isMoving())
                .as("a move to the slow home has started")
                .isFalse();
        assertThat(run.cluster.getDurableState().getMoves()).hasSize(1);
        heal.run();
        run.sendCommandsUntil("the shard is back home", () -> home.equals(run.findOwner(key)), MOVE_TIMEOUT_MILLIS);
        run.scenario.assertPromisesHold();
    }

    @Test
    void cancelsTheMoveIfTheHomeBecomesSlowDuringIt() {
        home.getProcess().pause();
        run.assertTakeover(key, home, MOVE_TIMEOUT_MILLIS);
        run.scenario.holdMessages(envelope -> envelope.message() instanceof PlacementMessage.PrepareTakeover);
        home.getProcess().resume();
        run.sendCommandsUntil(
                "the move has started", () -> run.getAssignment(key).isMoving(), MOVE_TIMEOUT_MILLIS);

        home.getProcess().slowDown(100, false);

        run.sendCommandsUntil(
                "the move has ended", () -> !run.getAssignment(key).isMoving(), MOVE_TIMEOUT_MILLIS);
        assertThat(run.getOwner(key)).isNotEqualTo(home);
    }
}
