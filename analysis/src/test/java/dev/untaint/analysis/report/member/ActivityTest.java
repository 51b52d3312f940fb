package dev.untaint.analysis.report.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.report.block.ActivityCell;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ActivityTest {
    @Test
    void theCellsOfGroupsWithDifferentSpansAddUpToTheWhole() {
        Random random = new Random(1);
        Activity whole = new Activity();
        Activity merged = new Activity();
        for (int spanMillis : new int[] {500, 200_000, 18_000_000}) {
            Activity group = new Activity();
            for (int count = 0; count < 2_000; count++) {
                var cell = new ActivityCell(
                        "s" + random.nextInt(3), "h", 1_799_316_000_123L + random.nextInt(spanMillis), 1, 0, 2);
                whole.add(cell);
                group.add(cell);
            }
            group.getCells().forEach(merged::add);
        }

        assertThat(merged.createTimeline()).isEqualTo(whole.createTimeline());
        assertThat(merged.createTimeline().bucketSeconds()).isEqualTo(256);
        assertThat(merged.countByHandler().stream()
                        .mapToLong(Activity.HandlerCounts::requests)
                        .sum())
                .isEqualTo(6_000);
    }
}
