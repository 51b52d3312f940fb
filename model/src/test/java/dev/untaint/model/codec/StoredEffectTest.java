package dev.untaint.model.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.selector.Match;
import dev.untaint.model.selector.RequestOrigin;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.store.StoredEffect;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredEffectTest {
    @Test
    void effectOfAnEarlierReleaseDecodesAndMayHaveAnyTraceId() {
        byte[] encoded = Codecs.get(StoredEffect.Content.class)
                .encode(new StoredEffect.Content("key", 1, "mallory", new Op.Emit(2, "payout", new byte[] {3}, 4)));

        StoredEffect effect = StoredEffect.CODEC.decode(encoded);

        assertThat(StoredEffect.CODEC.encode(effect)).isEqualTo(encoded);
        var selector = new Selector(
                null, Long.MAX_VALUE, Long.MAX_VALUE, null, List.of(new TraceId(0, 1)), null, null, Long.MAX_VALUE);
        assertThat(selector.matches(RequestOrigin.ofEffect(effect))).isEqualTo(Match.UNKNOWN);
    }
}
