package dev.untaint.server.admin.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.repair.ReplayCounts;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.selector.Selector;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.input.ApplyBound;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApplyBoundTest {
    private static final long CREATED_MILLIS = 1_800_000_000_000L;

    @ParameterizedTest
    @CsvSource({"PT0S, 1000, 10000", "PT1M, 3, 103", "PT1H, 1000, 3000", "PT5H, 1000, 1400", "P30D, 10000, 11000"})
    void defaultMarginShrinksWithTheAgeOfTheAttack(Duration age, long reviewedCount, long expectedBound) {
        assertThat(ApplyBound.addDefaultMargin(createReplay(age), reviewedCount))
                .isEqualTo(expectedBound);
    }

    @Test
    void replayHasSeparateBoundsForRemovalsAndReruns() {
        assertThat(computeBound("{}")).isEqualTo(new ApplyBound(Long.MAX_VALUE, Long.MAX_VALUE));
        assertThat(computeBound("{\"reviewed_requests\": 20}")).isEqualTo(new ApplyBound(120, 15_000));
        assertThat(computeBound("{\"reviewed_reruns\": 6000, \"margin_percent\": 10}"))
                .isEqualTo(new ApplyBound(11, 6_600));
        assertThat(computeBound("{\"max_rerun_requests\": 7}")).isEqualTo(new ApplyBound(110, 7));
        assertThat(computeBound("{\"max_tainted_requests\": 7}")).isEqualTo(new ApplyBound(7, 15_000));
        assertThatThrownBy(() -> computeBound("{\"max_rerun_requests\": 7, \"reviewed_requests\": 1}"))
                .hasMessageContaining("give one bound");
        assertThatThrownBy(() -> computeBound("{\"reviewed_reruns\": -1}")).hasMessageContaining("negative");
    }

    private static ApplyBound computeBound(String body) {
        return Json.MAPPER.readValue(body, ApplyRequest.class).computeBound(createReplay(Duration.ofHours(1)));
    }

    private static Repair createReplay(Duration age) {
        var counts = new TraceCounts(10, 10, 0, 0, new ReplayCounts(5_000, 0, 0, 0, 0, 0));
        var plan = new Repair.Plan(counts, 0, null, CREATED_MILLIS - age.toMillis());
        return new Repair(
                1,
                Selector.NONE,
                "",
                "",
                0,
                CREATED_MILLIS,
                plan,
                new Repair.Unapplied(""),
                0,
                null,
                RepairKind.REPLAY,
                0,
                List.of());
    }
}
