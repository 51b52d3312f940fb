package dev.untaint.simulator.workload;

import dev.untaint.model.record.Value;
import dev.untaint.simulator.environment.EventQueue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws programs over a few keys, fields and values, so that requests collide and writes cancel out. */
public final class ProgramGenerator {
    static final List<String> FIELDS = List.of("a", "b", "c", "d");

    private static final int MAX_DEPTH = 3;
    private static final int MAX_INSTRUCTIONS = 4;
    private static final int MAX_NUMBER = 6;
    private static final long MAX_SLEEP_MILLIS = 2_000;
    private static final long MAX_CHILD_SLEEP_MILLIS = 5_000;
    /** Two values of this size fill a chunk, so feeds have several chunks. */
    private static final int LARGE_VALUE_BYTES = 40_000;

    private static final double LARGE_VALUE_PROBABILITY = 0.04;

    private final EventQueue events;
    private final RandomGenerator random;
    private final List<ServiceKey> keys;
    private final List<String> fields;
    /** Each run has its own mix: a kind that is absent cannot mask the bugs of the others. */
    private final List<Kind> commandKinds = new ArrayList<>();

    private final List<Kind> queryKinds;
    private final int byteCount;
    private final double bytesProbability;
    private final double dependenceProbability;
    private final List<EffectType> effectTypes;

    private enum Kind {
        GET(3, true),
        GET_ALL(1, true),
        AT_LEAST(2, true),
        CALL(4, true),
        SLEEP(1, true),
        COMPUTE(1, true),
        SET(4, false),
        DELETE(1, false),
        ADD(4, false),
        APPLY(2, false),
        SEND(2, false),
        EMIT(2, false),
        FAIL(1, false);

        private final int maxWeight;
        private final boolean isAllowedInQuery;

        Kind(int maxWeight, boolean isAllowedInQuery) {
            this.maxWeight = maxWeight;
            this.isAllowedInQuery = isAllowedInQuery;
        }
    }

    /** With {@code usesRegister}, what a program does depends on what it reads. */
    public ProgramGenerator(EventQueue events, List<ServiceKey> keys, boolean usesRegister) {
        this.events = events;
        this.random = events.getRandom();
        this.keys = keys;
        fields = FIELDS.subList(0, random.nextInt(1, 5));
        boolean hasLargeValues = events.drawBoolean(LARGE_VALUE_PROBABILITY);
        byteCount = hasLargeValues ? LARGE_VALUE_BYTES : 1;
        bytesProbability = hasLargeValues ? 0.6 : 0.05;
        commandKinds.addAll(List.of(Kind.GET, Kind.SET, Kind.ADD));
        if (usesRegister && events.drawBoolean(0.6)) {
            commandKinds.addAll(List.of(Kind.CALL, Kind.SLEEP, Kind.SEND, Kind.SEND, Kind.EMIT, Kind.EMIT));
        }
        for (Kind kind : Kind.values()) {
            commandKinds.addAll(Collections.nCopies(random.nextInt(kind.maxWeight + 1), kind));
        }
        queryKinds = commandKinds.stream().filter(kind -> kind.isAllowedInQuery).toList();
        dependenceProbability = usesRegister ? random.nextDouble(0.2, 0.9) : 0;
        effectTypes = usesRegister ? List.of(EffectType.values()) : List.of(EffectType.PAYOUT, EffectType.RESERVATION);
    }

    public Program drawProgram(boolean isQuery) {
        return drawProgram(isQuery, 0);
    }

    /** Returns a command that reads and writes one field, which is the same in all of them. */
    public Program drawChainLink() {
        Program link = Program.createCommand(
                keys.getFirst(),
                new Instruction.Get(fields.getFirst()),
                new Instruction.PlusRegister(new Instruction.Put(fields.getFirst(), new Value.Int(1))));
        return events.drawBoolean(0.5)
                ? link
                : prependInstruction(new Instruction.Call(List.of(link), false), drawProgram(false));
    }

    /** Returns a command whose root or first callee makes one more read or write after an upgrade. */
    public Program drawDivergingCommand() {
        Kind kind = events.drawBoolean(0.5) ? Kind.GET : Kind.SET;
        Program program =
                prependInstruction(new Instruction.IfUpgraded(drawInstruction(kind, false, 0)), drawProgram(false, 1));
        return events.drawBoolean(0.5)
                ? program
                : prependInstruction(new Instruction.Call(List.of(program), true), drawProgram(false));
    }

