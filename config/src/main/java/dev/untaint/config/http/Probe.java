package dev.untaint.config.http;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/** A check that a node is neither paused nor cut off. */
interface Probe {
    Duration INTERVAL = Duration.ofSeconds(1);

    /** Throws {@link IOException} unless the node answers. */
    void run() throws IOException, InterruptedException;

    /** Starts a thread that repeats the probe until it fails, or the thread is interrupted. */
    default Thread startThread(Consumer<IOException> onFailure) {
        return Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Thread.sleep(INTERVAL);
                    run();
                }
            } catch (InterruptedException _) {
                // The caller no longer waits for the node.
            } catch (IOException failure) {
                onFailure.accept(failure);
            }
        });
    }
}
