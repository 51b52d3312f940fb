package dev.untaint.benchmarks.load;

import dev.untaint.benchmarks.workload.UserRequest;
import dev.untaint.examples.tamberlo.Gateway;
import dev.untaint.model.topology.Topology;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request of one event loop to the gateway process of its key, or to the next one that is available.
 * Queries and commands have separate connections, so that held commands never delay a query inside the generator.
 */
final class Router {
    private static final int MIN_POOL_SIZE = 8;

    private final EventLoop eventLoop;
    private final Topology topology;
    private final List<ConnectionPool> queryPools;
    private final List<ConnectionPool> commandPools;

    /** {@code gateways} holds the HTTP address of each gateway shard, by shard index. */
    Router(
            EventLoop eventLoop,
            Topology topology,
            List<InetSocketAddress> gateways,
            @Nullable SSLContext tls,
            int maxConnectionCount) {
        this.eventLoop = eventLoop;
        this.topology = topology;
        int poolSize = Math.max(MIN_POOL_SIZE, maxConnectionCount / (2 * gateways.size()));
        Function<InetSocketAddress, ConnectionPool> createPool =
                address -> new ConnectionPool(eventLoop, address, tls, poolSize, this::reroute);
        queryPools = gateways.stream().map(createPool).toList();
        commandPools = gateways.stream().map(createPool).toList();
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    void send(Exchange exchange) {
        ConnectionPool pool = findAvailablePool(exchange.request());
        (pool == null ? getPool(exchange.request(), 0) : pool).send(exchange);
    }

    private void reroute(Exchange exchange) {
        ConnectionPool pool = findAvailablePool(exchange.request());
        if (pool == null) {
            exchange.fail();
        } else {
            pool.send(exchange);
        }
    }

    private @Nullable ConnectionPool findAvailablePool(UserRequest request) {
        long nowNanos = System.nanoTime();
        for (int offset = 0; offset < queryPools.size(); offset++) {
            ConnectionPool pool = getPool(request, offset);
            if (pool.checkAvailable(nowNanos)) {
                return pool;
            }
        }
        return null;
    }

    private ConnectionPool getPool(UserRequest request, int offset) {
        int index = Objects.requireNonNull(topology.findOwner(Gateway.NAME, request.user()))
                .index();
        return (request.kind().isCommand() ? commandPools : queryPools).get((index + offset) % queryPools.size());
    }

    void failTimedOutRequests() {
        long nowNanos = System.nanoTime();
        Stream.concat(queryPools.stream(), commandPools.stream()).forEach(pool -> pool.failTimedOutRequests(nowNanos));
    }
}
