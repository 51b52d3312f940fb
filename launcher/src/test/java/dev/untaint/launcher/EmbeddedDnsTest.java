package dev.untaint.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.Application;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Service;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.runtime.EmbeddedShard;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs an embedded shard in a JVM whose resolver reports if a connecting thread would wait for DNS without a bound. */
class EmbeddedDnsTest {
    private static final String LOG_HOST = "log.test";
    private static final String UNBOUNDED_LOOKUP = "lookup on the connecting thread";

    @Test
    @Timeout(120)
    @ExpectedFailure(message = "refresh of a known address")
    void embeddedShardRefreshesAnAddressOffTheConnectingThread(@TempDir Path directory)
            throws IOException, InterruptedException {
        ClusterSpec.Builder spec = ClusterSpec.builder("shop").service("s0", 1);
        int basePort = Ports.findFreeRange(spec.build());
        spec.basePort(basePort)
                .settings(Map.of("allow_insecure_network", true))
                .hosts(List.of("127.0.0.1"), List.of(LOG_HOST));
        Path clusterFile = ClusterDirectory.create(directory.resolve("cluster"), spec.build())
                .getClusterFilePath();
        Files.writeString(
                Files.createDirectories(directory.resolve("META-INF/services"))
                        .resolve(InetAddressResolverProvider.class.getName()),
                FakeDns.class.getName());
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Dsun.net.inetaddr.ttl=0",
                        "-cp",
                        System.getProperty("java.class.path") + File.pathSeparator + directory,
                        FakeDns.class.getName(),
                        clusterFile.toString())
                .redirectErrorStream(true)
                .start();
        try {
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);

            assertThat(process.waitFor()).as(output).isZero();
            assertThat(output).as("refresh of a known address").doesNotContain(UNBOUNDED_LOOKUP);
        } finally {
            process.destroyForcibly();
        }
    }

    private static final class Shop implements Application {
        @Override
        public String name() {
            return "shop";
        }

        @Override
        public List<Service> services(Map<String, String> settings) {
            return List.of(Service.named("s0")
                    .command(CommandRef.of("s0", "echo", Long.class, Long.class), (_, input) -> input)
                    .build());
        }
    }

    /** Resolves every name to the loopback address. */
    public static final class FakeDns extends InetAddressResolverProvider implements InetAddressResolver {
        private static final ScopedValue<Boolean> IS_CONNECTING = ScopedValue.newInstance();
        private static final CountDownLatch LOG_HOST_LOOKUPS = new CountDownLatch(2);

        public static void main(String[] arguments) throws IOException, InterruptedException {
            Path clusterFile = Path.of(arguments[0]);
            var _ = EmbeddedShard.start(clusterFile, "s0-0", new Shop());
            LOG_HOST_LOOKUPS.await();
            ScopedValue.where(IS_CONNECTING, true).call(() -> InetAddress.getAllByName(LOG_HOST));
            Runtime.getRuntime().halt(0);
        }

        @Override
        public InetAddressResolver get(Configuration configuration) {
            return this;
        }

        @Override
        public String name() {
            return "fake";
        }

        @Override
        public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) {
            if (IS_CONNECTING.isBound()) {
                System.out.println(UNBOUNDED_LOOKUP);
            }
            if (host.equals(LOG_HOST)) {
                LOG_HOST_LOOKUPS.countDown();
            }
            return Stream.of(InetAddress.getLoopbackAddress());
        }

        @Override
        public String lookupByAddress(byte[] address) throws UnknownHostException {
            throw new UnknownHostException("no reverse lookup");
        }
    }
}
