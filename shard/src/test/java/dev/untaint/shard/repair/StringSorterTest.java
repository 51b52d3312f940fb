package dev.untaint.shard.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StringSorterTest {
    @Test
    void agreesWithAComparisonSort() {
        byte[] alphabet = {0, 1, (byte) 0xFF};
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            List<byte[]> strings = new ArrayList<>();
            for (int remaining = random.nextInt(1 << random.nextInt(11)); remaining > 0; remaining--) {
                byte[] content = new byte[random.nextBoolean() ? random.nextInt(20) : 126 + random.nextInt(4)];
                for (int change = 0; change < 2 && content.length > 0; change++) {
                    content[random.nextInt(content.length)] = alphabet[random.nextInt(alphabet.length)];
                }
                ByteWriter writer = new ByteWriter();
                writer.writeBytes(content);
                strings.add(writer.toByteArray());
            }

            int[] order = StringSorter.sort(
                    strings.size(), (index, reader) -> reader.reset(strings.get(index), 0, strings.get(index).length));

            assertThat(Arrays.stream(order).sorted().toArray())
                    .isEqualTo(IntStream.range(0, strings.size()).toArray());
            assertThat(Arrays.stream(order).mapToObj(strings::get).toList())
                    .as("seed %d", seed)
                    .isSortedAccordingTo(Arrays::compareUnsigned);
        }
    }
}
