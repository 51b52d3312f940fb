package dev.untaint.backup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.untaint.launcher.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Both stores keep one contract. The S3 server is SeaweedFS, whose program {@code UNTAINT_WEED} names. */
@Timeout(180)
class BackupStoreTest {
    private static final String ACCESS_KEY = "test-access-key";
    private static final String SECRET_KEY = "test-secret-key";

    /** More than one page of a listing. */
    private static final int LISTED_FILE_COUNT = 1_010;

    @TempDir
    Path directory;

    @Test
    void directoryKeepsTheContract() throws Exception {
        try (BackupStore store =
                BackupStore.open(directory.resolve("new/backup").toUri().toString())) {
            verifyContract(store);
        }
        assertThat(Files.getPosixFilePermissions(directory.resolve("new/backup")))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "https://127.0.0.1/backup",
                "s3://",
                "s3:bucket/shop",
                "s3:/bucket/shop",
                "file://host/backup"
            })
    void refusesOtherUrls(String url) {
        assertThatThrownBy(() -> BackupStore.open(url)).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    @EnabledIfEnvironmentVariable(named = "UNTAINT_WEED", matches = ".+")
    void s3KeepsTheContractAndNamesTheFileOfAnError() throws Exception {
        System.setProperty(SdkSystemSetting.AWS_EC2_METADATA_DISABLED.property(), "true");
        int port = Ports.findFreeRange(8);
        Process server = startServer(port);
        try (S3Client admin = createBuilder(port, SECRET_KEY).build();
                BackupStore store = new S3Store(
                        "s3://bucket/a prefix/", createBuilder(port, SECRET_KEY), Duration.ofMinutes(2), 3);
                BackupStore unauthorized = new S3Store("s3://bucket", createBuilder(port, "wrong-secret"));
                BackupStore withoutBucket = new S3Store("s3://absent", createBuilder(port, SECRET_KEY))) {
            await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptions()
                    .until(() -> admin.createBucket(request -> request.bucket("bucket")) != null);

            verifyContract(store);

            store.createFile("data/ab/small", new byte[] {9});
            assertThat(store.findContent("data/ab/small"))
                    .as("an existing file")
                    .containsExactly(1, 2);
            assertThatThrownBy(() -> unauthorized.createFile("data/x", new byte[1]))
                    .hasMessageContaining("cannot write s3://bucket/data/x");
            assertThatThrownBy(() -> withoutBucket.listChildren("cuts"))
                    .hasMessageContaining("cannot list s3://absent/cuts");
            server.destroyForcibly().waitFor();
            assertThatThrownBy(() -> store.findSize("data/ab/small"))
                    .hasMessageContaining("cannot read s3://bucket/a prefix/data/ab/small");
        } finally {
            server.destroyForcibly().waitFor();
        }
    }

    @Test
    void s3RepeatsAnUploadAfterAConflictAnOutageAndAStall() throws Exception {
        System.setProperty(SdkSystemSetting.AWS_EC2_METADATA_DISABLED.property(), "true");
        int stall = 0;
        Queue<Integer> statuses = new ConcurrentLinkedQueue<>(List.of(409, 503, 500, stall, 200));
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            int status = Objects.requireNonNullElse(statuses.poll(), 200);
            if (status != stall) {
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(status, -1);
                exchange.close();
            }
        });
        server.start();
        try (BackupStore store = new S3Store(
                "s3://bucket", createBuilder(server.getAddress().getPort(), SECRET_KEY), Duration.ofSeconds(2), 13)) {
            store.createFile("data/ab/large", new byte[16 << 20]);
        } finally {
            server.stop(0);
        }
        assertThat(statuses).isEmpty();
    }

    /** The SDK's credential sources for roles, web identities and single sign-on load these by name. */
    @ParameterizedTest
    @ValueSource(strings = {"sts.StsClient", "sso.SsoClient", "ssooidc.SsoOidcClient"})
    void hasTheClientsOfTheDefaultCredentialSources(String name) {
        assertThatCode(() -> Class.forName("software.amazon.awssdk.services." + name))
                .doesNotThrowAnyException();
    }

    private static void verifyContract(BackupStore store) throws IOException {
        assertThat(store.listChildren("data")).isEmpty();
        assertThat(store.findSize("data/ab/small")).isEmpty();
        assertThat(store.findContent("data/ab/small")).isNull();

        byte[] large = new byte[16 << 20];
        new Random(1).nextBytes(large);
        store.createFile("data/cd/large", large);
        store.createFile("data/ab/small", new byte[] {1, 2});
        store.createFile("data/ab/small", new byte[] {1, 2});
        List<String> names = IntStream.range(0, LISTED_FILE_COUNT)
                .mapToObj(index -> String.valueOf(10_000 + index))
                .toList();
        for (String name : names.reversed()) {
            store.createFile("database/" + name, new byte[] {0});
        }

        assertThat(store.findSize("data/ab/small")).hasValue(2);
        assertThat(Arrays.equals(store.findContent("data/cd/large"), large)).isTrue();
        assertThat(store.listChildren("data")).containsExactly("ab", "cd");
        assertThat(store.listChildren("data/ab")).containsExactly("small");
        assertThat(store.listChildren("database")).isEqualTo(names);
    }

    private static S3ClientBuilder createBuilder(int port, String secretKey) {
        return S3Client.builder()
                .endpointOverride(URI.create("http://127.0.0.1:" + port))
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .credentialsProvider(
                        StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, secretKey)));
    }

    /** The S3 API has {@code port}, and the server's other parts have the next seven. */
    private Process startServer(int port) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                System.getenv("UNTAINT_WEED"),
                "server",
                "-s3",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock"));
        int nextPort = port;
        for (String part : List.of("s3", "master", "volume", "filer")) {
            command.add("-" + part + ".port=" + nextPort++);
            command.add("-" + part + ".port.grpc=" + nextPort++);
        }
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("server.log").toFile());
        builder.environment().putAll(Map.of("AWS_ACCESS_KEY_ID", ACCESS_KEY, "AWS_SECRET_ACCESS_KEY", SECRET_KEY));
        return builder.start();
    }
}
