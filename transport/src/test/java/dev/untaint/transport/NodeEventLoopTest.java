package dev.untaint.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NodeEventLoopTest {
    @Test
    void outlastsAnOutOfMemoryErrorOutsideItsTasks() throws IOException {
        try (var loop = new NodeEventLoop("test");
                var client = new Socket()) {
            var isAccepted = new CompletableFuture<Boolean>();
            client.connect(loop.listen(
                            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), _ -> isAccepted.complete(true))
                    .localAddress());
            isAccepted.join();

            injectError(loop, new OutOfMemoryError("injected failure"));

            assertThat(client.getInputStream().read()).isEqualTo(-1);

            // A loop that ends still runs its queued tasks, but no scheduled one.
            var hasRun = new CompletableFuture<Boolean>();
            loop.execute(() -> {
                var _ = loop.schedule(500, () -> hasRun.complete(true));
            });

            assertThat(hasRun).as("a task after the error").succeedsWithin(Duration.ofSeconds(2));
        }
    }

    @Test
    void reportsItsEndUnlessItWasClosed() throws InterruptedException {
        var uncaught = new LinkedBlockingQueue<Throwable>();
        for (boolean fails : List.of(false, true)) {
            Thread thread;
            try (var loop = new NodeEventLoop("test")) {
                thread = loop.call(Thread::currentThread);
                thread.setUncaughtExceptionHandler((_, error) -> uncaught.add(error));
                if (fails) {
                    injectError(loop, new LinkageError("injected failure"));
                    thread.join();
                }
            }
            thread.join();
            assertThat(uncaught).hasSize(fails ? 1 : 0).allMatch(InternalError.class::isInstance);
        }
    }

    private static void injectError(NodeEventLoop loop, Error error) {
        var isThrown = new CompletableFuture<Boolean>();
        loop.run(() -> loop.setPolledInput(new PolledInput() {
            @Override
            public int poll() {
                if (isThrown.complete(true)) {
                    throw error;
                }
                return 0;
            }

            @Override
            public boolean prepareToBlock() {
                return true;
            }
        }));
        isThrown.join();
    }
}
