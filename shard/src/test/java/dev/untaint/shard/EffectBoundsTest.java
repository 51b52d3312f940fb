package dev.untaint.shard;

import static dev.untaint.shard.FakeService.createReturn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.shard.outbox.Effects;
import org.junit.jupiter.api.Test;

/** No attempt ends unless the test ends it. */
class EffectBoundsTest extends ShardFixture {
    @Test
    void hangingTypeDelaysNoOther() {
        for (int index = 0; index < 2 * Effects.MAX_CONCURRENT_ATTEMPTS; index++) {
            emitEffect("webhook", 0, 0);
        }
        long payoutId = emitEffect("payout", 0, 0);

        assertThat(service.executions).hasSize(Effects.MAX_CONCURRENT_ATTEMPTS + 1);
        assertThat(service.executions.getLast().effectId()).isEqualTo(payoutId);
    }

    @Test
    void largeEffectsThatAreDueTogetherRunAFewAtATime() {
        int effectCount = 12;
        for (int index = 0; index < effectCount; index++) {
            emitEffect("email", 2 << 20, 1_000);
        }
        advance(1_200);
        for (int index = 0; index < effectCount; index++) {
            assertThat(service.executions).hasSize(Math.min(index + 4, effectCount));
            service.executions.get(index).onCompletion().accept(true);
            advance(100);
        }
        assertThat(shard.getMetrics().pendingEffects()).isZero();
    }

    @Test
    void attemptsOfAllTypesShareABoundInBytes() {
        for (int index = 0; index < 8; index++) {
            emitEffect("type-" + index, 4 << 20, 0);
        }
        assertThat(service.executions).hasSize(6);
    }

    private long emitEffect(String type, int payloadBytes, long delayMillis) {
        service.define("emit", step -> createReturn(step.emit(type, new byte[payloadBytes], delayMillis)));
        return Long.parseLong(getBody(submit("k", "emit")));
    }
}
