package dev.untaint.testkit.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Feeds a decoder with seeded mutations of valid input. It fails on any exception but the documented ones, on a hang,
 * and on an allocation out of proportion to the input. The system properties {@code untaint.fuzz.iterations} and {@code
 * untaint.fuzz.seed} select a longer or another run.
 */
public final class Fuzzer {
    public static final int ITERATION_COUNT = Integer.getInteger("untaint.fuzz.iterations", 20_000);
    public static final long SEED = Long.getLong("untaint.fuzz.seed", 1);

    private static final int MAX_ALLOCATED_BYTES = 8 << 20;
    private static final int MAX_MUTATION_COUNT = 4;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** Extreme lengths and counts, as LEB128 and as 32-bit integers. */
    private static final List<byte[]> EXTREME_NUMBERS = Stream.of(
                    "ffffffff07", "ffffffff0f", "ffffffffffffffffff01", "80808020", "7fffffff", "80000000", "02000000")
            .map(HexFormat.of()::parseHex)
            .toList();

    /** Decodes one input. */
    public interface Decoder {
        void decode(byte[] input) throws Exception;
    }

    private Fuzzer() {}

    /** Every input of {@code generator} must decode. Some of their mutations must decode, and some must not. */
    public static void fuzzDecoder(
            Function<RandomGenerator, byte[]> generator, Decoder decoder, Class<?>... documentedExceptions) {
        assertTimeoutPreemptively(Duration.ofMinutes(2).plusMillis(ITERATION_COUNT), () -> {
            RandomGenerator random = new SplittableRandom(SEED);
            int refusedCount = 0;
            for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
                byte[] input = generator.apply(random);
                decoder.decode(input);
                for (int remaining = random.nextInt(MAX_MUTATION_COUNT); remaining >= 0; remaining--) {
                    input = mutateBytes(input, random);
                }
                refusedCount += isRefused(decoder, input, documentedExceptions) ? 1 : 0;
            }
            assertThat(refusedCount).isBetween(1, ITERATION_COUNT - 1);
        });
    }

    /** Returns whether {@code decoder} throws a documented exception. It may allocate at most 8 MiB. */
    public static boolean isRefused(Decoder decoder, byte[] input, Class<?>... documentedExceptions) {
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        boolean refused = false;
        try {
            decoder.decode(input);
        } catch (Exception e) {
            if (Arrays.stream(documentedExceptions).noneMatch(type -> type.isInstance(e))) {
                throw new AssertionError("undocumented exception for " + formatInput(input), e);
            }
            refused = true;
        }
        long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
        if (allocatedBytes > MAX_ALLOCATED_BYTES) {
            throw new AssertionError(allocatedBytes + " bytes allocated for " + formatInput(input));
        }
        return refused;
    }

    private static String formatInput(byte[] input) {
        return input.length + " bytes: " + HexFormat.of().formatHex(input, 0, Math.min(input.length, 1_000));
    }

    private static byte[] mutateBytes(byte[] input, RandomGenerator random) {
        int index = random.nextInt(input.length + 1);
        byte[] extreme = EXTREME_NUMBERS.get(random.nextInt(EXTREME_NUMBERS.size()));
        return switch (random.nextInt(6)) {
            case 0 -> Arrays.copyOf(input, index);
            case 1 -> replaceRange(input, index, 1, extreme);
            case 2 -> replaceRange(input, index, extreme.length, extreme);
            case 3 -> replaceRange(input, index, random.nextInt(8), RandomValues.createBytes(random));
            default -> replaceRange(input, index, 1, new byte[] {(byte) random.nextInt()});
        };
    }

    private static byte[] replaceRange(byte[] input, int index, int length, byte[] replacement) {
        int end = Math.min(index + length, input.length);
        return ByteBuffer.allocate(index + replacement.length + input.length - end)
                .put(input, 0, index)
                .put(replacement)
                .put(input, end, input.length - end)
                .array();
    }
}
