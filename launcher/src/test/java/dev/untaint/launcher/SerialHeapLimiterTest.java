package dev.untaint.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class SerialHeapLimiterTest {
    /** Promotes 2 GB of garbage with 100 MB live, and prints the largest heap in MiB. */
    static final class Workload {
        private Workload() {}

        public static void main(String[] arguments) {
            Thread.ofPlatform().daemon().start(() -> {
                try {
                    SerialHeapLimiter.run();
                } catch (InterruptedException e) {
                    throw new IllegalStateException(e);
                }
            });
            List<byte[]> live = new ArrayList<>(Collections.nCopies(1_000, new byte[0]));
            long maxBytes = 0;
            for (int index = 0; index < 20_000; index++) {
                live.set(index % live.size(), new byte[100_000]);
                maxBytes = Math.max(
                        maxBytes,
                        Runtime.getRuntime().totalMemory()
                                - Runtime.getRuntime().freeMemory());
                LockSupport.parkNanos(400_000);
            }
            System.out.println(maxBytes >> 20);
        }
    }

    @Test
    void keepsTheHeapProportionalToLiveData() throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseSerialGC",
                        "-Xms32m",
                        "-Xmx4g",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Workload.class.getName())
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(Long.parseLong(output.strip())).isBetween(100L, 1_024L);
    }
}
