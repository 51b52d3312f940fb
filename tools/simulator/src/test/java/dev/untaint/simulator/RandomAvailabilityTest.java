package dev.untaint.simulator;

import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random faults, one at a time, under commands. A rolling restart may fail none, and after any other fault a copy
 * must serve within seconds. {@code -Duntaint.availabilitySeeds=N} runs more seeds.
 */
class RandomAvailabilityTest {
    private static final int FAULT_COUNT = 3;
    private static final long TAKEOVER_TIMEOUT_MILLIS = 15_000;

    private enum Fault {
        ROLLING_RESTART,
        STOP_BESIDE_CUT,
        CRASH_BESIDE_CUT,
        CORRUPT_OWNER
    }

    static LongStream streamSeeds() {
        return LongStream.range(0, Integer.getInteger("untaint.availabilitySeeds", 6));
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void servesWheneverACopyCan(long seed) {
        var run = new AvailabilityRun(seed, 2 + (int) (seed % 3));
        EventQueue events = run.cluster.getEvents();
        long copyMillis = events.drawElement(List.of(0L, 20_000L, 60_000L));
        run.delayCopies(copyMillis);
        for (int count = 0; count < FAULT_COUNT; count++) {
            ServiceKey key = events.drawElement(run.keys);
            Fault fault = events.drawElement(List.of(Fault.values()));
            events.log(() -> "FAULT " + fault + " on " + key);
            switch (fault) {
                case ROLLING_RESTART -> restartAll(run, events);
                case STOP_BESIDE_CUT, CRASH_BESIDE_CUT -> endOwnerBesideCut(run, events, key, fault);
                case CORRUPT_OWNER -> corruptOwner(run, key, copyMillis);
            }
            run.sendCommands(copyMillis + 25_000); // Each shard gets a current standby, and the moves for balance end.
            run.assertNoFailure();
        }
        run.scenario.assertPromisesHold();
    }

    private static void restartAll(AvailabilityRun run, EventQueue events) {
        for (ShardNode node : run.nodes) {
            run.stopGracefully(node);
            run.sendCommands(events.getRandom().nextLong(25_000));
            run.restartUntilReady(node, events.drawElement(List.of(SimulatedStore.Recovery.values())));
            run.sendCommands(events.drawBoolean(0.5) ? 0 : events.getRandom().nextLong(15_000));
        }
    }

    private static void endOwnerBesideCut(AvailabilityRun run, EventQueue events, ServiceKey key, Fault fault) {
        ShardNode owner = run.getOwner(key);
        boolean blocksOutgoing = events.drawBoolean(0.7);
        Runnable heal = run.cutLink(
                run.getStandby(key).getNodeId(),
                events.drawBoolean(0.8) ? run.getLeaderId(key) : owner.getNodeId(),
                blocksOutgoing,
                !blocksOutgoing || events.drawBoolean(0.5));
        run.sendCommands(events.getRandom().nextLong(25_000));
        owner = run.findOwner(key) == null ? owner : run.getOwner(key);
        if (fault == Fault.STOP_BESIDE_CUT) {
            run.stopGracefully(owner);
        } else {
            owner.getProcess().crash();
        }
        run.assertTakeover(key, owner, TAKEOVER_TIMEOUT_MILLIS);
        heal.run();
        run.restartUntilReady(owner, SimulatedStore.Recovery.UNFLUSHED_LOST);
        run.sendCommands(5_000);
        run.discardOutcomes();
    }

    private static void corruptOwner(AvailabilityRun run, ServiceKey key, long copyMillis) {
        ShardNode owner = run.getOwner(key);
        owner.getNewestInstance().disk().getStore(run.getShard(key).id()).corrupt();
        if (copyMillis > 0) {
            run.assertTakeover(key, owner, TAKEOVER_TIMEOUT_MILLIS);
        }
        run.sendCommands(3_000);
        run.discardOutcomes();
    }
}
