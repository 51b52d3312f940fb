package dev.untaint.runtime.handler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.EffectType;
import dev.untaint.api.Service;
import dev.untaint.transport.NodeEventLoop;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class EffectRunnerTest {
    @Test
    void computingEffectsDelayNeitherEachOtherNorVirtualThreads() throws InterruptedException {
        int effectCount = Runtime.getRuntime().availableProcessors() + 1;
        CountDownLatch started = new CountDownLatch(effectCount);
        AtomicBoolean computing = new AtomicBoolean(true);
        Service service = Service.named("shop")
                .effect(new EffectType<>("render", Long.class), (_, _) -> {
                    started.countDown();
                    while (computing.get()) {
                        Thread.onSpinWait();
                    }
                })
                .build();
        try (NodeEventLoop loop = new NodeEventLoop("test")) {
            EffectRunner runner = new EffectRunner(service, loop);
            for (int index = 0; index < effectCount; index++) {
                loop.run(() -> runner.execute(1, "render", "1".getBytes(StandardCharsets.UTF_8), _ -> {}));
            }
            assertThat(started.await(30, TimeUnit.SECONDS)).isTrue();
            assertThat(Thread.startVirtualThread(() -> {}).join(Duration.ofSeconds(30)))
                    .isTrue();
        } finally {
            computing.set(false);
        }
    }
}
