package dev.untaint.core.resubmission;

import static dev.untaint.core.record.EffectStatus.CANCELLED;
import static dev.untaint.core.record.EffectStatus.COMPENSATED;
import static dev.untaint.core.record.EffectStatus.IRREVERSIBLE;
import static dev.untaint.core.record.EffectStatus.UNKNOWN;
import static dev.untaint.core.record.WithheldKind.CHANGED_EFFECT;
import static dev.untaint.core.record.WithheldKind.COMPENSATED_EFFECT;
import static dev.untaint.core.record.WithheldKind.NEW_EFFECT;
import static dev.untaint.core.record.WithheldKind.UNCHANGED_EFFECT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Rerun.PriorEffect;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.resubmission.EffectRule.Verdict;
import dev.untaint.faults.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The emits of a resubmitted request and of a new run. The id of an earlier payout is its site. */
class EffectRuleTest {
    private static final long PAYOUT = 1;
    private static final long EMAIL = 2;
    private static final long SCOPE = 3;

    @Test
    void executesWhatNeverReachedTheOutsideWorld() {
        assertThat(classifyPayout(createRule(createPayout(1, 9, CANCELLED)), 1, 5))
                .isNull();
        assertThat(classifyPayout(createRule(createPayout(1, 9, IRREVERSIBLE), createPayout(2, 5, CANCELLED)), 1, 5))
                .isNull();
        var email = new PriorEffect(EMAIL, 5, IRREVERSIBLE, 2, 2, SCOPE);
        assertThat(classifyPayout(createRule(email, createPayout(1, 9, CANCELLED)), 1, 5))
                .isNull();
    }

    @Test
    void holdsAnEffectThatTheOriginalDidNotEmit() {
        assertThat(classifyPayout(createRule(), 1, 5)).isEqualTo(NEW_EFFECT);
        assertThat(classifyPayout(createRule(createPayout(1, 9, CANCELLED)), 2, 5))
                .isEqualTo(NEW_EFFECT);

        EffectRule rule = createRule(createPayout(1, 5, CANCELLED));
        assertThat(classifyPayout(rule, 1, 5)).isNull();
        assertThat(classifyPayout(rule, 2, 5))
                .as("the second of two equal payouts, where the original had one")
                .isEqualTo(NEW_EFFECT);
    }

    @Test
    void suppressesOneEqualEmitForEachEffectThatMayHaveBeenExecuted() {
        EffectRule rule = createRule(createPayout(1, 5, IRREVERSIBLE), createPayout(2, 5, UNKNOWN));
        assertThat(classifyPayout(rule, 1, 5)).isEqualTo(UNCHANGED_EFFECT);
        assertThat(classifyPayout(rule, 2, 5)).isEqualTo(UNCHANGED_EFFECT);
        assertThat(classifyPayout(rule, 3, 5)).isEqualTo(NEW_EFFECT);
    }

    @Test
    void executesNoEmitThatEqualsBothACancelledAndAnAttemptedEffect() {
        EffectRule rule = createRule(createPayout(1, 5, CANCELLED), createPayout(2, 5, IRREVERSIBLE));
        assertThat(classifyPayout(rule, 1, 5)).isEqualTo(CHANGED_EFFECT);
        assertThat(classifyPayout(rule, 2, 5)).isEqualTo(UNCHANGED_EFFECT);

        PriorEffect ofSibling = createPayout(2, 5, IRREVERSIBLE).withSite(2, SCOPE + 1);
        assertThat(classifyPayout(createRule(createPayout(1, 5, CANCELLED), ofSibling), 1, 5))
                .isEqualTo(CHANGED_EFFECT);

        var laterStep = new EffectRule(
                List.of(createPayout(1, 5, IRREVERSIBLE), createPayout(2, 9, CANCELLED)), Map.of(1L, true));
        assertThat(classifyPayout(laterStep, 2, 5)).isEqualTo(CHANGED_EFFECT);

        EffectRule newRun = createRule(createPayout(1, 5, CANCELLED), createPayout(2, 5, UNKNOWN));
        assertThat(classifyNewRunPayout(newRun, 5).kind()).isEqualTo(UNCHANGED_EFFECT);
        assertThat(classifyNewRunPayout(newRun, 5).kind()).isEqualTo(CHANGED_EFFECT);
    }

    @Test
    void newRunConsumesOnlyEffectsWithThePayloadOfItsEmit() {
        PriorEffect cancelled = createPayout(1, 7, CANCELLED);
        PriorEffect attempted = createPayout(2, 88, UNKNOWN);
        EffectRule rule = createRule(cancelled, attempted);
        assertThat(classifyNewRunPayout(rule, 80)).isEqualTo(new Verdict(null, attempted));
        assertThat(classifyNewRunPayout(rule, 81)).isEqualTo(new Verdict(null, null));
        assertThat(classifyNewRunPayout(rule, 7)).isEqualTo(new Verdict(null, cancelled));
        assertThat(classifyNewRunPayout(rule, 7)).isEqualTo(new Verdict(null, null));
        assertThat(classifyNewRunPayout(rule, 88)).isEqualTo(new Verdict(UNCHANGED_EFFECT, attempted));
        assertThat(classifyNewRunPayout(rule, 88)).isEqualTo(new Verdict(null, null));
    }

