package dev.untaint.core.shard;

import static dev.untaint.core.shard.FakeService.DONE;
import static dev.untaint.core.shard.FakeService.createCall;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CalleeOutageTest extends ShardFixture {
    /** Every other request of one handler calls a shard that never answers, and their rate rises. */
    @Test
    void requestsThatWaitForAnOutageCauseNoRefusalOfOthers() {
        List<PendingResponse> localResponses = new ArrayList<>();
        for (int index = 0; index < 1_500; index++) {
            service.define("pay", _ -> createCall("remote", "r", "increment"), _ -> DONE);
            submit("remote-" + index, "pay");
            service.define("pay", _ -> DONE);
            localResponses.add(submit("local-" + index, "pay"));
            advance(20 - index / 100);
        }
        assertThat(localResponses).map(ShardFixture::getOutcome).containsOnly(Outcome.OK);
    }
}
