package dev.untaint.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NodeEventLoopTest {
    @Test
    @ExpectedFailure(message = "a task after the error")
    void outlastsAnOutOfMemoryErrorOutsideItsTasks() {
        var isThrown = new CompletableFuture<Boolean>();
        try (var loop = new NodeEventLoop("test")) {
            loop.run(() -> loop.setPolledInput(new PolledInput() {
                @Override
                public int poll() {
                    if (isThrown.complete(true)) {
                        throw new OutOfMemoryError("injected failure");
                    }
                    return 0;
                }

                @Override
                public boolean prepareToBlock() {
                    return true;
                }
            }));
            isThrown.join();

            // A loop that ends still runs its queued tasks, but no scheduled one.
            var hasRun = new CompletableFuture<Boolean>();
            loop.execute(() -> {
                var _ = loop.schedule(500, () -> hasRun.complete(true));
            });

            assertThat(hasRun).as("a task after the error").succeedsWithin(Duration.ofSeconds(2));
        }
    }
}
