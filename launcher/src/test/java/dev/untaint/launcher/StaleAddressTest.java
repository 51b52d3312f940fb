package dev.untaint.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a JVM with the options of every node, and a hosts file in place of DNS. */
class StaleAddressTest {
    private static final String HOSTS_PROPERTY = "jdk.net.hosts.file";

    @Test
    void nameKeepsItsAddressUntilItResolvesToAnother(@TempDir Path directory)
            throws IOException, InterruptedException, URISyntaxException {
        Path optionsFile = Path.of(
                requireNonNull(NodeCommand.class.getResource("jvm.options")).toURI());
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + optionsFile,
                        "-Dsun.net.inetaddr.ttl=1",
                        "-D" + HOSTS_PROPERTY + "=" + directory.resolve("hosts"),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Resolver.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8).lines())
                .containsSubsequence("node.test/127.0.0.2", "node.test/127.0.0.2", "node.test/127.0.0.3");
        assertThat(process.waitFor()).isZero();
    }

    /** Resolves one name after each change of the hosts file, once the cached address has expired. */
    static final class Resolver {
        private Resolver() {}

        public static void main(String[] arguments) throws IOException, InterruptedException {
            for (String hosts : new String[] {"127.0.0.2 node.test\n", "", "127.0.0.3 node.test\n"}) {
                Files.writeString(Path.of(System.getProperty(HOSTS_PROPERTY)), hosts);
                Thread.sleep(1_100);
                System.out.println(InetAddress.getAllByName("node.test")[0]);
            }
        }
    }
}