    /** Returns a command whose read decides whether it emits a removed type, or calls a handler that may be removed. */
    Program drawCommandWithRemovedCode(boolean callsHandler) {
        Instruction use = callsHandler
                ? new Instruction.Call(List.of(drawProgram(true, 1).withoutReplay()), true)
                : new Instruction.EmitRemovedType();
        return Program.createCommand(
                events.drawElement(keys),
                drawInstruction(Kind.GET, false, 0),
                new Instruction.Choose(List.of(List.of(), List.of(drawInstruction(Kind.ADD, false, 0), use))));
    }

    /** Returns a command whose child reads and emits, and then sleeps so long that a cutover may abort it. */
    public Program drawSlowSender() {
        List<Instruction> instructions = new ArrayList<>(drawProgram(false, 2).instructions());
        instructions.add(drawInstruction(Kind.GET, false, 0));
        instructions.add(new Instruction.PlusRegister(drawInstruction(Kind.EMIT, false, 0)));
        instructions.add(new Instruction.Sleep(random.nextLong(MAX_CHILD_SLEEP_MILLIS)));
        instructions.addAll(drawInstructions(1, false, 2));
        return Program.createCommand(
                events.drawElement(keys),
                new Instruction.Send(new Program(events.drawElement(keys), false, instructions), 0));
    }

    /** Returns a command whose read decides which of a few calls and sends it makes, and in which order. */
    public Program drawBranchingCommand() {
        List<Instruction> choices = Stream.of(Kind.CALL, Kind.CALL, Kind.SEND, Kind.SEND, Kind.SLEEP, Kind.APPLY)
                .map(kind -> drawInstruction(kind, false, 1))
                .toList();
        List<List<Instruction>> options = Stream.generate(() -> drawElements(choices, random.nextInt(5)))
                .limit(3)
                .toList();
        return Program.createCommand(
                events.drawElement(keys), drawInstruction(Kind.GET, false, 0), new Instruction.Choose(options));
    }

    /**
     * Returns a command whose read adds and drops calls and sleeps around other sleeps. A callee may be slow or have
     * no ops, and a child may sleep.
     */
    public Program drawSleepingCommand() {
        Instruction firstSleep = new Instruction.Sleep(random.nextLong(MAX_SLEEP_MILLIS));
        Instruction readTime = new Instruction.ReadInput(Instruction.ReadInput.Source.NOW);
        Instruction write = new Instruction.PlusRegister(drawInstruction(Kind.SET, false, 0));
        Program slow = Program.createCommand(events.drawElement(keys), write, firstSleep, readTime, write);
        List<Instruction> choices = List.of(
                firstSleep,
                drawInstruction(Kind.SLEEP, false, 0),
                drawInstruction(Kind.CALL, false, 2),
                new Instruction.Call(List.of(slow), false),
                new Instruction.Call(List.of(Program.createCommand(events.drawElement(keys))), false),
                new Instruction.Call(List.of(Program.createCommand(events.drawElement(keys), readTime)), false),
                new Instruction.Send(slow, drawDelayMillis(MAX_SLEEP_MILLIS)),
                drawInstruction(Kind.GET, false, 0),
                readTime,
                write);
        List<Instruction> common = drawElements(choices, 2 + random.nextInt(4));
        List<List<Instruction>> options = new ArrayList<>();
        while (options.size() < 3) {
            List<Instruction> option = new ArrayList<>(common);
            drawElements(choices, random.nextInt(3))
                    .forEach(added -> option.add(random.nextInt(option.size() + 1), added));
            options.add(option);
        }
        return Program.createCommand(
                events.drawElement(keys), drawInstruction(Kind.GET, false, 0), new Instruction.Choose(options));
    }

    private List<Instruction> drawElements(List<Instruction> choices, int count) {
        return Stream.generate(() -> events.drawElement(choices)).limit(count).toList();
    }

    private static Program prependInstruction(Instruction first, Program program) {
        return new Program(
                program.target(),
                false,
                Stream.concat(Stream.of(first), program.instructions().stream()).toList());
    }

    private Program drawProgram(boolean isQuery, int depth) {
        List<Instruction> instructions = new ArrayList<>();
        if (events.drawBoolean(dependenceProbability)) {
            instructions.add(new Instruction.Get(events.drawElement(fields)));
        }
        instructions.addAll(drawInstructions(random.nextInt(MAX_INSTRUCTIONS) + 1, isQuery, depth));
        return new Program(
                events.drawElement(keys),
                isQuery,
                instructions,
                isQuery || !events.drawBoolean(dependenceProbability / 10));
    }

