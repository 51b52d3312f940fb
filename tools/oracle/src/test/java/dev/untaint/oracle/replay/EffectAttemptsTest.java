package dev.untaint.oracle.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.oracle.ShardId;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EffectAttemptsTest {
    private static final ShardId SHARD = new ShardId("s", 0);

    /** Only an effect that two slices have emitted can hide an attempt without an emit from the count. */
    @Test
    void checksumFindsAnAttemptWithoutAnEmitAlthoughTheCountsAreEqual() {
        EffectAttempts first = createSlice(1);
        assertThat(first.sumAttemptedEmits().plus(createSlice(2).sumAttemptedEmits()))
                .isEqualTo(first.sumAttempts());

        EffectAttempts.Checksum emits =
                first.sumAttemptedEmits().plus(createSlice(1).sumAttemptedEmits());

        assertThat(emits.count()).isEqualTo(first.sumAttempts().count());
        assertThat(emits).isNotEqualTo(first.sumAttempts());
    }

    private static EffectAttempts createSlice(long emittedId) {
        var slice = new EffectAttempts();
        LongStream.of(1, 2).forEach(id -> slice.addAttempt(SHARD, id));
        slice.addEmit(emittedId);
        return slice;
    }
}
