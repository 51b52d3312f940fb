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
        assertThat(classifyPayout(5, describePayout(9, CANCELLED))).isNull();
        assertThat(classifyPayout(5, describePayout(9, IRREVERSIBLE), describePayout(5, CANCELLED)))
                .isNull();
        Rerun.PriorEffect email = EffectRule.describeEffect("bank", "email", new byte[] {5}, IRREVERSIBLE);
        assertThat(classifyPayout(5, email, describePayout(9, CANCELLED))).isNull();
    }

    @Test
    void holdsAnEffectThatTheOriginalDidNotEmit() {
        assertThat(classifyPayout(5)).isEqualTo(WithheldKind.NEW_EFFECT);

        EmitSites sites = createSites();
        sites.createNextSite("payout");
        Rerun rerun = createRerun(describePayout(5, CANCELLED));
        assertThat(EffectRule.classify(rerun, "bank", sites.createNextSite("payout"), "payout", new byte[] {5}))
                .as("the second of two equal payouts, where the original had one")
                .isEqualTo(WithheldKind.NEW_EFFECT);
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
        long site = createSites().createNextSite("payout");
        return EffectRule.classify(createRerun(priors), "bank", site, "payout", new byte[] {(byte) cents});
    }

    /** Unless {@code priors} is empty, the original's call emitted one payout. */
    private static Rerun createRerun(Rerun.PriorEffect... priors) {
        List<Long> sites =
                priors.length == 0 ? List.of() : List.of(createSites().createNextSite("payout"));
        return new Rerun(1, 1, 3, 0, List.of(), List.of(priors), 2, List.of(), List.of(), sites);
    }

    private static EmitSites createSites() {
        return new EmitSites("bank", "account", "pay", "");
    }
}
