package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TransferScheduleTest {
    private static final long STEP_MILLIS = 250;

    private final TransferSchedule schedule = new TransferSchedule();
    private long nowMillis = -7_000;

    @Test
    void failedCheckRestartsTheStablePeriod() {
        for (int index = 0; index < 1_000; index++) {
            nowMillis += STEP_MILLIS;
            assertThat(schedule.recordCheck(index % 20 != 19, nowMillis)).isFalse();
        }

        assertThat(measureStablePeriodMillis()).isEqualTo(TransferSchedule.MIN_STABLE_MILLIS);
    }

    @Test
    void eachAttemptDoublesTheStablePeriodUntilAnHourPassesWithoutOne() {
        assertThat(LongStream.range(0, 10).map(_ -> measureStablePeriodMillis() / 1_000))
                .containsExactly(5L, 10L, 20L, 40L, 80L, 160L, 320L, 640L, 640L, 640L);

        nowMillis += TransferSchedule.RESET_MILLIS;

        assertThat(measureStablePeriodMillis()).isEqualTo(TransferSchedule.MIN_STABLE_MILLIS);
    }

    private long measureStablePeriodMillis() {
        long startMillis = nowMillis + STEP_MILLIS;
        do {
            nowMillis += STEP_MILLIS;
        } while (!schedule.recordCheck(true, nowMillis));
        return nowMillis - startMillis;
    }
}
