package dev.untaint.transport;

import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Keeps a socket in epoll while it awaits no event, as after its peer's half-close. Netty 4.2.21 removes it then, and
 * fails with ENOENT when a write later has to wait. The edge trigger keeps a hang-up from being reported repeatedly.
 */
record PersistentRegistration(IoRegistration delegate) implements IoRegistration {
    @Override
    public long submit(IoOps ops) {
        return delegate.submit(EpollIoOps.NONE.equals(ops) ? EpollIoOps.EPOLLET : ops);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals")
    public <T> T attachment() {
        return delegate.attachment();
    }

    @Override
    public boolean isValid() {
        return delegate.isValid();
    }

    @Override
    public boolean cancel() {
        return delegate.cancel();
    }
}
