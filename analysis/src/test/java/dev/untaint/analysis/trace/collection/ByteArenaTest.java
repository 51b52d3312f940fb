package dev.untaint.analysis.trace.collection;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ByteArenaTest {
    private static final int STRING_COUNT = 20;

    @ParameterizedTest
    @ValueSource(ints = {40, 5_000, 400_000})
    void replacementsKeepAllContentsAndReuseTheirSpace(int maxLength) {
        var random = new Random(maxLength);
        var arena = new ByteArena(PageAllocator.HEAP);
        long[] addresses = new long[STRING_COUNT];
        byte[][] expected = new byte[STRING_COUNT][];

        for (int step = 0; step < 100 * STRING_COUNT; step++) {
            int index = step < STRING_COUNT ? step : random.nextInt(STRING_COUNT);
            if (step >= STRING_COUNT) {
                assertArrayEquals(expected[index], arena.getBytes(addresses[index]));
            }
            expected[index] = new byte[random.nextInt(maxLength)];
            random.nextBytes(expected[index]);
            addresses[index] = arena.replace(addresses[index], expected[index], expected[index].length);
        }

        assertTrue(
                arena.getAllocatedBytes() < 10L * STRING_COUNT * maxLength,
                "allocated bytes: " + arena.getAllocatedBytes());
    }
}
