package dev.untaint.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class StallReporterTest extends TransportTestBase {
    private static final int SILENCE_TIMEOUT_MILLIS = 2_000;

    @Test
    void peerKeepsTheConnectionOfAProcessWhoseLoopIsStalled() {
        var options = new TransportOptions(ConnectionLimits.DEFAULT, 1 << 20, 1 << 20, SILENCE_TIMEOUT_MILLIS);
        // It starts to report at half its own timeout, which leaves a busy machine enough time.
        TestNode stalled = startNode(0, new TransportOptions(ConnectionLimits.DEFAULT, 1 << 20, 1 << 20, 1_000));
        TestNode peer = startNode(1, options);
        peer.send(0, 1, 0);
        await().until(() -> stalled.receivedIds.contains(1L));
        Semaphore stallEnd = new Semaphore(0);
        CompletableFuture<Boolean> stallStart = new CompletableFuture<>();
        var _ = stalled.loop.schedule(300, () -> {
            stallStart.complete(true);
            stallEnd.acquireUninterruptibly();
        });
        try {
            stallStart.join();
            peer.send(0, 2, 0);
            await().pollDelay(Duration.ofMillis(SILENCE_TIMEOUT_MILLIS + 1_000))
                    .until(() -> peer.stalledPeers.contains(0));
            assertThat(peer.lostPeers).isEmpty();
        } finally {
            stallEnd.release();
        }
        await().until(() -> stalled.receivedIds.contains(2L));
    }
}
