package dev.untaint.protocol.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CandidateProberTest {
    private static final int CANDIDATE_NODE_ID = 7;

    @ParameterizedTest
    @CsvSource({"false, 550", "true, 5050"})
    void waitsLongerForACandidateWhoseOtherMessagesArrive(boolean hasBulkMessages, long expectedTimeoutMillis) {
        var prober = new CandidateProber((_, _) -> {}, 0, 0, List.of(CANDIDATE_NODE_ID));
        long nowMillis = -LoopMonitor.TICK_MILLIS;
        while (prober.estimateDelayMillis(0, 0) != HealthJudge.NO_RESPONSE && nowMillis < 10_000) {
            nowMillis += LoopMonitor.TICK_MILLIS;
            if (hasBulkMessages) {
                prober.onBulkMessage(CANDIDATE_NODE_ID);
            }
            prober.onTick(nowMillis, CandidateProber.Suspicion.SILENCE);
        }

        assertThat(nowMillis).isEqualTo(expectedTimeoutMillis);
    }
}
