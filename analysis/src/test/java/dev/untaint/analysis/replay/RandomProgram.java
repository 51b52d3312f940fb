package dev.untaint.analysis.replay;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A generated handler, whose fields, values, targets and branches depend on all that it has seen. */
final class RandomProgram implements TestCode.Steps {
    /** The shares are in percent. */
    record Shape(
            int keyCount,
            int fieldCount,
            int dependentShare,
            int fixedShare,
            int scanShare,
            int failureShare,
            int sleepShare) {}

    private static final long[] SLEEPS_MILLIS = {0, 1, 30, 100, 1_000};

    private static final long[] DELAYS_MILLIS = {0, 0, 1, 60, 2_000};

    private final Shape shape;
    private final SplittableRandom instructions;
    private final int depth;
    private final boolean query;
    private final long randomSeed;
    private int remainingCount;
    private long register;

    /** A failed step does not record its ids, so only later steps depend on them. */
    private long createdIds;

    RandomProgram(Shape shape, Invocation invocation) {
        this.shape = shape;
        ByteBuffer input = ByteBuffer.wrap(invocation.input());
        instructions = new SplittableRandom(input.getInt());
        depth = input.get();
        register = input.get();
        query = invocation.handler().equals("query");
        randomSeed = invocation.randomSeed();
        remainingCount = instructions.nextInt(7);
    }

    static CallTarget createTarget(
            Shape shape, SplittableRandom random, int keyIndex, boolean query, int depth, long argument) {
        int key = keyIndex % shape.keyCount;
        String handler = random.nextInt(100) < shape.fixedShare ? "fixed" : "command";
        return new CallTarget(
                "s" + key % 3,
                "k" + key,
                query ? "query" : handler,
                query,
                ByteBuffer.allocate(6)
                        .putInt(random.nextInt())
                        .put((byte) depth)
                        .put((byte) argument)
                        .array());
    }

    @Override
    public StepResult runStep(StepContext step) {
        observe(createdIds);
        step.getCallOutputs().forEach(output -> observe(Arrays.hashCode(output.body())));
        while (remainingCount-- > 0) {
            SplittableRandom random = new SplittableRandom(instructions.nextLong());
            StepResult result = choose(random, 6) == 0 ? null : runInstruction(step, random);
            if (result != null) {
                return result;
            }
        }
        return new StepResult.Return(new byte[] {(byte) choose(instructions, 3)});
    }

    private @Nullable StepResult runInstruction(StepContext step, SplittableRandom random) {
        if (choose(random, 100) < shape.sleepShare) {
            if (random.nextInt(3) > 0) {
                return new StepResult.Sleep(SLEEPS_MILLIS[choose(random, SLEEPS_MILLIS.length)]);
            }
            observe(step.getTimeMillis());
        }
        String field = "f" + choose(random, shape.fieldCount);
        int kind = random.nextInt(query ? 8 : 17);
        switch (kind) {
            case 0, 1 -> observe(step.get(field).toString().hashCode());
            case 2 ->
                observe(
                        step.atLeast(
                                        random.nextBoolean() ? field : "counter",
                                        random.nextBoolean() ? 1_000 : choose(random, 5))
                                ? 1
                                : 2);
            case 3 ->
                observe(
                        random.nextInt(100) < shape.scanShare
                                ? step.getAll().toString().hashCode()
                                : readSeed(step));
            case 4 -> {
                if (choose(random, 100) < shape.failureShare) {
                    return new StepResult.Fail(Outcome.HANDLER_FAILED, "failure " + choose(random, 2));
                } else if (random.nextBoolean()) {
                    return new StepResult.Sleep(1);
                }
                observe(step.getTimeMillis());
            }
            case 5, 6, 7 -> {
                return depth >= 2
                        ? null
                        : new StepResult.Call(Stream.generate(
                                        () -> chooseTarget(random, query || random.nextInt(3) == 0))
                                .limit(1 + choose(random, 2))
                                .toList());
            }
            default -> runOutput(step, random, field, kind);
        }
        return null;
    }

    private void runOutput(StepContext step, SplittableRandom random, String field, int kind) {
        int number = choose(random, 8);
        switch (kind) {
            case 8, 9 ->
                step.put(
                        field,
                        number == 0
                                ? Value.ABSENT
                                : number == 1 && shape.failureShare > 0
                                        ? new Value.Bytes(new byte[1])
                                        : new Value.Int(number));
            case 10 ->
                step.put(field, new Value.Int(step.get(field) instanceof Value.Int(long before) ? before + 1 : 0));
            case 11 -> step.add(field, number - 2L);
            case 12, 13 -> step.add("counter", number - 2L);
            case 14 -> step.apply(field, random.nextBoolean() ? "max" : "mix", new Value.Int(number));
            case 15 -> createdIds += step.emit("mail", new byte[] {(byte) number}, 0);
            default -> {
                CallTarget child = chooseTarget(random, false);
                createdIds += (depth >= 3
                        ? 0
                        : step.send(
                                child.service(),
                                child.key(),
                                child.handler(),
                                child.input(),
                                DELAYS_MILLIS[choose(random, DELAYS_MILLIS.length)]));
            }
        }
    }

    private CallTarget chooseTarget(SplittableRandom random, boolean isQuery) {
        return createTarget(shape, random, choose(random, shape.keyCount), isQuery, depth + 1, choose(random, 3));
    }

    private int choose(SplittableRandom random, int bound) {
        return Math.floorMod(
                random.nextInt(bound) + (random.nextInt(100) < shape.dependentShare ? register : 0), bound);
    }

    private long readSeed(StepContext step) {
        step.markRandomUse();
        return randomSeed;
    }

    private void observe(long value) {
        register = HashCommon.murmurHash3(register + value) >>> 8;
    }
}
