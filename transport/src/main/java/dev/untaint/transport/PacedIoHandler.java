package dev.untaint.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds a {@link TurnPacer} and a {@link PolledInput} to Netty's polling. Only {@link #wakeup} is thread-safe. */
final class PacedIoHandler implements IoHandler {
    private static final IoHandlerContext NON_BLOCKING = new IoHandlerContext() {
        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return -1;
        }
    };

    private final IoHandler delegate;
    private final Supplier<@Nullable PolledInput> polledInput;
    private final TurnPacer pacer;

    PacedIoHandler(IoHandler delegate, TurnPacer pacer, Supplier<@Nullable PolledInput> polledInput) {
        this.polledInput = polledInput;
        this.delegate = delegate;
        this.pacer = pacer;
    }

    @Override
    public int run(IoHandlerContext context) {
        long nowNanos = System.nanoTime();
        long delayNanos = context.canBlock() ? pacer.getDelayNanos(nowNanos) : 0;
        if (delayNanos > 0) {
            LockSupport.parkNanos(delayNanos);
            pacer.recordSleep(System.nanoTime() - nowNanos - delayNanos);
        }
        PolledInput input = polledInput.get();
        int eventCount = input == null ? delegate.run(context) : pollAll(input, context);
        pacer.recordTurn(System.nanoTime(), eventCount);
        return eventCount;
    }

    private int pollAll(PolledInput input, IoHandlerContext context) {
        int readyCount = input.poll();
        if (readyCount > 0 || !context.canBlock()) {
            return readyCount + delegate.run(NON_BLOCKING);
        }
        int socketCount = delegate.run(input.prepareToBlock() ? context : NON_BLOCKING);
        // A wake-up and the input that it announces are one event.
        return Math.max(socketCount, input.poll());
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return new PersistentRegistration(delegate.register(handle));
    }

    @Override
    public void wakeup() {
        delegate.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }
}
