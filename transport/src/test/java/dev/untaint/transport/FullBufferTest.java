package dev.untaint.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.TraceId;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.ContextMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.Routed;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In one turn of the loop, a large reply fills the buffer, and further messages follow it. */
class FullBufferTest extends TransportTestBase {
    private static final int LARGE_BYTES = 1 << 20;

    private final TestNode sender =
            startNode(0, new TransportOptions(ConnectionLimits.DEFAULT, 2 * LARGE_BYTES, LARGE_BYTES, 30_000));
    private final TestNode receiver = startNode(1, TransportOptions.DEFAULT);

    @Test
    void largeReplyIsReplacedAndSmallReplyArrives() {
        sendAfterLargeReply(createReply(LARGE_BYTES), createReply(100));

        await().until(() -> receiver.replies.size() == 3);
        assertThat(receiver.replies)
                .map(reply -> ((CallMessage.Reply) reply).outcome())
                .containsExactly(Outcome.OK, Outcome.OVERLOADED, Outcome.OK);
        assertThat(sender.lostPeers).isEmpty();
    }

    @Test
    void largeRequestsReturnToTheirSendersWithoutALoss() {
        byte[] input = new byte[LARGE_BYTES];
        var forward =
                new Routed(0, 1, 1, new CallMessage.Forward(1, "key", "run", "", TraceId.NONE, input, null, 0, false));
        sendAfterLargeReply(forward, new ContextMessage.Join(2, "ticket", "key", "run", false, input));

        await().until(() -> !sender.replies.isEmpty());
        assertThat(sender.undelivered).containsExactly(forward);
        assertThat(sender.replies)
                .map(reply -> ((ContextMessage.JoinReply) reply).outcome())
                .containsExactly(Outcome.UNAVAILABLE);
        assertThat(sender.lostPeers).isEmpty();
    }

    private void sendAfterLargeReply(Message... messages) {
        sender.loop.run(() -> {
            sender.transport.send(1, createReply(LARGE_BYTES));
            List.of(messages).forEach(message -> sender.transport.send(1, message));
        });
    }

    private static Routed createReply(int bodyBytes) {
        byte[] body = new byte[bodyBytes];
        return new Routed(
                0, 1, 1, new CallMessage.Reply(1, Outcome.OK, body, 0, false, true, 0, 0, false, false, false, 0));
    }
}
