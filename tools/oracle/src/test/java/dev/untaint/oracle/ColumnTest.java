package dev.untaint.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ColumnTest {
    private static final int VALUE_COUNT = 3_000;

    @Test
    void keepsAndPermutesValuesOfEveryWidth() {
        var random = new Random(1);
        for (int bitCount = 0; bitCount <= Long.SIZE; bitCount++) {
            long base = random.nextLong();
            long mask = bitCount == 0 ? 0 : -1L >>> (Long.SIZE - bitCount);
            long[] expected =
                    random.longs(VALUE_COUNT).map(bits -> base + (bits & mask)).toArray();
            var column = new Column();
            LongStream.of(expected).forEach(column::add);
            assertThat(IntStream.range(0, column.size()).mapToLong(column::get).toArray())
                    .isEqualTo(expected);

            column.permute(IntStream.range(0, VALUE_COUNT)
                    .map(index -> (index + 7) % VALUE_COUNT)
                    .toArray());
            assertThat(IntStream.range(7, VALUE_COUNT + 7)
                            .mapToLong(index -> column.get(index % VALUE_COUNT))
                            .toArray())
                    .isEqualTo(expected);
        }
    }
}
