package dev.untaint.model.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ConfirmationTest {
    @Test
    void offlineShardRequiresAConfirmationIfTheRepairCanAddEmits() {
        assertThat(List.of(
                        new ReplayCounts(1, 0, 0, 0, 0, 0),
                        new ReplayCounts(0, 0, 0, 1, 0, 0),
                        new ReplayCounts(0, 0, 0, 0, 0, 1)))
                .allSatisfy(replay -> assertThat(Confirmation.listRequired(createOfflineCounts(replay)))
                        .containsExactly(Confirmation.ALLOW_COMPENSATIONS));
    }

    @Test
    void removalByTheEngineRequiresAConfirmationOnlyWithHeldWork() {
        TraceCounts removal = createOfflineCounts(new ReplayCounts(0, 0, 1, 0, 1, 0));

        assertThat(Confirmation.listRequired(removal)).isEmpty();
        assertThat(Confirmation.listRequired(removal.plusFindings(Finding.Kind.HELD_EFFECTS, 1)))
                .containsExactly(Confirmation.ALLOW_COMPENSATIONS);
    }

    private static TraceCounts createOfflineCounts(ReplayCounts replay) {
        return new TraceCounts(1, 2, 1, 1, replay).plusFindings(Finding.Kind.OFFLINE_SHARDS, 1);
    }
}
