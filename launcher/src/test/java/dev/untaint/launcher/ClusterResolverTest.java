package dev.untaint.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ClusterResolverTest {
    private final FakeResolver dns = new FakeResolver();
    private final ClusterResolver resolver = new ClusterResolver(
            dns,
            new ConcurrentHashMap<>(Map.of("node", List.of(InetAddress.ofLiteral("127.0.0.2")), "added", List.of())));

    @Test
    void hostOfTheClusterKeepsItsAddressWhileALookupHangs() throws UnknownHostException {
        var lateResponse = new CompletableFuture<String>();
        dns.response = lateResponse;

        assertThat(resolveHost("node")).isEqualTo("127.0.0.2");
        assertThat(resolveHost("node")).isEqualTo("127.0.0.2");
        assertThat(dns.lookupCount).hasValueLessThanOrEqualTo(1);

        lateResponse.complete("127.0.0.3");
        while (!resolveHost("node").equals("127.0.0.3")) {
            Thread.onSpinWait();
        }
    }

    @Test
    void addedHostKeepsTheAddressOfItsFirstSuccessfulLookup() throws UnknownHostException {
        dns.response = CompletableFuture.completedFuture("");
        assertThatThrownBy(() -> resolveHost("added")).isInstanceOf(UnknownHostException.class);
        dns.response = CompletableFuture.completedFuture("127.0.0.4");
        assertThat(resolveHost("added")).isEqualTo("127.0.0.4");

        dns.response = new CompletableFuture<>();

        assertThat(resolveHost("added")).isEqualTo("127.0.0.4");
    }

    @Test
    void otherNameGetsNoOldAddress() throws UnknownHostException {
        assertThat(resolveHost("other")).isEqualTo("127.0.0.2");

        dns.response = CompletableFuture.completedFuture("");

        assertThatThrownBy(() -> resolveHost("other")).isInstanceOf(UnknownHostException.class);
    }

    @Test
    void jvmFindsTheProvider() {
        assertThat(ServiceLoader.load(InetAddressResolverProvider.class).findFirst())
                .containsInstanceOf(ClusterResolverProvider.class);
    }

    private String resolveHost(String host) throws UnknownHostException {
        return resolver.lookupByName(host, InetAddressResolver.LookupPolicy.of(InetAddressResolver.LookupPolicy.IPV4))
                .toList()
                .getFirst()
                .getHostAddress();
    }

    private static final class FakeResolver implements InetAddressResolver {
        private final AtomicInteger lookupCount = new AtomicInteger();

        /** An empty string is an unknown host. */
        private volatile CompletableFuture<String> response = CompletableFuture.completedFuture("127.0.0.2");

        @Override
        public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
            lookupCount.incrementAndGet();
            String address = response.join();
            if (address.isEmpty()) {
                throw new UnknownHostException(host);
            }
            return Stream.of(InetAddress.ofLiteral(address));
        }

        @Override
        public String lookupByAddress(byte[] address) throws UnknownHostException {
            throw new UnknownHostException("no reverse lookup");
        }
    }
}
