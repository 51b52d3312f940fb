package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.fault.FaultInjector;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ProgramGenerator;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Resubmits random programs that read the forged rate, and ignore it. A third of the runs have faults. */
class RandomResubmitTest extends ResubmitTestBase {
    private static final int RUN_COUNT = 150;

    static Stream<Arguments> listRuns() {
        return IntStream.rangeClosed(1, RUN_COUNT).mapToObj(seed -> Arguments.of(seed, seed % 3 == 0 ? 6 : 0));
    }

    @ParameterizedTest
    @MethodSource("listRuns")
    void restoresTheValuesOfConcurrentRandomPrograms(long seed, int faultCount) {
        var events = new EventQueue(seed, null);
        List<ServiceKey> keys = IntStream.range(0, 12)
                .mapToObj(index -> new ServiceKey("s" + index % 2, "k" + index))
                .toList();
        var generator = new ProgramGenerator(events, keys, false);
        Stream.generate(() -> generator.drawProgram(false))
                .filter(RandomResubmitTest::isRepeatable)
                .limit(40)
                .forEach(program -> {
                    Instruction[] instructions = program.instructions().toArray(Instruction[]::new);
                    scenario.startCommand(USER, program.target(), prependInstruction(READ_RATE, instructions));
                    scenario.runFor(events.getRandom().nextLong(150));
                });
        scenario.runFor(1_500);
        List<Object> expected = readAllFields(keys);
        long repairId = removeRequests(FORGER);
        assertThat(readAllFields(keys)).isNotEqualTo(expected);

        startResubmit(repairId);
        var faults = new FaultInjector(
                scenario.getCluster(), scenario.getSimulation().getSink(), faultCount, _ -> {});
        for (int fault = 0; fault < faultCount; fault++) {
            faults.scheduleFault(events.drawMicros(100, 500));
            scenario.runFor(500);
        }
        faults.healAll();
        waitForLastRepair();
        scenario.assertPromisesHold();

        assertThat(readAllFields(keys)).isEqualTo(expected);
    }

    /** Excludes failures, timeouts and long delays. */
    private static boolean isRepeatable(Program program) {
        return program.instructions().stream().allMatch(instruction -> switch (instruction) {
            case Instruction.Compute _, Instruction.Fail _ -> false;
            case Instruction.Sleep sleep -> sleep.millis() < 100;
            case Instruction.Send send -> send.delayMillis() < 100 && isRepeatable(send.child());
            case Instruction.Call call -> call.callees().stream().allMatch(RandomResubmitTest::isRepeatable);
            case Instruction.Put put -> put.value().add(Integer.MAX_VALUE) != null;
            default -> true;
        });
    }

    private List<Object> readAllFields(List<ServiceKey> keys) {
        List<ClientRequest> queries = keys.stream()
                .map(key -> scenario.startQuery(key, new Instruction.GetAll()))
                .toList();
        queries.forEach(scenario::waitForOutcome);
        return queries.stream().map(Scenario::getLastResult).toList();
    }
}
