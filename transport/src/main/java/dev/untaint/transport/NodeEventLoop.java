package dev.untaint.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one thread that runs a node's state machines and its network I/O. If it ends before {@link #close}, its handler
 * of uncaught exceptions gets an {@link InternalError}. Every method is thread-safe.
 */
public final class NodeEventLoop implements Executor, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeEventLoop.class);
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
    private static final int SHUTDOWN_TIMEOUT_MILLIS = 5_000;

    /** By default Netty accepts one connection per turn, so new clients of a busy loop would wait for seconds. */
    private static final int MAX_ACCEPTS_PER_TURN = 64;

    private static final long RECOVERY_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final EventLoopGroup group;
    private final SingleThreadEventLoop loop;

    /** The open connections. Only the loop uses it. */
    private final Set<Channel> channels = new HashSet<>();

    private volatile @Nullable PolledInput polledInput;
    private volatile boolean closed;

    /**
     * Outlasts an {@link OutOfMemoryError} outside its tasks, which an embedding server may have caused. A message may
     * have been half read, so it closes all connections, whose peers then repeat what is missing.
     */
    private final class RecoveringLoop extends SingleThreadIoEventLoop {
        RecoveringLoop(IoEventLoopGroup parent, Executor executor, IoHandlerFactory factory) {
            super(parent, executor, factory);
        }

        @Override
        protected void run() {
            for (OutOfMemoryError failure = null; ; LockSupport.parkNanos(RECOVERY_PAUSE_NANOS)) {
                try {
                    if (failure != null) {
                        for (Channel channel : List.copyOf(channels)) {
                            var _ = channel.close();
                        }
                        LOG.error("Closed all connections of the event loop", failure);
                    }
                    super.run();
                    return;
                } catch (OutOfMemoryError error) {
                    failure = error;
                }
            }
        }
    }

    /** Creates a loop whose thread is named after {@code nodeName}. */
    public NodeEventLoop(String nodeName) {
        this(nodeName, 0);
    }

    /** Creates a loop whose turns start up to {@code maxTurnIntervalMicros} apart: see {@link TurnPacer}. */
    public NodeEventLoop(String nodeName, long maxTurnIntervalMicros) {
        TurnPacer pacer = new TurnPacer(
                TimeUnit.MICROSECONDS.toNanos(maxTurnIntervalMicros),
                CpuShortage.getInstance()::measure,
                System.nanoTime());
        ThreadFactory namedThreads = new DefaultThreadFactory(nodeName + "-loop");
        ThreadFactory threads = task -> namedThreads.newThread(() -> {
            task.run();
            // Netty only logs the error that ends a loop.
            if (!closed) {
                throw new InternalError("the event loop of " + nodeName + " has ended");
            }
        });
        group =
                new MultiThreadIoEventLoopGroup(
                        1,
                        threads,
                        executor -> new PacedIoHandler(
                                EpollIoHandler.newFactory().newHandler(executor), pacer, () -> polledInput)) {
                    @Override
                    protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... arguments) {
                        return new RecoveringLoop(this, executor, factory);
                    }
                };
        loop = (SingleThreadEventLoop) group.next();
    }

    /** Runs {@code task} on the loop, after the current task. Once the loop is closed, it is dropped as in a crash. */
    @Override
    public void execute(Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException e) {
            LOG.debug("Dropped a task of a closed event loop", e);
        }
    }

    /** Runs {@code task} once the current turn's I/O events and tasks are done, which is when to flush. */
    public void executeAtEndOfTurn(Runnable task) {
        loop.executeAfterEventLoopIteration(task);
    }

    /** Runs {@code task} on the loop and waits for its result. Not for the loop's own thread. */
    public <T> T call(Supplier<T> task) {
        return loop.submit(task::get).syncUninterruptibly().getNow();
    }

    /** Runs {@code task} on the loop and waits for it. Not for the loop's own thread. */
    public void run(Runnable task) {
        loop.submit(task).syncUninterruptibly();
    }

    /** Runs {@code task} on the loop after {@code delayMillis}. */
    public Future<?> schedule(long delayMillis, Runnable task) {
        return loop.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
    }

    /** Runs {@code task} on the loop repeatedly. Runs that a pause of the process missed are not made up for. */
    public Future<?> scheduleRepeatedly(long intervalMillis, Runnable task) {
        return loop.scheduleWithFixedDelay(task, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    }

    /**
     * Listens on {@code address}. Not for the loop's own thread.
     *
     * @throws UncheckedIOException if the address cannot be bound
     */
    public Channel listen(SocketAddress address, Consumer<Channel> initializer) {
        ChannelFuture bind = new ServerBootstrap()
                .group(loop)
                .channelFactory(() -> createServerChannel(address))
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(MAX_ACCEPTS_PER_TURN))
                .childHandler(toHandler(initializer))
                .bind(address)
                .awaitUninterruptibly();
        if (!bind.isSuccess()) {
            String name = address instanceof InetSocketAddress inet
                    ? inet.getHostString() + ":" + inet.getPort()
                    : address.toString().replace('\0', '@');
            String message = "cannot listen on " + name + ": " + bind.cause().getMessage();
            throw new UncheckedIOException(message, new IOException(bind.cause()));
        }
        return bind.channel();
    }

    void setPolledInput(PolledInput input) {
        polledInput = input;
    }

    ChannelFuture connect(SocketAddress address, Consumer<Channel> initializer) {
        return new Bootstrap()
                .group(loop)
                .channel(
                        address instanceof DomainSocketAddress
                                ? EpollDomainSocketChannel.class
                                : EpollSocketChannel.class)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(toHandler(initializer))
                .connect(address);
    }

    /** Closes every channel and waits for the thread to end. Not for the loop's own thread. */
    @Override
    public void close() {
        closed = true;
        group.shutdownGracefully(0, SHUTDOWN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .awaitUninterruptibly(2L * SHUTDOWN_TIMEOUT_MILLIS);
    }

    private static ServerChannel createServerChannel(SocketAddress address) {
        if (address instanceof DomainSocketAddress) {
            return new EpollServerDomainSocketChannel();
        }
        var channel = new EpollServerSocketChannel();
        channel.config().setReuseAddress(true);
        return channel;
    }

    private ChannelHandler toHandler(Consumer<Channel> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channels.add(channel);
                var _ = channel.closeFuture().addListener(_ -> channels.remove(channel));
                initializer.accept(channel);
            }
        };
    }
}
