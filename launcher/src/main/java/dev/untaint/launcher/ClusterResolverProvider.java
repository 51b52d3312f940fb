package dev.untaint.launcher;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Installs the {@link ClusterResolver} in the JVM, which finds this class as a service at its first lookup. */
public final class ClusterResolverProvider extends InetAddressResolverProvider {
    private static final Map<String, List<InetAddress>> ADDRESSES_BY_HOST = new ConcurrentHashMap<>();

    /** Resolves a host of the cluster, which the JVM may have cached before, and returns whether it has an address. */
    static boolean addHost(String host) {
        try {
            ADDRESSES_BY_HOST.replace(host, List.of(), List.of(InetAddress.getAllByName(host)));
            return true;
        } catch (UnknownHostException _) {
            return false;
        }
    }

    /** Makes no lookup, so it does not block. */
    static void setHosts(Set<String> hosts) {
        ADDRESSES_BY_HOST.keySet().retainAll(hosts);
        hosts.forEach(host -> ADDRESSES_BY_HOST.putIfAbsent(host, List.of()));
    }

    /** The JVM uses only the first provider, so this one delegates to the application's, if there is one. */
    @Override
    public InetAddressResolver get(Configuration configuration) {
        InetAddressResolver delegate = ServiceLoader.load(InetAddressResolverProvider.class).stream()
                .filter(provider -> provider.type() != ClusterResolverProvider.class)
                .findFirst()
                .map(provider -> provider.get().get(configuration))
                .orElseGet(configuration::builtinResolver);
        return new ClusterResolver(delegate, ADDRESSES_BY_HOST);
    }

    @Override
    public String name() {
        return "untaint";
    }
}
