package dev.untaint.server.admin.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

class SortedPageTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 50, 1_000})
    void pagesHaveEachRowOnceWhateverTheOrderAndSizeOfTheRows(int limit) throws Exception {
        List<String> expectedKeys = new ArrayList<>();
        List<ObjectNode> rows = new ArrayList<>();
        for (int index = 100; index < 130; index++) {
            ObjectNode row = Json.createObject()
                    .put("key", "k" + index)
                    .put("payload", "x".repeat(index % 7 == 0 ? Lists.MAX_PAGE_BYTES / 2 : 1));
            int copyCount = index % 10 == 0 ? 2 : 1;
            rows.addAll(Collections.nCopies(copyCount, row));
            expectedKeys.addAll(Collections.nCopies(copyCount, "k" + index));
        }
        Random random = new Random(1);

        List<String> keys = new ArrayList<>();
        String cursor = null;
        do {
            Collections.shuffle(rows, random);
            Lists.Page page =
                    SortedPage.selectPage(rows::forEach, _ -> true, row -> Json.getText(row, "key"), cursor, limit);
            assertThat(page.items().size()).isBetween(1, Math.max(2, limit));
            page.items().forEach(row -> keys.add(Json.getText(row, "key")));
            cursor = page.nextCursor();
        } while (cursor != null);

        assertThat(keys).isEqualTo(expectedKeys);
    }
}
