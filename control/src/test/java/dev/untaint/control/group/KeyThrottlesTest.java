package dev.untaint.control.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.repair.WorkShare;
import dev.untaint.protocol.message.StreamMessage;
import org.junit.jupiter.api.Test;

class KeyThrottlesTest {
    @Test
    void sparesAKeyWhoseWritesMostlyStayUnchanged() {
        var throttles = new KeyThrottles();
        throttles.startRound(WorkShare.FULL, 0);
        throttles.addCalls(1, "total_fees", 1_000);
        throttles.addWrites(1, "total_fees", 45_000);
        throttles.addCalls(1, "order_number", 100);
        throttles.addWrites(1, "order_number", 110);
        throttles.startRound(WorkShare.FULL, 1_000);

        throttles.setLevel(1);

        assertThat(throttles.listThrottles(1, 1_000))
                .containsExactly(new StreamMessage.KeyThrottle("order_number", 50));
    }
}
