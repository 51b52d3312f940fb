package dev.untaint.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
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
            startLimiter();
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

    /** Keeps 40 MB of small objects alive, as running calls are, and prints the eden space in MiB once it has grown. */
    static final class ShortLivedWorkload {
        private ShortLivedWorkload() {}

        public static void main(String[] arguments) {
            startLimiter();
            MemoryPoolMXBean eden = ManagementFactory.getMemoryPoolMXBeans().stream()
                    .filter(pool -> pool.getName().equals("Eden Space"))
                    .findFirst()
                    .orElseThrow();
            List<byte[]> live = new ArrayList<>(Collections.nCopies(400_000, new byte[0]));
            // It allocates 400 MB, which is below the limit for a full collection.
            for (int index = 0; index < 10 * live.size(); index++) {
                live.set(index % live.size(), new byte[80]);
                if (index % 2_000 == 0) {
                    LockSupport.parkNanos(500_000);
                }
            }
            System.out.println(eden.getUsage().getCommitted() >> 20);
        }
    }

    private static void startLimiter() {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                SerialHeapLimiter.run();
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
        });
    }

    @Test
    void keepsTheHeapProportionalToLiveData() throws IOException {
        assertThat(runWorkload(Workload.class)).isBetween(100L, 1_024L);
    }

    @Test
    void growsAYoungGenerationThatIsCollectedOften() throws IOException {
        assertThat(runWorkload(ShortLivedWorkload.class)).isGreaterThan(14L);
    }

    private static long runWorkload(Class<?> workload) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseSerialGC",
                        "-Xms32m",
                        "-Xmx4g",
                        "-cp",
                        System.getProperty("java.class.path"),
                        workload.getName())
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return Long.parseLong(output.strip());
    }
}
