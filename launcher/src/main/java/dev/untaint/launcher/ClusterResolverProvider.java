package dev.untaint.launcher;

import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.ServiceLoader;
import java.util.Set;

/** Installs the {@link ClusterResolver} in the JVM, which finds this class as a service at its first lookup. */
public final class ClusterResolverProvider extends InetAddressResolverProvider {
    private static volatile Set<String> clusterHosts = Set.of();

    static void setHosts(Set<String> hosts) {
        clusterHosts = Set.copyOf(hosts);
    }

    /** The JVM uses only the first provider, so this one delegates to the application's, if there is one. */
    @Override
    public InetAddressResolver get(Configuration configuration) {
        InetAddressResolver delegate = ServiceLoader.load(InetAddressResolverProvider.class).stream()
                .filter(provider -> provider.type() != ClusterResolverProvider.class)
                .findFirst()
                .map(provider -> provider.get().get(configuration))
                .orElseGet(configuration::builtinResolver);
        return new ClusterResolver(delegate, host -> clusterHosts.contains(host));
    }

    @Override
    public String name() {
        return "untaint";
    }
}
