package dev.untaint.core.resubmission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Rerun.PriorEffect;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TreeEffectsTest {
    /** After a split, two log groups can each have one status of an effect, and they respond in any order. */
    @ParameterizedTest
    @CsvSource({"CANCELLED, UNKNOWN", "UNKNOWN, CANCELLED"})
    void unknownStatusOverridesCancelledStatus(EffectStatus first, EffectStatus second) {
        TreeEffects effects = new TreeEffects();
        for (EffectStatus status : List.of(first, second)) {
            var effect = new PriorEffect(1, 2, status, 3, 0, 0);
            effects.addFootprint(4, new EffectFootprint(List.of(effect), List.of(), List.of(), List.of()));
        }

        assertThat(effects.listEffects()).extracting(PriorEffect::status).containsExactly(EffectStatus.UNKNOWN);
    }
}
