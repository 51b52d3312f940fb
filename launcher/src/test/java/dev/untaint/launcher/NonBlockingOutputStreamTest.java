package dev.untaint.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NonBlockingOutputStreamTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
    private final ByteArrayOutputStream received = new ByteArrayOutputStream() {
        @Override
        public synchronized void write(byte[] bytes, int offset, int length) {
            unblocked.join();
            super.write(bytes, offset, length);
        }
    };
    private final NonBlockingOutputStream stream =
            NonBlockingOutputStream.start(new PrintStream(received, false, UTF_8), 16);
    private final PrintStream output = new PrintStream(stream, true, UTF_8);

    @Test
    void dropsAndCountsWhatABlockedTargetCannotTake() throws InterruptedException {
        output.println("first");
        output.println("second");
        output.println("third");
        output.println("4");
        assertThat(stream.awaitDrained(Duration.ZERO)).isFalse();

        unblocked.complete(true);
        assertThat(stream.awaitDrained(TIMEOUT)).isTrue();
        output.println("fifth");
        assertThat(stream.awaitDrained(TIMEOUT)).isTrue();
        assertThat(received.toString(UTF_8).lines())
                .containsExactly(
                        "first",
                        "second",
                        "untaint: dropped 8 bytes of output, because the stream was blocked",
                        "fifth");
    }

    @Test
    void continuesAfterAWriteAboveTheCapacity() throws InterruptedException {
        unblocked.complete(true);
        output.print("x".repeat(17));
        assertThat(stream.awaitDrained(TIMEOUT)).isTrue();
        output.println("next");
        assertThat(stream.awaitDrained(TIMEOUT)).isTrue();
        assertThat(received.toString(UTF_8)).contains("dropped 17 bytes").endsWith("next\n");
    }
}
