package dev.untaint.server.admin.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowFileTest {
    @TempDir
    Path directory;

    @Test
    void refusesTheCursorOfAnotherFileAndOnePastTheEnd() throws IOException {
        try (RowFile rows = createFile();
                RowFile other = createFile()) {
            String cursor =
                    Objects.requireNonNull(rows.readPage(null, 1, _ -> true).nextCursor());

            assertThat(rows.readPage(cursor, 5, _ -> true).items())
                    .map(row -> row.path("index").asInt())
                    .containsExactly(1, 2);
            assertThatThrownBy(() -> other.readPage(cursor, 1, _ -> true)).hasMessageContaining("computed again");
            assertThatThrownBy(() -> rows.readPage(cursor.replaceFirst("\\d+$", "5"), 1, _ -> true))
                    .hasMessageContaining("cursor is invalid");
        }
        assertThat(directory).isEmptyDirectory();
    }

    private RowFile createFile() throws IOException {
        RowFile rows = new RowFile(directory);
        IntStream.range(0, 3).forEach(index -> rows.addLine(Json.MAPPER.writeValueAsBytes(Map.of("index", index))));
        rows.finish();
        return rows;
    }
}
