package dev.untaint.cli.incident;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LineBatchesTest {
    private static final List<String> LINES = List.of("a\n", "\n", "bcdef\r\n", "gh\n", "i");

    @Test
    void batchesHoldWholeLinesFromTheFirstLineOn() throws IOException {
        for (int fullBytes = 1; fullBytes < 20; fullBytes++) {
            for (int firstLine = 1; firstLine <= LINES.size(); firstLine++) {
                LineBatches batches = openBatches(firstLine, fullBytes, 100);
                int nextLine = firstLine;
                for (byte[] batch = batches.readBatch(); batch.length > 0; batch = batches.readBatch()) {
                    assertThat(batch)
                            .asString(UTF_8)
                            .isEqualTo(String.join("", LINES.subList(nextLine - 1, (int) batches.getNextLine() - 1)));
                    nextLine = (int) batches.getNextLine();
                }
                assertThat(nextLine).isEqualTo(LINES.size() + 1);
            }
        }
    }

    @Test
    void overlongLineIsNamed() {
        assertThatThrownBy(openBatches(1, 4, 3)::readBatch).hasMessageContaining("line 3 exceeds 3 bytes");
    }

    private static LineBatches openBatches(int firstLine, int fullBytes, int maxLineBytes) {
        return new LineBatches(
                new ByteArrayInputStream(String.join("", LINES).getBytes(UTF_8)),
                firstLine,
                Long.MAX_VALUE,
                fullBytes,
                maxLineBytes);
    }
}
