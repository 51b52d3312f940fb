package dev.untaint.runtime.handler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.EffectType;
import dev.untaint.api.Service;
import dev.untaint.transport.NodeEventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EffectRunnerTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void interruptsAnAttemptThatIsBlockedInASocket(boolean opened) throws IOException {
        try (var receiver = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var socket = new Socket(receiver.getInetAddress(), receiver.getLocalPort());
                var loop = new NodeEventLoop("test")) {
            Service service = Service.named("shop")
                    .effect(
                            new EffectType<>("pay", Long.class),
                            (_, _) -> socket.getInputStream().readAllBytes())
                    .build();
            var runner =
                    new EffectRunner(service, loop, opened ? new EventLoopScheduler() : new DefaultScheduler(), 200);
            var outcome = new CompletableFuture<Boolean>();

            loop.run(() -> runner.execute(1, "pay", "1".getBytes(StandardCharsets.UTF_8), () -> "", outcome::complete));

            assertThat(outcome).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(false);
        }
    }

    @Test
    void computingEffectsDelayNeitherEachOtherNorVirtualThreads() throws InterruptedException {
        assertComputingEffectsStart(new EventLoopScheduler());
    }

    @Test
    void computingEffectsDoNotDelayEachOtherWithoutAddOpens() throws InterruptedException {
        assertComputingEffectsStart(new DefaultScheduler());
    }

    @Test
    void threadsThatAnEffectStartsShareItsCarriers() {
        var runningCount = new AtomicInteger();
        var maxRunningCount = new AtomicInteger();
        Runnable computation = () -> {
            maxRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
            long endNanos = System.nanoTime() + 20_000_000;
            while (System.nanoTime() < endNanos) {
                Thread.onSpinWait();
            }
            runningCount.decrementAndGet();
        };
        Service service = Service.named("shop")
                .effect(new EffectType<>("render", Long.class), (_, _) -> {
                    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
                        Collections.nCopies(100, computation).forEach(executor::execute);
                    }
                })
                .build();
        try (var loop = new NodeEventLoop("test")) {
            var runner = new EffectRunner(service, loop, new EventLoopScheduler(), 60_000);
            var outcome = new CompletableFuture<Boolean>();

            loop.run(() ->
                    runner.execute(1, "render", "1".getBytes(StandardCharsets.UTF_8), () -> "", outcome::complete));

            assertThat(outcome).succeedsWithin(Duration.ofSeconds(60)).isEqualTo(true);
            assertThat(maxRunningCount).hasValueLessThanOrEqualTo(4);
        }
    }

    private static void assertComputingEffectsStart(HandlerScheduler scheduler) throws InterruptedException {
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
            EffectRunner runner = new EffectRunner(service, loop, scheduler, EffectRunner.ATTEMPT_TIMEOUT_MILLIS);
            for (int index = 0; index < effectCount; index++) {
                loop.run(() -> runner.execute(1, "render", "1".getBytes(StandardCharsets.UTF_8), () -> "", _ -> {}));
            }
            assertThat(started.await(30, TimeUnit.SECONDS))
                    .as("all effects have started")
                    .isTrue();
            assertThat(Thread.startVirtualThread(() -> {}).join(Duration.ofSeconds(30)))
                    .isTrue();
        } finally {
            computing.set(false);
        }
    }
}
