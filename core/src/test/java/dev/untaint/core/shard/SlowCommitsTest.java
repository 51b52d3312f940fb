package dev.untaint.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.Outcome;
import org.junit.jupiter.api.Test;

class SlowCommitsTest extends ShardFixture {
    @Test
    void commandWaitsWhileAcknowledgementsArriveTooLateForALease() {
        group.stalled = true;
        advance(4_000);
        group.resume();
        group.stalled = true;
        advance(4_000);
        assertThat(shard.isServing()).isFalse();

        PendingResponse response = submit("k", "increment");
        advance(300);
        resumeLog();
        advance(300);
        assertThat(getOutcome(response)).isEqualTo(Outcome.OK);
    }
}
