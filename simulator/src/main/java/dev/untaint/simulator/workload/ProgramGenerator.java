package dev.untaint.simulator.workload;

import dev.untaint.core.record.Value;
import dev.untaint.simulator.environment.EventQueue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws programs over a few keys, fields and values, so that requests collide and writes cancel out. */
public final class ProgramGenerator {
    private static final int MAX_DEPTH = 3;
    private static final int MAX_INSTRUCTIONS = 4;
    private static final int MAX_NUMBER = 6;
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

    public ProgramGenerator(EventQueue events, List<ServiceKey> keys) {
        this.events = events;
        this.random = events.getRandom();
        this.keys = keys;
        fields = List.of("a", "b", "c", "d").subList(0, random.nextInt(1, 5));
        boolean hasLargeValues = events.drawBoolean(LARGE_VALUE_PROBABILITY);
        byteCount = hasLargeValues ? LARGE_VALUE_BYTES : 1;
        bytesProbability = hasLargeValues ? 0.6 : 0.05;
        commandKinds.addAll(List.of(Kind.GET, Kind.SET, Kind.ADD));
        for (Kind kind : Kind.values()) {
            commandKinds.addAll(Collections.nCopies(random.nextInt(kind.maxWeight + 1), kind));
        }
        queryKinds = commandKinds.stream().filter(kind -> kind.isAllowedInQuery).toList();
    }

    public Program drawProgram(boolean isQuery) {
        return drawProgram(isQuery, 0);
    }

    private Program drawProgram(boolean isQuery, int depth) {
        List<Instruction> instructions = new ArrayList<>();
        for (int count = random.nextInt(MAX_INSTRUCTIONS); count >= 0; count--) {
            Kind kind = events.drawElement(isQuery ? queryKinds : commandKinds);
            boolean isTooDeep = (kind == Kind.CALL || kind == Kind.SEND) && random.nextInt(MAX_DEPTH) < depth;
            instructions.add(drawInstruction(isTooDeep ? Kind.GET : kind, isQuery, depth));
        }
        return new Program(events.drawElement(keys), isQuery, instructions);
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
            case SLEEP -> new Instruction.Sleep(drawDelayMillis(2_000));
            case COMPUTE -> new Instruction.Compute(events.drawMicros(0.1, events.drawBoolean(0.03) ? 12_000 : 50));
            case SET -> new Instruction.Put(field, drawValue());
            case DELETE -> new Instruction.Put(field, Value.ABSENT);
            case ADD -> new Instruction.Add(field, drawNumber());
            case APPLY ->
                new Instruction.Apply(field, events.drawElement(List.of(ServiceOperation.values())), drawNumber());
            case SEND -> new Instruction.Send(drawProgram(false, depth + 1), drawDelayMillis(5_000));
            case EMIT -> new Instruction.Emit(events.drawElement(List.of(EffectType.values())), drawDelayMillis(5_000));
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
