package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static dev.untaint.shard.FakeService.createCall;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Outcome;
import dev.untaint.protocol.message.CallMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CalleeOutageTest extends ShardFixture {
    /** Every other request of one handler calls a shard that fails it after about 2 s, and their number grows. */
    @Test
    void requestsThatWaitForAnOutageCauseNoRefusalOfOthers() {
        List<PendingResponse> localResponses = new ArrayList<>();
        ArrayDeque<CallMessage.Invoke> invokes = new ArrayDeque<>();
        for (int index = 0; index < 600; index++) {
            service.define("pay", _ -> createCall("remote", "r", "increment"), _ -> DONE);
            submit("remote-" + index, "pay");
            service.define("pay", _ -> DONE);
            localResponses.add(submit("local-" + index, "pay"));
            invokes.addAll(takeMessages(CallMessage.Invoke.class));
            if (invokes.size() > 200 + index / 10) {
                reply(invokes.remove(), Outcome.UNAVAILABLE, 0, true);
            }
            advance(10);
        }
        assertThat(localResponses).map(ShardFixture::getOutcome).containsOnly(Outcome.OK);
    }
}
