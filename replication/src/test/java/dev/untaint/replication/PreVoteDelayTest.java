package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreVoteDelayTest {
    private final PreVoteDelay delay = new PreVoteDelay();

    @ParameterizedTest
    @CsvSource({"1, 5", "220, 1100", "9000, 11000"})
    void voteDelaysOtherCandidatesInProportionToItsDuration(long voteMillis, long expectedEndMillis) {
        long endNanos = TimeUnit.MILLISECONDS.toNanos(expectedEndMillis);

        delay.recordGrantedVote(1, 0, TimeUnit.MILLISECONDS.toNanos(voteMillis));

        assertThatIOException().isThrownBy(() -> delay.checkElapsed(2, endNanos - 1));
        assertThatNoException().isThrownBy(() -> delay.checkElapsed(1, endNanos - 1));
        assertThatNoException().isThrownBy(() -> delay.checkElapsed(2, endNanos));
    }

    @Test
    void firstHeartbeatEndsTheDelay() {
        delay.recordGrantedVote(1, 0, 100);

        delay.recordLeaderRequest();

        assertThatNoException().isThrownBy(() -> delay.checkElapsed(2, 101));
    }

    @Test
    void preVotesAreRefusedUntilEveryLineageUpdateHasEnded() {
        delay.beginLineageUpdate();
        delay.beginLineageUpdate();
        delay.endLineageUpdate();
        assertThatIOException().isThrownBy(() -> delay.checkElapsed(2, -7));

        delay.endLineageUpdate();

        assertThatNoException().isThrownBy(() -> delay.checkElapsed(2, -7));
    }
}
