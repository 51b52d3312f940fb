package dev.untaint.replication;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ElectionStallDetectorTest {
    private final ElectionStallDetector detector = new ElectionStallDetector();

    /** Each check of the supervisor waits 2 s for a paused peer. */
    @Test
    void detectsAStallWithinTenSecondsOfSlowChecks() {
        assertThatIOException().isThrownBy(() -> {
            for (int second = 0; second <= 10; second += 2) {
                detector.checkProgress(true, SECONDS.toNanos(second));
            }
        });
    }

    @Test
    void takesNoPauseOfTheProcessForAStall() throws IOException {
        detector.checkProgress(true, 0);

        assertThatNoException().isThrownBy(() -> detector.checkProgress(true, SECONDS.toNanos(60)));
    }
}
