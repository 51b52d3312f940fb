package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Value;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ProgramGenerator;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Random programs on small numbers, and forgeries of a huge one. So a value's size shows that it derives from a
 * forgery, which can be checked where the serial oracle has no complete history.
 */
final class MarkedTraffic {
    static final String OTHER_USER = "other-user";

    private static final long FORGED_NUMBER = 1L << 50;
    private static final long MAX_HONEST_NUMBER = 1L << 40;
    private static final String RATE_FIELD = "a";
    private static final Instruction READ_RATE = new Instruction.Get(RATE_FIELD);

    private final Scenario scenario;
    private final EventQueue events;
    private final List<ServiceKey> keys;
    private final ProgramGenerator generator;

    /** {@code events} is only the source of random numbers. */
    MarkedTraffic(Scenario scenario, EventQueue events, List<ServiceKey> keys) {
        this.scenario = scenario;
        this.events = events;
        this.keys = keys;
        generator = new ProgramGenerator(events, keys, true);
    }

    void submitForgery() {
        Instruction write = events.drawBoolean(0.5)
                ? new Instruction.Put(
                        RATE_FIELD,
                        new Value.Int(FORGED_NUMBER + events.getRandom().nextInt(6)))
                : new Instruction.Add(
                        RATE_FIELD, FORGED_NUMBER + events.getRandom().nextInt(6));
        scenario.startCommand(Scenario.FORGER, events.drawElement(keys), write);
    }

    void submitHonestCommand() {
        Program program = Stream.generate(() -> events.drawBoolean(0.3) ? drawSale(0) : generator.drawProgram(false))
                .filter(drawn -> isHonest(drawn.instructions()))
                .findFirst()
                .orElseThrow();
        scenario.getSimulation().submit(events.drawBoolean(0.15) ? OTHER_USER : Scenario.USER, program);
    }

    /** Returns a command that reads a rate by a call. It stores it, and after {@code delayMillis} pays or sends it. */
    Program drawSale(long delayMillis) {
        Instruction store = new Instruction.PlusRegister(Scenario.add(0));
        Program callee = new Program(events.drawElement(keys), events.drawBoolean(0.5), List.of(READ_RATE));
        Instruction output = events.drawBoolean(0.5)
                ? new Instruction.PlusRegister(new Instruction.Emit(EffectType.PAYOUT, delayMillis))
                : new Instruction.Send(Program.createCommand(events.drawElement(keys), store), delayMillis);
        Program sale = Program.createCommand(events.drawElement(keys), Scenario.call(callee), store, output);
        return events.drawBoolean(0.15) ? sale.withoutReplay() : sale;
    }

    /** Excludes huge numbers, long computations, and reconcilers, which book what a forgery has paid. */
    private static boolean isHonest(List<Instruction> instructions) {
        return instructions.stream().allMatch(instruction -> switch (instruction) {
            case Instruction.Compute _ -> false;
            case Instruction.Put put -> !isForged(put.value());
            case Instruction.Send send -> isHonest(send.child().instructions());
            case Instruction.Call call -> call.callees().stream().allMatch(callee -> isHonest(callee.instructions()));
            case Instruction.Choose choice -> choice.options().stream().allMatch(MarkedTraffic::isHonest);
            case Instruction.PlusRegister(Instruction inner) -> isHonest(List.of(inner));
            case Instruction.Emit emit -> emit.type() != EffectType.TRANSFER;
            default -> true;
        });
    }

    Map<ServiceKey, Map<?, ?>> readAllFields() {
        Map<ServiceKey, Map<?, ?>> fieldsByKey = new LinkedHashMap<>();
        for (ServiceKey key : keys) {
            scenario.waitUntilServing(key);
            ClientRequest query = scenario.startQuery(key, new Instruction.GetAll());
            scenario.waitForOutcome(query);
            fieldsByKey.put(key, (Map<?, ?>) Scenario.getLastResult(query));
        }
        return fieldsByKey;
    }

    /** Checks all fields, and the payloads that were delivered from {@code firstDeliveryIndex} on. */
    void assertNothingIsForged(String description, int firstDeliveryIndex) {
        assertThat(readAllFields().entrySet())
                .as("the keys with forged values %s", description)
                .noneMatch(entry -> entry.getValue().values().stream().anyMatch(MarkedTraffic::isForged));
        assertThat(scenario.listDeliveredPayloads().stream().skip(firstDeliveryIndex))
                .as("the forged payloads %s", description)
                .noneMatch(payload -> !payload.isEmpty() && isForged(new Value.Int(Long.parseLong(payload))));
    }

    private static boolean isForged(Object value) {
        return value instanceof Value.Int(long number) && (number > MAX_HONEST_NUMBER || number < -MAX_HONEST_NUMBER);
    }
}