    @Test
    void pairsNoEmitWithACancelledEffectThatWasDueLaterWhileAnAttemptedOneIsUnconsumed() {
        PriorEffect attempted = createPayout(1, 88, IRREVERSIBLE);
        PriorEffect instalment = createPayout(2, 40, CANCELLED).withDueMillis(60_000);
        PriorEffect immediate = createPayout(1, 40, UNKNOWN).withDueMillis(5_000);
        PriorEffect delayed = createPayout(2, 40, UNKNOWN).withDueMillis(59_999);

        EffectRule resubmission = createRule(attempted, instalment);
        assertThat(resubmission.classifyResubmittedEmit(immediate).kind()).isEqualTo(CHANGED_EFFECT);
        assertThat(resubmission.classifyResubmittedEmit(delayed)).isEqualTo(new Verdict(null, instalment));
        assertThat(createRule(instalment).classifyResubmittedEmit(immediate)).isEqualTo(new Verdict(null, instalment));

        EffectRule newRun = createRule(attempted, instalment);
        assertThat(newRun.classifyNewRunEmit(immediate).partner()).isEqualTo(attempted);
        assertThat(newRun.classifyNewRunEmit(delayed).partner()).isEqualTo(instalment);
    }

    @Test
    void recognizesAnExecutedEffectOfSchemaVersion4ByItsDigest() {
        var executed = new PriorEffect(PAYOUT, 5, IRREVERSIBLE, Ids.NONE, 0, 0);
        EffectRule rule = createRule(executed);
        assertThat(classifyPayout(rule, 1, 5)).isEqualTo(UNCHANGED_EFFECT);
        assertThat(classifyPayout(rule, 2, 5)).isEqualTo(CHANGED_EFFECT);
        assertThat(classifyPayout(createRule(executed), 1, 6)).isEqualTo(CHANGED_EFFECT);
        assertThat(classifyPayout(createRule(executed, new PriorEffect(PAYOUT, 5, CANCELLED, Ids.NONE, 0, 0)), 1, 5))
                .isEqualTo(CHANGED_EFFECT);
    }

    /** That version has stored one entry for both effects. */
    @Test
    @ExpectedFailure(message = "the second of two executed effects")
    void recognizesEachOfTwoEqualEffectsOfSchemaVersion4() {
        EffectRule rule = createRule(new PriorEffect(PAYOUT, 5, IRREVERSIBLE, Ids.NONE, 0, 0));
        assertThat(classifyPayout(rule, 1, 5)).isEqualTo(UNCHANGED_EFFECT);
        assertThat(classifyPayout(rule, 2, 5))
                .as("the second of two executed effects")
                .isEqualTo(UNCHANGED_EFFECT);
    }

    @Test
    void leavesAChangedAndACompensatedEffectToAPerson() {
        assertThat(classifyPayout(createRule(createPayout(1, 9, UNKNOWN)), 1, 5))
                .isEqualTo(CHANGED_EFFECT);
        assertThat(classifyPayout(createRule(createPayout(1, 5, COMPENSATED)), 1, 5))
                .isEqualTo(COMPENSATED_EFFECT);
    }

    @Test
    void leavesAnEmitToAPersonIfAnEffectOfSchemaVersion4MayBeItsPartner() {
        var untyped = new PriorEffect(EffectRule.ANY_TYPE, 0, UNKNOWN, Ids.NONE, 0, 0);
        assertThat(classifyPayout(createRule(untyped, createPayout(1, 9, CANCELLED)), 1, 5))
                .isEqualTo(CHANGED_EFFECT);
        assertThat(classifyPayout(createRule(new PriorEffect(PAYOUT, 5, CANCELLED, Ids.NONE, 0, 0)), 1, 5))
                .isEqualTo(NEW_EFFECT);
    }

    /** The withheld emit of schema version 4 has no site, so the cancelled instalment has the first. */
    @Test
    void doesNotExecuteAnEmitBeforeItsEqualPartnerIsDueIfItMayRepeatAnEffectOfSchemaVersion4() {
        var untyped = new PriorEffect(EffectRule.ANY_TYPE, 0, UNKNOWN, Ids.NONE, 0, 0);
        PriorEffect instalment = createPayout(1, 5, CANCELLED).withDueMillis(86_400_000);
        EffectRule rule = createRule(untyped, instalment);

        assertThat(classifyPayout(rule, 1, 5)).isEqualTo(CHANGED_EFFECT);
        assertThat(rule.classifyResubmittedEmit(createPayout(2, 5, UNKNOWN).withDueMillis(86_400_000)))
                .isEqualTo(new Verdict(null, instalment));
    }

    @Test
    void pairsOnlyBySiteIfEarlierPairingsMayHaveExpired() {
        EffectRule rule = createRule(createPayout(1, 5, IRREVERSIBLE));
        assertThat(rule.classifyResubmittedEmit(createPayout(2, 5, UNKNOWN).withSite(2, 0))
                        .kind())
                .isEqualTo(CHANGED_EFFECT);
        assertThat(rule.classifyResubmittedEmit(createPayout(1, 5, UNKNOWN).withSite(1, 0))
                        .kind())
                .isEqualTo(UNCHANGED_EFFECT);
    }

    private static PriorEffect createPayout(long site, int cents, EffectStatus status) {
        return new PriorEffect(PAYOUT, cents, status, site, site, SCOPE);
    }

    private static EffectRule createRule(PriorEffect... effects) {
        return new EffectRule(List.of(effects), Map.of());
    }

    private static Verdict classifyNewRunPayout(EffectRule rule, int cents) {
        return rule.classifyNewRunEmit(createPayout(0, cents, UNKNOWN));
    }

    private static @Nullable WithheldKind classifyPayout(EffectRule rule, long site, int cents) {
        return rule.classifyResubmittedEmit(createPayout(site, cents, UNKNOWN)).kind();
    }
}
