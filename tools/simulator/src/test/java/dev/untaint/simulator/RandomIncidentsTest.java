package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.callKey;
import static dev.untaint.simulator.EffectScenario.requireFlag;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.EffectScenario.setFlag;
import static dev.untaint.simulator.Scenario.USER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.simulator.fault.FaultInjector;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.Responder;
import dev.untaint.simulator.workload.ServiceKey;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Takes keyed commands, with children and equal payloads, through several containments, removals and resubmits in a
 * random order. Forged flags decide which emits a run reaches. The invariants check that no surviving emit is dropped,
 * and this test that a command never has more executed and listed effects than its program has emits.
 */
class RandomIncidentsTest {
    private static final int SEED_COUNT = Integer.getInteger("untaint.incidentSeeds", 40);
    private static final int COMMAND_COUNT = 6;
    private static final List<String> FORGERS = List.of("f0", "f1", "f2", "f3");

    /** A command has keys of its own, so that only its own runs taint it. Its payloads start with its name. */
    private static final class Command {
        final String name;
        final List<ServiceKey> keys = new ArrayList<>();
        final List<String> payloads = new ArrayList<>();
        final List<ClientRequest> attempts = new ArrayList<>();
        final List<Instruction> instructions = new ArrayList<>();

        Command(String name) {
            this.name = name;
        }
    }

    private static final class Run {
        final EffectScenario incidents;
        final Scenario scenario;
        final Random random;
        final List<Command> commands = new ArrayList<>();

        Run(long seed) {
            incidents = new EffectScenario();
            scenario = incidents.scenario;
            random = new Random(seed * 0x9E3779B97F4A7C15L);
            IntStream.range(0, COMMAND_COUNT).forEach(index -> commands.add(createCommand("c" + index + " ")));
        }

        Command createCommand(String name) {
            var command = new Command(name);
            for (int index = 0; index < 3; index++) {
                var key = new ServiceKey(index == 0 ? "s0" : "s1", name + index);
                command.keys.add(key);
                for (String forger : FORGERS) {
                    boolean isSet = random.nextBoolean();
                    scenario.runCommand(USER, key, setFlag(forger, isSet));
                    scenario.runCommand(forger, key, setFlag(forger, !isSet));
                }
            }
            command.instructions.addAll(drawInstructions(command, 2));
            command.instructions.addAll(drawInstructions(command, 2));
            command.instructions.add(new Instruction.Sleep(1 + random.nextLong(12_000)));
            return command;
        }

        List<Instruction> drawInstructions(Command command, int depth) {
            List<Instruction> instructions = new ArrayList<>();
            instructions.add(new Instruction.Get(drawElement(FORGERS)));
            for (int count = 1 + random.nextInt(2); count > 0; count--) {
                if (depth == 0 || random.nextInt(3) == 0) {
                    String payload = command.name + random.nextInt(2);
                    command.payloads.add(payload);
                    EffectType type = random.nextInt(5) == 0 ? EffectType.RESERVATION : EffectType.PAYOUT;
                    instructions.add(new Instruction.Emit(type, drawDelayMillis(), payload));
                } else {
                    List<Instruction> nested = drawInstructions(command, random.nextInt(depth));
                    if (random.nextBoolean()) {
                        nested.addFirst(requireFlag(drawElement(FORGERS)));
                    }
                    ServiceKey key = drawElement(command.keys);
                    Instruction[] body = nested.toArray(Instruction[]::new);
                    instructions.add(
                            random.nextBoolean() ? callKey(key, body) : sendChild(key, drawDelayMillis(), body));
                }
            }
            return instructions;
        }

        void runIncidents() {
            List<String> forgers = new ArrayList<>(FORGERS);
            Collections.shuffle(forgers, random);
            List<Long> repairIds = new ArrayList<>();
            Responder responder = scenario.getSimulation().getResponder();
            for (String forger : forgers) {
                boolean isContained = random.nextBoolean();
                if (isContained) {
                    responder.containPrincipal(forger, () -> {});
                    scenario.waitUntil("the containment is in force", () -> responder.isInForce(forger));
                }
                repeatCommands();
                runWithFaults(1 + random.nextLong(3_000));
                repairIds.add(scenario.runRepair(RepairKind.REMOVE, forger));
                if (isContained) {
                    responder.liftContainment(forger);
                }
                while (random.nextInt(3) > 0) {
                    runResubmit(drawElement(repairIds));
                    scenario.runFor(random.nextLong(3_000));
                }
            }
            repeatCommands();
            runWithFaults(2_000);
            Collections.shuffle(repairIds, random);
            repairIds.forEach(this::runResubmit);
        }

