package dev.untaint.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;

/** Applies a {@link TurnPacer} to Netty's polling. Only {@link #wakeup} is called off the event loop. */
final class PacedIoHandler implements IoHandler {
    private final IoHandler delegate;
    private final TurnPacer pacer;

    PacedIoHandler(IoHandler delegate, TurnPacer pacer) {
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
        int eventCount = delegate.run(context);
        pacer.recordTurn(System.nanoTime(), eventCount);
        return eventCount;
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
        return delegate.register(handle);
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
