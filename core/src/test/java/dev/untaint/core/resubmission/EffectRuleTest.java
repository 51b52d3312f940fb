package dev.untaint.core.resubmission;

import static dev.untaint.core.record.EffectStatus.CANCELLED;
import static dev.untaint.core.record.EffectStatus.COMPENSATED;
import static dev.untaint.core.record.EffectStatus.IRREVERSIBLE;
import static dev.untaint.core.record.EffectStatus.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.WithheldKind;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class EffectRuleTest {
    @Test
    void executesWhatNeverReachedTheOutsideWorld() {
        assertThat(classifyPayout(5)).isNull();
        assertThat(classifyPayout(5, describePayout(9, CANCELLED))).isNull();
        assertThat(classifyPayout(5, describePayout(9, IRREVERSIBLE), describePayout(5, CANCELLED)))
                .isNull();
        assertThat(classifyPayout(5, EffectRule.describeEffect("bank", "email", new byte[] {5}, IRREVERSIBLE)))
                .isNull();
    }

    @Test
    void suppressesAnEqualEffectThatMayHaveBeenExecuted() {
        assertThat(classifyPayout(5, describePayout(5, IRREVERSIBLE))).isEqualTo(WithheldKind.UNCHANGED_EFFECT);
        assertThat(classifyPayout(5, describePayout(5, UNKNOWN))).isEqualTo(WithheldKind.UNCHANGED_EFFECT);
    }

    @Test
    void leavesAChangedAnAmbiguousAndACompensatedEffectToAPerson() {
        assertThat(classifyPayout(5, describePayout(9, UNKNOWN))).isEqualTo(WithheldKind.CHANGED_EFFECT);
        assertThat(classifyPayout(5, describePayout(5, IRREVERSIBLE), describePayout(5, CANCELLED)))
                .isEqualTo(WithheldKind.CHANGED_EFFECT);
        assertThat(classifyPayout(5, describePayout(5, COMPENSATED))).isEqualTo(WithheldKind.COMPENSATED_EFFECT);
    }

    private static Rerun.PriorEffect describePayout(int cents, EffectStatus status) {
        return EffectRule.describeEffect("bank", "payout", new byte[] {(byte) cents}, status);
    }

    private static @Nullable WithheldKind classifyPayout(int cents, Rerun.PriorEffect... priors) {
        return EffectRule.classify(
                new Rerun(1, 1, 2, 0, List.of(), List.of(priors), 0, List.of(), List.of(), List.of()),
                "bank",
                "payout",
                new byte[] {(byte) cents});
    }
}