    private List<Instruction> drawInstructions(int count, boolean isQuery, int depth) {
        List<Instruction> instructions = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            if (events.drawBoolean(dependenceProbability / 3)) {
                instructions.add(drawRegisterInstruction(isQuery, depth));
            }
            Kind kind = events.drawElement(isQuery ? queryKinds : commandKinds);
            boolean isTooDeep = (kind == Kind.CALL || kind == Kind.SEND) && random.nextInt(MAX_DEPTH) < depth;
            Instruction instruction = drawInstruction(isTooDeep ? Kind.GET : kind, isQuery, depth);
            instructions.add(
                    (instruction instanceof Instruction.FieldAccess || instruction instanceof Instruction.Emit)
                                    && events.drawBoolean(dependenceProbability)
                            ? new Instruction.PlusRegister(instruction)
                            : instruction);
        }
        return instructions;
    }

    private Instruction drawRegisterInstruction(boolean isQuery, int depth) {
        if (depth >= MAX_DEPTH || events.drawBoolean(depth == 0 ? 0.3 : 0.6)) {
            return events.drawBoolean(0.5)
                    ? new Instruction.Reduce(random.nextInt(1, MAX_NUMBER))
                    : new Instruction.ReadInput(events.drawElement(List.of(Instruction.ReadInput.Source.values())));
        }
        // The same calls and sends in another order or number still correspond, so their steps move.
        List<Instruction> first = drawInstructions(random.nextInt(4), isQuery, depth + 1);
        List<Instruction> second = switch (random.nextInt(4)) {
            case 0 -> first.reversed();
            case 1 ->
                Collections.nCopies(2, first).stream().flatMap(List::stream).toList();
            default -> drawInstructions(random.nextInt(3), isQuery, depth + 1);
        };
        return new Instruction.Choose(List.of(first, second));
    }

    private Instruction drawInstruction(Kind kind, boolean isQuery, int depth) {
        String field = events.drawElement(fields);
        return switch (kind) {
            case GET -> new Instruction.Get(field);
            case GET_ALL -> new Instruction.GetAll();
            case AT_LEAST -> new Instruction.AtLeast(field, drawNumber(), events.drawBoolean(0.3));
            case CALL ->
                new Instruction.Call(
                        Stream.generate(() -> drawProgram(isQuery || events.drawBoolean(0.4), depth + 1))
                                .limit(events.drawBoolean(0.3) ? 2 : 1)
                                .toList(),
                        events.drawBoolean(0.3));
            case SLEEP -> new Instruction.Sleep(drawDelayMillis(MAX_SLEEP_MILLIS));
            case COMPUTE -> new Instruction.Compute(events.drawMicros(0.1, events.drawBoolean(0.03) ? 12_000 : 50));
            case SET -> new Instruction.Put(field, drawValue());
            case DELETE -> new Instruction.Put(field, Value.ABSENT);
            case ADD -> new Instruction.Add(field, drawNumber());
            case APPLY ->
                new Instruction.Apply(field, events.drawElement(List.of(ServiceOperation.values())), drawNumber());
            case SEND -> new Instruction.Send(drawProgram(false, depth + 1), drawDelayMillis(5_000));
            case EMIT -> new Instruction.Emit(events.drawElement(effectTypes), drawDelayMillis(5_000));
            case FAIL -> events.drawBoolean(0.3) ? new Instruction.Fail() : new Instruction.Get(field);
        };
    }

    private long drawNumber() {
        return random.nextInt(-MAX_NUMBER / 2, MAX_NUMBER);
    }

    /** Byte strings and huge integers make later adds fail. */
    private Value drawValue() {
        if (events.drawBoolean(bytesProbability)) {
            byte[] bytes = new byte[byteCount];
            bytes[0] = (byte) random.nextInt('x', 'z');
            return new Value.Bytes(bytes);
        }
        return new Value.Int(events.drawBoolean(0.03) ? Long.MAX_VALUE - random.nextInt(MAX_NUMBER) : drawNumber());
    }

    private long drawDelayMillis(long maxMillis) {
        return random.nextBoolean() ? 0 : events.drawMicros(1, (double) maxMillis) / EventQueue.MICROS_PER_MILLI;
    }
}
