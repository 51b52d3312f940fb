package dev.untaint.replication;

import static dev.untaint.replication.AppendSchedule.BATCH_INTERVAL_NANOS;
import static dev.untaint.replication.AppendSchedule.HEARTBEAT_INTERVAL_NANOS;
import static dev.untaint.replication.AppendSchedule.MAX_TURN_INTERVAL_NANOS;
import static dev.untaint.replication.AppendSchedule.TURN_TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AppendScheduleTest {
    private static final long START_NANOS = 5_000_000_000L;

    private double cpuShortage = 1;
    private final AppendSchedule schedule = new AppendSchedule(START_NANOS, () -> cpuShortage);

    @Test
    void firstEntryOfATermIsDueAtOnce() {
        schedule.recordAppended(1);
        assertThat(schedule.hasUnreplicatedEntries()).isTrue();
        assertThat(schedule.getTurnDueNanos()).isLessThanOrEqualTo(START_NANOS);
    }

    @Test
    void nextTurnWaitsForOneFollowerOrForTheTimeout() {
        schedule.recordTurn(START_NANOS, 1);
        schedule.recordAppended(1);
        assertThat(schedule.getTurnDueNanos()).isEqualTo(START_NANOS + TURN_TIMEOUT_NANOS);

        assertThat(schedule.recordReplicated(1)).isTrue();
        assertThat(schedule.getTurnDueNanos()).isEqualTo(START_NANOS);
        assertThat(schedule.recordReplicated(1)).isFalse();
    }

    @Test
    void concurrentCommandsSpaceTheTurnsUpToALimit() {
        schedule.recordTurn(START_NANOS, 2);
        assertThat(schedule.getTurnDueNanos() - START_NANOS).isStrictlyBetween(0L, MAX_TURN_INTERVAL_NANOS);
        schedule.recordTurn(START_NANOS, Integer.MAX_VALUE);
        assertThat(schedule.getTurnDueNanos() - START_NANOS).isEqualTo(MAX_TURN_INTERVAL_NANOS);
    }

    @Test
    void followerWithoutATurnGetsBatchesUntilItIsCurrent() {
        schedule.recordAppended(5);
        assertThat(schedule.getRequestDueNanos(4, START_NANOS)).isEqualTo(START_NANOS + BATCH_INTERVAL_NANOS);
        assertThat(schedule.getRequestDueNanos(5, START_NANOS)).isEqualTo(START_NANOS + HEARTBEAT_INTERVAL_NANOS);
    }

    @Test
    void turnsAreSpacedOnlyAsFarAsCpuIsShort() {
        cpuShortage = 0;
        schedule.recordTurn(START_NANOS, 100);
        assertThat(schedule.getTurnDueNanos()).isEqualTo(START_NANOS);

        cpuShortage = 0.5;
        schedule.recordTurn(START_NANOS, 100);
        assertThat(schedule.getTurnDueNanos()).isEqualTo(START_NANOS + MAX_TURN_INTERVAL_NANOS / 2);
    }
}
