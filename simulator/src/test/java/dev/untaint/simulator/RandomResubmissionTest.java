package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.RepairKind;
import dev.untaint.core.repair.Selector;
import dev.untaint.core.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.fault.FaultInjector;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ProgramGenerator;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Resubmits random programs that all read one forged value and ignore it. No write survives the repair, so far more of
 * them run again than in a {@link RandomRun}, and each must repeat its original exactly.
 */
class RandomResubmissionTest {
    private static final int SEED_COUNT = 50;
    private static final int REQUEST_COUNT = 40;
    private static final ServiceKey CONFIG = new ServiceKey("s0", "config");
    private static final List<ServiceKey> KEYS = IntStream.range(0, 12)
            .mapToObj(index -> new ServiceKey("s" + index % 3, "k" + index))
            .toList();

    @Test
    void restoresEveryRequestAndEveryValueButTheForgedOne() {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            DurableState state = runIncident(seed, 0).getCluster().getDurableState();
            Map<String, Value> originalValues = new TreeMap<>();
            Map<String, Value> finalValues = new TreeMap<>();
            for (DurableRecord durable : state.getRecords()) {
                if (durable.record() instanceof StreamRecord.Step step
                        && step.request().principal().equals(Scenario.USER)) {
                    assertThat(Closure.findRemoval(
                                    state.getClosures(0), step.request().id()))
                            .as("seed %d", seed)
                            .isNull();
                } else if (durable.record() instanceof StreamRecord.Compensated compensated
                        && !compensated.key().equals(CONFIG.key())) {
                    for (StreamRecord.FieldChange change : compensated.changes()) {
                        originalValues.putIfAbsent(compensated.key() + "/" + change.field(), change.before());
                        finalValues.put(compensated.key() + "/" + change.field(), change.after());
                    }
                }
            }
            assertThat(finalValues).as("seed %d", seed).isNotEmpty().isEqualTo(originalValues);
        }
    }

    @Test
    void keepsItsPromisesUnderFaults() {
        LongStream.range(SEED_COUNT, 2 * SEED_COUNT).forEach(seed -> runIncident(seed, 6));
    }

    private static Simulation runIncident(long seed, int faultCount) {
        EventQueue events = new EventQueue(seed, null);
        var simulation = new Simulation(
                events, new ClusterOptions(3, 3, 2, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
        DurableState state = simulation.getCluster().getDurableState();
        events.runFor(2_000);
        simulation.submit(Scenario.FORGER, Program.createCommand(CONFIG, Scenario.set(99)));
        events.runFor(1_000);
        ProgramGenerator generator = new ProgramGenerator(events, KEYS, false);
        Stream.generate(() -> generator.drawProgram(false))
                .filter(program -> faultCount > 0 || isRepeatable(program, new HashSet<>()))
                .limit(REQUEST_COUNT)
                .forEach(program -> {
                    List<Instruction> instructions = new ArrayList<>(program.instructions());
                    instructions.addFirst(Scenario.call(Program.createQuery(CONFIG, Scenario.GET)));
                    simulation.submit(Scenario.USER, new Program(program.target(), false, instructions));
                    events.runFor(events.getRandom().nextLong(150));
                });
        events.runFor(1_500);
        simulation
                .getAdministrator()
                .createRepair(now -> new Selector(Scenario.FORGER, 0, now, null, null), true, _ -> {});
        assertThat(events.runUntil(() -> state.getDoneEpoch() == 1, 60_000)).isTrue();

        simulation
                .getAdministrator()
                .createRepair(RepairKind.RESUBMIT, _ -> Selector.NONE, 1, List.of(), true, _ -> {});
        var faults = new FaultInjector(simulation.getCluster(), simulation.getSink(), faultCount, _ -> {});
        for (int fault = 0; fault < faultCount; fault++) {
            faults.scheduleFault(events.drawMicros(100, 500));
            events.runFor(500);
        }
        faults.healAll();
        assertThat(simulation.finish()).as("seed %d", seed).isEmpty();
        return simulation;
    }

    /** Excludes failures, timeouts, long delays, and calls of one tree that may race on a key. */
    private static boolean isRepeatable(Program program, Set<ServiceKey> usedKeys) {
        return usedKeys.add(program.target())
                && program.instructions().stream().allMatch(instruction -> switch (instruction) {
                    case Instruction.Compute _, Instruction.Fail _ -> false;
                    case Instruction.Sleep sleep -> sleep.millis() < 100;
                    case Instruction.Send send -> send.delayMillis() < 100 && isRepeatable(send.child(), usedKeys);
                    case Instruction.Call call ->
                        call.callees().stream().allMatch(callee -> isRepeatable(callee, usedKeys));
                    case Instruction.Put put -> put.value().add(Integer.MAX_VALUE) != null;
                    default -> true;
                });
    }
}
