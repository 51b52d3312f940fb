package dev.untaint.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.protocol.message.CallMessage;
import org.junit.jupiter.api.Test;

/** How a step's time and timestamp relate to the cluster time. */
class StepTimeTest extends ShardFixture {
    @Test
    void nextOwnerWaitsForTheEndOfTheReservation() {
        // A caller that is ahead makes the reservation outlast the lease.
        long timestamp = Timestamps.createFirst(process.getWallMillis() + 900);
        receiveFromRemote(new CallMessage.Invoke(
                1, createRemoteRequest(false), 0, "0", "k", "increment", false, true, NO_INPUT, 1, timestamp, false));
        crashAndRestart();

        submit("k", "increment");
        advance(1_000);

        assertThat(getSteps()).hasSize(2);
        StreamRecord.Step step = getSteps().getLast();
        assertThat(Timestamps.getTimeMillis(step.timestamp())).isEqualTo(step.timeMillis());
    }

    @Test
    void childSeesNoTimeBeforeItIsDue() {
        long dueMillis = process.getWallMillis() + 40;
        RequestInfo sender = createRemoteRequest(false);

        receiveFromRemote(new CallMessage.Deliver(
                sender.createChild(sender.id() + 1), 0, "k", "increment", NO_INPUT, dueMillis, 0, 0, null));
        advance(100);

        assertThat(getSteps())
                .singleElement()
                .extracting(StreamRecord.Step::timeMillis)
                .isEqualTo(dueMillis);
    }
}
