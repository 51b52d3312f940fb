package dev.untaint.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.Op;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.repair.ExpiredScope;
import dev.untaint.core.store.StoredEffect;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredEffectTest {
    @Test
    void effectOfAnEarlierReleaseDecodesAndMatchesNoTraceId() {
        byte[] encoded = Codecs.get(StoredEffect.Content.class)
                .encode(new StoredEffect.Content("key", 1, "mallory", new Op.Emit(2, "payout", new byte[] {3}, 4)));

        StoredEffect effect = StoredEffect.CODEC.decode(encoded);

        assertThat(StoredEffect.CODEC.encode(effect)).isEqualTo(encoded);
        assertThat(new ExpiredScope(
                                1,
                                Long.MAX_VALUE,
                                null,
                                List.of(TraceId.NONE),
                                null,
                                List.of(TraceId.NONE),
                                Long.MAX_VALUE)
                        .matchesRequest(0, effect.principal(), effect.traceId()))
                .isFalse();
    }
}
