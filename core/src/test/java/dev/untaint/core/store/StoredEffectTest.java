package dev.untaint.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.TraceId;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** The stored bytes of a pending effect. */
class StoredEffectTest {
    /** Written by commit bc612d4. */
    private static final String RELEASED_HEX = "016bf80a03616461880e05656d61696c0201020a";

    @Test
    void readsTheReleasedFormat() {
        assertThat(StoredEffect.CODEC.decode(HexFormat.of().parseHex(RELEASED_HEX)))
                .usingRecursiveComparison()
                .isEqualTo(createEffect(Ids.NONE, TraceId.NONE));
    }

    @Test
    void appendsTheParentIdAndTheTraceId() {
        StoredEffect effect = createEffect(3, new TraceId(1, 2));
        byte[] bytes = HexFormat.of().parseHex(RELEASED_HEX + "060204");

        assertThat(StoredEffect.CODEC.encode(effect)).isEqualTo(bytes);
        assertThat(StoredEffect.CODEC.decode(bytes)).usingRecursiveComparison().isEqualTo(effect);
    }

    private static StoredEffect createEffect(long parentId, TraceId traceId) {
        return new StoredEffect(
                "k", new RequestInfo(700, parentId, "ada", traceId), new Op.Emit(900, "email", new byte[] {1, 2}, 5));
    }
}
