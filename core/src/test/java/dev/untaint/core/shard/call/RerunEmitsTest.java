package dev.untaint.core.shard.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.WithheldKind;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RerunEmitsTest {
    /** The emit has the payload 1. Each prior effect is {@code PAYLOAD:STATUS}. */
    @ParameterizedTest
    @CsvSource({
        "1:CANCELLED,",
        "1:CANCELLED 2:IRREVERSIBLE,",
        "2:CANCELLED, NEW_EFFECT",
        "1:IRREVERSIBLE, UNCHANGED_EFFECT",
        "1:UNKNOWN, UNCHANGED_EFFECT",
        "1:COMPENSATION_FAILED, UNCHANGED_EFFECT",
        "2:IRREVERSIBLE, CHANGED_EFFECT",
        "1:CANCELLED 1:IRREVERSIBLE, CHANGED_EFFECT",
        "1:COMPENSATED, COMPENSATED_EFFECT"
    })
    void executesOnlyAnEffectThatTheOriginalNeverAttempted(String priorEffects, @Nullable WithheldKind expected) {
        List<Rerun.PriorEffect> effects = Stream.of(priorEffects.split(" "))
                .map(effect -> new Rerun.PriorEffect(
                        Terms.ofKey("bank", "payout"),
                        RerunEmits.computeDigest(new byte[] {Byte.parseByte(effect.substring(0, 1))}),
                        EffectStatus.valueOf(effect.substring(2))))
                .toList();
        var rerun = new Rerun(1, 1, 2, 0, List.of(), effects, Ids.NONE, List.of(), List.of(), List.of());

        assertThat(RerunEmits.classifyEmit(rerun, "bank", new Op.Emit(3, "payout", new byte[] {1}, 0)))
                .isEqualTo(expected);
    }
}
