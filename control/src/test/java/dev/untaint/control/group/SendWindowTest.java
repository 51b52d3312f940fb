package dev.untaint.control.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SendWindowTest {
    private final SendWindow window = new SendWindow(4);
    private final List<Long> sentIndexes = new ArrayList<>();
    private long nowMillis;

    @Test
    void slowReceiverGetsHardlyAnyItemTwice() {
        for (int count = 1; count <= 100; count++) {
            sendFor(1_000, 100);
            window.acknowledge(count, nowMillis);
        }

        assertThat(sentIndexes).hasSizeBetween(100, 110);
    }

    @Test
    void silentReceiverGetsTheWindowAtLeastAtTheLongestTimeout() {
        sendFor(60_000, 1);
        sentIndexes.clear();

        sendFor(10 * SendWindow.MAX_TIMEOUT_MILLIS, 1);

        assertThat(sentIndexes).hasSize(10);
    }

    @Test
    void timeoutShrinksOnceTheReceiverIsQuickAgain() {
        sendFor(60_000, 1);
        for (int count = 1; count <= 10; count++) {
            sendFor(10, count);
            window.acknowledge(count, nowMillis);
        }
        sentIndexes.clear();

        sendFor(SendWindow.MIN_TIMEOUT_MILLIS + 10, 11);

        assertThat(sentIndexes).containsExactly(10L, 10L);
    }

    @Test
    void newReceiverStartsWithTheShortestTimeout() {
        sendFor(60_000, 1);
        sentIndexes.clear();

        window.rewind();
        sendFor(SendWindow.MIN_TIMEOUT_MILLIS + 10, 1);

        assertThat(sentIndexes).containsExactly(0L, 0L);
    }

    private void sendFor(long durationMillis, long itemCount) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 10) {
            window.sendItems(itemCount, nowMillis, sentIndexes::add);
        }
    }
}
