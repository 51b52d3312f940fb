package dev.untaint.replication;

import static dev.untaint.replication.FirstElectionDelay.DELAY_NANOS;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

class FirstElectionDelayTest {
    @Test
    void otherReplicaWaitsForTheDelayOrALeader() {
        var delay = new FirstElectionDelay(false);
        delay.recordStart(7);
        assertThatIOException().isThrownBy(() -> delay.checkElapsed(6 + DELAY_NANOS));
        assertThatNoException().isThrownBy(() -> delay.checkElapsed(7 + DELAY_NANOS));

        delay.recordLeaderRequest();

        assertThatNoException().isThrownBy(() -> delay.checkElapsed(8));
    }

    @Test
    void preferredLeaderDoesNotWait() {
        var delay = new FirstElectionDelay(true);
        delay.recordStart(7);

        assertThatNoException().isThrownBy(() -> delay.checkElapsed(7));
    }
}
