package dev.untaint.launcher;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/**
 * Bounds the wait for a host of the cluster whose address is known. The JVM refreshes a cached address on the thread
 * that connects, so a resolver that hangs would outlast that connection's timeout. A late result serves the next
 * refresh. All other names go straight to the delegate. Thread-safe.
 */
final class ClusterResolver implements InetAddressResolver {
    /** Below the connect timeouts between nodes. */
    private static final long REFRESH_TIMEOUT_MILLIS = 250;

    private static final int MAX_THREAD_COUNT = 16;

    private final InetAddressResolver delegate;
    private final Map<String, List<InetAddress>> addressesByHost;
    private final Map<String, Future<List<InetAddress>>> refreshesByHost = new ConcurrentHashMap<>();

    /** Its queue has at most one task per host. A lookup blocks in native code, so it needs a platform thread. */
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            MAX_THREAD_COUNT,
            MAX_THREAD_COUNT,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("host-name-lookup").factory());

    /**
     * The caller adds and removes the cluster's hosts in the concurrent map {@code addressesByHost}. A host with an
     * empty list gets its addresses from its first successful lookup.
     */
    ClusterResolver(InetAddressResolver delegate, Map<String, List<InetAddress>> addressesByHost) {
        this.delegate = delegate;
        this.addressesByHost = addressesByHost;
        executor.allowCoreThreadTimeOut(true);
    }

    /** A JVM passes the same {@code policy} in each call. */
    @Override
    public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
        List<InetAddress> knownAddresses = addressesByHost.get(host);
        if (knownAddresses == null) {
            return delegate.lookupByName(host, policy);
        }
        if (knownAddresses.isEmpty()) {
            return resolveHost(host, policy).stream();
        }
        Future<List<InetAddress>> refresh = refreshesByHost.compute(
                host,
                (_, previous) -> previous == null || previous.isDone()
                        ? executor.submit(() -> resolveHost(host, policy))
                        : previous);
        try {
            return refresh.get(REFRESH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).stream();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return knownAddresses.stream();
        } catch (ExecutionException | TimeoutException _) {
            return knownAddresses.stream();
        }
    }

    @Override
    public String lookupByAddress(byte[] address) throws UnknownHostException {
        return delegate.lookupByAddress(address);
    }

    private List<InetAddress> resolveHost(String host, LookupPolicy policy) throws UnknownHostException {
        List<InetAddress> addresses = delegate.lookupByName(host, policy).toList();
        if (!addresses.isEmpty()) {
            addressesByHost.replace(host, addresses);
        }
        return addresses;
    }
}
