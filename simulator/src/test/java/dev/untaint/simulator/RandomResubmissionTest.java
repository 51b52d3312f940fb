package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.ResubmissionProgress;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.record.WithheldKind;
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
import dev.untaint.simulator.workload.ServiceOperation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresTheValuesOfTheCompletedOriginalsInTheirOrder(boolean includesRaces) {
        long completedCount = 0;
        int comparedCount = 0;
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            Simulation simulation = runIncident(seed, 0, includesRaces);
            DurableState state = simulation.getCluster().getDurableState();
            ResubmissionProgress result =
                    Objects.requireNonNull(state.getResubmissions().getFirst().result());
            if (result.failed() == 0) {
                Set<Long> originalIds = listRestoredOriginals(state);
                assertThat(computeValues(state, request -> request.rerun() != null))
                        .as("seed %d", seed)
                        .isEqualTo(computeValues(state, request -> originalIds.contains(request.id())));
                assertThat(countChecks(state, request -> request.rerun() != null))
                        .as("seed %d", seed)
                        .isEqualTo(countChecks(state, request -> originalIds.contains(request.id())));
                assertThat(state.getRecords())
                        .as("seed %d", seed)
                        .noneMatch(durable -> durable.record() instanceof StreamRecord.Withheld withheld
                                && withheld.kind() == WithheldKind.REORDERED_WRITE);
                completedCount += result.completed();
                comparedCount++;
            }
        }
        assertThat(comparedCount).isGreaterThan(SEED_COUNT / 2);
        assertThat(completedCount).isGreaterThan((long) comparedCount * REQUEST_COUNT / 2);
    }

    @Test
    void keepsItsPromisesUnderFaults() {
        LongStream.range(SEED_COUNT, 2 * SEED_COUNT).forEach(seed -> runIncident(seed, 6, true));
    }

    private static Simulation runIncident(long seed, int faultCount, boolean includesRaces) {
        EventQueue events = new EventQueue(seed, null);
        var simulation = new Simulation(
                events, new ClusterOptions(3, 3, 2, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
        DurableState state = simulation.getCluster().getDurableState();
        events.runFor(2_000);
        simulation.submit(Scenario.FORGER, Program.createCommand(CONFIG, Scenario.set(99)));
        events.runFor(1_000);
        ProgramGenerator generator = new ProgramGenerator(events, KEYS);
        Stream.generate(() -> generator.drawProgram(false))
                .filter(program -> isRepeatable(program) && (includesRaces || !hasRace(program)))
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

        simulation.getResponder().resubmitWhenDone(1, 500);
        var faults = new FaultInjector(simulation.getCluster(), simulation.getSink(), faultCount, _ -> {});
        for (int fault = 0; fault < faultCount; fault++) {
            faults.scheduleFault(events.drawMicros(100, 500));
            events.runFor(500);
        }
        faults.healAll();
        assertThat(simulation.finish()).as("seed %d", seed).isEmpty();
        return simulation;
    }

    /** Excludes timeouts, long delays, and values that make an add fail. */
    private static boolean isRepeatable(Program program) {
        return program.instructions().stream().allMatch(instruction -> switch (instruction) {
            case Instruction.Compute _ -> false;
            case Instruction.Sleep sleep -> sleep.millis() < 100;
            case Instruction.Send send -> send.delayMillis() < 100 && isRepeatable(send.child());
            case Instruction.Call call -> call.callees().stream().allMatch(RandomResubmissionTest::isRepeatable);
            case Instruction.Put put -> put.value().add(Integer.MAX_VALUE) != null;
            default -> true;
        });
    }

    /** Returns whether two calls may run on one key in either order, so that the program has no single result. */
    private static boolean hasRace(Program program) {
        return !addKeys(program, new HashSet<>(), new HashSet<>());
    }

    /** Adds the keys of all calls, and those of child requests to {@code childKeys}. Returns false at a race. */
    private static boolean addKeys(Program program, Set<ServiceKey> keys, Set<ServiceKey> childKeys) {
        keys.add(program.target());
        for (Instruction instruction : program.instructions()) {
            List<Program> programs = switch (instruction) {
                case Instruction.Send send -> List.of(send.child());
                case Instruction.Call call -> call.callees();
                default -> List.of();
            };
            if (childKeys.contains(program.target())) {
                return false;
            }
            Set<ServiceKey> concurrentKeys = new HashSet<>(childKeys);
            for (Program other : programs) {
                Set<ServiceKey> otherKeys = new HashSet<>();
                Set<ServiceKey> otherChildKeys = new HashSet<>();
                if (!addKeys(other, otherKeys, otherChildKeys) || !Collections.disjoint(otherKeys, concurrentKeys)) {
                    return false;
                }
                concurrentKeys.addAll(otherKeys);
                keys.addAll(otherKeys);
                childKeys.addAll(instruction instanceof Instruction.Send ? otherKeys : otherChildKeys);
            }
        }
        return true;
    }

    /** Returns the originals that ran again, with their descendants. */
    private static Set<Long> listRestoredOriginals(DurableState state) {
        Set<Long> ids = new HashSet<>();
        for (StreamRecord.Step step : listSteps(state)) {
            Rerun rerun = step.request().rerun();
            if (rerun != null) {
                ids.add(rerun.originalId());
            }
        }
        for (StreamRecord.Step step : listSteps(state)) {
            if (ids.contains(step.request().parentId())) {
                ids.add(step.request().id());
            }
        }
        return ids;
    }

    private static Map<String, Value> computeValues(DurableState state, Predicate<RequestInfo> isIncluded) {
        Map<String, Value> values = new TreeMap<>();
        for (StreamRecord.Step step : listSteps(state)) {
            for (Op op : step.ops()) {
                if (op instanceof Op.Write write && isIncluded.test(step.request())) {
                    String name = step.key() + "/" + write.field();
                    values.put(name, applyWrite(write, values.getOrDefault(name, Value.ABSENT)));
                }
            }
        }
        return values;
    }

    /** Counts each {@code at_least} by its key, threshold and result, which an add in another order would change. */
    private static Map<String, Long> countChecks(DurableState state, Predicate<RequestInfo> isIncluded) {
        return listSteps(state).stream()
                .filter(step -> isIncluded.test(step.request()))
                .flatMap(step -> step.ops().stream()
                        .flatMap(op -> op instanceof Op.AtLeast check
                                ? Stream.of("%s/%s >= %d: %s"
                                        .formatted(step.key(), check.field(), check.threshold(), check.result()))
                                : Stream.empty()))
                .collect(Collectors.groupingBy(Function.identity(), TreeMap::new, Collectors.counting()));
    }

    private static Value applyWrite(Op.Write write, Value value) {
        return switch (write) {
            case Op.Put put -> put.after();
            case Op.Add add -> Objects.requireNonNull(value.add(add.delta()));
            case Op.Apply apply -> ServiceOperation.valueOf(apply.operation()).apply(value, apply.argument());
        };
    }

    private static List<StreamRecord.Step> listSteps(DurableState state) {
        return state.getRecords().stream()
                .map(DurableRecord::record)
                .filter(StreamRecord.Step.class::isInstance)
                .map(StreamRecord.Step.class::cast)
                .toList();
    }
}
