package dev.untaint.runtime.handler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HandlerSchedulerTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void threadsHaveTheContextClassLoaderOfTheSchedulersCreator(boolean onEventLoop) throws Exception {
        ClassLoader applicationLoader = new ClassLoader() {};
        var creation =
                new FutureTask<HandlerScheduler>(() -> onEventLoop ? new EventLoopScheduler() : new DefaultScheduler());
        Thread creator = Thread.ofPlatform().unstarted(creation);
        creator.setContextClassLoader(applicationLoader);
        creator.start();
        HandlerScheduler scheduler = creation.get();

        assertThat(readContextClassLoader(scheduler::createThread)).isSameAs(applicationLoader);
        assertThat(readContextClassLoader(scheduler::createEffectThread)).isSameAs(applicationLoader);
    }

    private static ClassLoader readContextClassLoader(ThreadFactory threads) throws Exception {
        var task = new FutureTask<>(() -> Thread.currentThread().getContextClassLoader());
        threads.newThread(task).start();
        return task.get();
    }
}
