package dev.untaint.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The leader of these tests commits one entry per millisecond, so an index is also its commit time. */
class FollowerLagTest {
    private final FollowerLag lag = new FollowerLag();

    @Test
    void followerIsInSyncOnlyWithRecentEvidence() {
        assertThat(lag.isInSync(0, 0)).isFalse();

        recordRequest(100, 100);

        assertThat(lag.isInSync(100, MILLISECONDS.toNanos(3_100))).isTrue();
        assertThat(lag.isInSync(100, MILLISECONDS.toNanos(3_101))).isFalse();
    }

    @Test
    void followerThatReachesTheCommitIndexOfItsStartIsNotYetInSync() {
        long firstSyncMillis = 0;
        for (long nowMillis = 50_000; firstSyncMillis == 0; nowMillis += 100) {
            long appliedIndex = Math.min(nowMillis, 2 * (nowMillis - 50_000));
            recordRequest(nowMillis, appliedIndex);
            firstSyncMillis = lag.isInSync(appliedIndex, MILLISECONDS.toNanos(nowMillis)) ? nowMillis : 0;
        }

        assertThat(firstSyncMillis).isBetween(99_000L, 100_000L);
    }

    @Test
    void followerInSyncHasAppliedAllThatWasCommittedThreeSecondsAgo() {
        var random = new SplittableRandom(1);
        long appliedIndex = 0;
        int syncCount = 0;
        boolean wasInSync = false;
        for (long nowMillis = 0; nowMillis < 10_000_000; nowMillis += random.nextLong(400)) {
            appliedIndex = Math.min(nowMillis, appliedIndex + random.nextLong(420));
            if (random.nextBoolean()) {
                recordRequest(nowMillis, appliedIndex);
            }
            boolean isInSync = lag.isInSync(appliedIndex, MILLISECONDS.toNanos(nowMillis));
            if (isInSync) {
                assertThat(nowMillis - appliedIndex).isLessThanOrEqualTo(wasInSync ? 3_000 : 1_000);
                syncCount++;
            }
            wasInSync = isInSync;
        }

        assertThat(syncCount).isGreaterThan(1_000);
    }

    private void recordRequest(long nowMillis, long appliedIndex) {
        lag.recordRequest(nowMillis, MILLISECONDS.toNanos(nowMillis), appliedIndex, MILLISECONDS.toNanos(nowMillis));
    }
}