        void runResubmit(long repairId) {
            scenario.runRepair(RepairKind.RESUBMIT, repairId);
            scenario.releaseHeldWork();
        }

        void runWithFaults(long millis) {
            var faults = new FaultInjector(
                    scenario.getCluster(), scenario.getSimulation().getSink(), 1, _ -> {});
            if (random.nextInt(3) == 0) {
                faults.scheduleFault(random.nextLong(200_000));
            }
            scenario.runFor(millis);
            faults.healAll();
        }

        void repeatCommands() {
            for (Command command : commands) {
                if (command.attempts.stream().noneMatch(attempt -> attempt.isPending() || attempt.isAcknowledged())) {
                    var program = new Program(command.keys.getFirst(), false, command.instructions);
                    command.attempts.add(incidents.submitWithKey(program, command.name));
                }
            }
        }

        long drawDelayMillis() {
            return random.nextBoolean() ? 0 : random.nextLong(6_000);
        }

        <T> T drawElement(List<T> elements) {
            return elements.get(random.nextInt(elements.size()));
        }
    }

    @Test
    void executesOrListsEachSurvivingEmitOnce() {
        long listedCount = 0;
        int maxRunCount = 0;
        long repetitionCount = 0;
        Map<String, Long> coverage = new TreeMap<>();
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            Run run = runAndCheck(seed);
            run.scenario.getSimulation().getCoverage().forEach((rule, count) -> coverage.merge(rule, count, Long::sum));
            for (Command command : run.commands) {
                maxRunCount = Math.max(maxRunCount, command.attempts.size());
            }
            listedCount +=
                    run.incidents.streamRecords(StreamRecord.EmitHeld.class).count();
            repetitionCount += run.incidents
                    .streamRecords(StreamRecord.Step.class)
                    .filter(step ->
                            step.details().pairedEmits().stream().anyMatch(StepDetails.PairedEmit::isRepetition))
                    .count();
        }
        assertThat(maxRunCount).isGreaterThan(2);
        assertThat(repetitionCount).isPositive();
        assertThat(List.of(
                        "restored call",
                        "rerun request",
                        "effect CANCELLED",
                        "effect UNPAIRED",
                        "held effect",
                        "new child",
                        "unsent child"))
                .allSatisfy(rule -> assertThat(coverage.get(rule)).as(rule).isPositive());
        assertThat(listedCount).isPositive();
    }

    /** Each has failed once. In 847, a repair undoes a request of a new run before it repeats an executed effect. */
    @ParameterizedTest
    @ValueSource(longs = {51, 256, 847})
    void listsNoEffectBeyondTheEmitsOfItsCommand(long seed) {
        runAndCheck(seed);
    }

    /** Returns the payloads of the listed emits that no release or repair has taken off their worklists. */
    private static List<String> listHeldPayloads(EffectScenario incidents) {
        Map<Long, String> payloadsById = new HashMap<>();
        incidents.streamRecords(StreamRecord.class).forEach(record -> {
            switch (record) {
                case StreamRecord.EmitHeld(EffectPairing held) ->
                    payloadsById.put(held.getEffectId(), new String(held.getEmitPayload(), StandardCharsets.UTF_8));
                case StreamRecord.EffectReleased released ->
                    payloadsById.remove(released.pairing().getEffectId());
                case StreamRecord.EffectsPaired paired ->
                    paired.pairings().stream()
                            .filter(pairing -> pairing.emit() != null)
                            .forEach(pairing ->
                                    payloadsById.remove(pairing.emit().heldId()));
                default -> {}
            }
        });
        return List.copyOf(payloadsById.values());
    }

    private static Run runAndCheck(long seed) {
        var run = new Run(seed);
        run.runIncidents();

        assertThat(run.scenario.getSimulation().finish()).as("seed %d", seed).isEmpty();
        List<String> executed = run.incidents.listExecutedPayloads();
        List<String> listed = listHeldPayloads(run.incidents);
        for (Command command : run.commands) {
            for (String payload : command.payloads) {
                int executedCount = Collections.frequency(executed, payload);
                assertThat(executedCount + Collections.frequency(listed, payload))
                        .as(
                                "seed %d: executed or listed effects %s, %d executed, of %s",
                                seed, payload, executedCount, command.instructions)
                        .isLessThanOrEqualTo(Collections.frequency(command.payloads, payload));
            }
        }
        return run;
    }
}
