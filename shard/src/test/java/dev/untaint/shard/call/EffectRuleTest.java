package dev.untaint.shard.call;

import static dev.untaint.model.record.EffectStatus.CANCELLED;
import static dev.untaint.model.record.EffectStatus.UNKNOWN;
import static dev.untaint.model.record.WithheldKind.CHANGED_EFFECT;
import static dev.untaint.model.record.WithheldKind.UNCHANGED_EFFECT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Rerun.PriorEffect;
import dev.untaint.shard.call.EffectRule.Verdict;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The emits of a new run, against the payouts of its aborted runs. */
class EffectRuleTest {
    private static final long PAYOUT = 1;

    @Test
    void executesNoEmitThatEqualsBothACancelledAndAnAttemptedEffect() {
        EffectRule rule = createRule(createPayout(1, 5, CANCELLED, 0), createPayout(2, 5, UNKNOWN, 0));

        assertThat(classifyPayout(rule, 5, 0).kind()).isEqualTo(UNCHANGED_EFFECT);
        assertThat(classifyPayout(rule, 5, 0).kind()).isEqualTo(CHANGED_EFFECT);
    }

    @Test
    void consumesOnlyEffectsWithThePayloadOfTheEmit() {
        PriorEffect cancelled = createPayout(1, 7, CANCELLED, 0);
        PriorEffect attempted = createPayout(2, 88, UNKNOWN, 0);
        EffectRule rule = createRule(cancelled, attempted);

        assertThat(classifyPayout(rule, 80, 0)).isEqualTo(new Verdict(null, attempted));
        assertThat(classifyPayout(rule, 81, 0)).isEqualTo(new Verdict(null, null));
        assertThat(classifyPayout(rule, 7, 0)).isEqualTo(new Verdict(null, cancelled));
        assertThat(classifyPayout(rule, 7, 0)).isEqualTo(new Verdict(null, null));
        assertThat(classifyPayout(rule, 88, 0)).isEqualTo(new Verdict(UNCHANGED_EFFECT, attempted));
        assertThat(classifyPayout(rule, 88, 0)).isEqualTo(new Verdict(null, null));
    }

    @Test
    void pairsNoEmitWithACancelledEffectThatWasDueLater() {
        PriorEffect attempted = createPayout(1, 88, UNKNOWN, 0);
        PriorEffect instalment = createPayout(2, 40, CANCELLED, 60_000);
        EffectRule rule = createRule(attempted, instalment);

        assertThat(classifyPayout(rule, 40, 5_000).partner()).isEqualTo(attempted);
        assertThat(classifyPayout(rule, 40, 59_999).partner()).isEqualTo(instalment);
    }

    private static PriorEffect createPayout(long effectId, int cents, EffectStatus status, long dueMillis) {
        return new PriorEffect(PAYOUT, cents, status, effectId, 0, 0, dueMillis);
    }

    private static EffectRule createRule(PriorEffect... effects) {
        return new EffectRule(List.of(effects), Map.of());
    }

    private static Verdict classifyPayout(EffectRule rule, int cents, long dueMillis) {
        return rule.classifyNewRunEmit(createPayout(9, cents, UNKNOWN, dueMillis));
    }
}
