package dev.untaint.testkit.security;

import static dev.untaint.testkit.security.Scripts.assertConnectionClosed;
import static dev.untaint.testkit.security.Scripts.getValue;
import static dev.untaint.testkit.security.Scripts.setValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.client.ServiceClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.LocalCluster;
import dev.untaint.launcher.Ports;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.testkit.fuzz.Fuzzer;
import dev.untaint.testkit.fuzz.RandomValues;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Processes with TLS and 128 MiB of heap, which exit on an {@link OutOfMemoryError}, refuse oversized and random input
 * and keep serving. The tests take the place of s1-0.
 */
@Timeout(300)
class SmallHeapTest {
    private static final List<String> JVM_OPTIONS = List.of("-Xmx128m");

    private static LocalCluster cluster;
    private static ClusterFile file;
    private static ServiceClient services;
    private static AdminClient admin;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws InterruptedException {
        ClusterSpec.Builder spec =
                Scripts.createSpec(1).serviceJvmOptions(JVM_OPTIONS).logJvmOptions(JVM_OPTIONS);
        cluster = LocalCluster.create(
                directory, spec.basePort(Ports.findFreeRange(spec.build())).build());
        file = cluster.getClusterFile();
        services = new ServiceClient(file);
        admin = new AdminClient(file);
        cluster.up(node -> node instanceof LogNodeConfig || node.name().equals("s0-0"));
        setValue(services, "owner", "guarded", "original");
    }

    @AfterEach
    void checkThatTheClusterServes() throws InterruptedException {
        assertThat(cluster.findProcesses()).hasSize(4);
        assertThat(getValue(services, "guarded")).isEqualTo("original");
        setValue(services, "owner", "other", "written");
    }

    @AfterAll
    static void stopCluster() throws InterruptedException {
        services.close();
        admin.close();
        cluster.down();
    }

    @ParameterizedTest
    @ValueSource(strings = {"s0-0", "log-0-0"})
    void closesTheConnectionOfAnOversizedMessage(String receiverName) throws IOException {
        for (int payloadBytes : List.of((64 << 20) + 1, Integer.MAX_VALUE, -1)) {
            try (TestPeer peer = TestPeer.connectAs(file, "s1-0", receiverName)) {
                peer.sendHeader(payloadBytes);
                assertConnectionClosed(peer::receiveMessage);
            }
        }
        try (TestPeer peer = TestPeer.connectAs(file, "s1-0", receiverName)) {
            // 20 MiB on the wire, and 160 MiB if it were decoded.
            peer.sendMessage(new StreamMessage.HoldCheck(1, 1, new long[20 << 20], new long[0]));
            assertConnectionClosed(peer::awaitPong);
        }
    }

    @Test
    void refusesAnOversizedRequestBeforeItHasArrived() throws IOException {
        String path = "POST /v1/s0/guarded/command HTTP/1.1\r\nHost: a\r\n";

        assertThat(readStatusLine(path + "Content-Length: 1000000000000\r\n\r\n", 0))
                .contains("400");
        assertThat(readStatusLine(path + "Untaint-Principal: " + "p".repeat(20_000), 0))
                .contains("400");
        assertThat(readStatusLine("POST /v1/s0/" + "k".repeat(10_000), 0)).contains("400");
    }

    @Test
    void discardsBodiesThatExceedTheHeap() throws Exception {
        String head =
                "POST /v1/s0/guarded/command HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n7000000\r\n";
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<String>> statusLines = IntStream.range(0, 24)
                    .mapToObj(_ -> threads.submit(() -> readStatusLine(head, 9)))
                    .toList();
            for (Future<String> statusLine : statusLines) {
                assertThat(statusLine.get()).containsAnyOf("400", "429");
            }
        }
    }

    @Test
    void repairsAfterRandomMessagesAndRecordsOfAService() throws Exception {
        RandomGenerator random = new SplittableRandom(Fuzzer.SEED);
        String leaderName = Scripts.getLeaderName(admin, file, "s1-0");
        setValue(services, "attacker", "repaired", "forged");
        try (TestPeer leader = TestPeer.connectAs(file, "s1-0", leaderName)) {
            StreamMessage.StreamOpened opened = leader.openStream(file);
            for (int sequence = 1; sequence <= Fuzzer.ITERATION_COUNT / 100; sequence++) {
                byte[] records = RandomValues.encodeRecords(RandomValues.createStreamRecord(random));
                leader.sendMessage(new StreamMessage.Append(
                        opened.writerEpoch(), sequence, opened.endPosition() + sequence, 1, records, 0, null, false));
                assertThat(leader.receiveMessage(StreamMessage.AppendAck.class).sequence())
                        .isEqualTo(sequence);
            }
        }
        for (String receiverName : List.of(leaderName, "s0-0")) {
            try (TestPeer peer = TestPeer.connectAs(file, "s1-0", receiverName)) {
                for (int index = 1; index <= Fuzzer.ITERATION_COUNT / 4; index++) {
                    peer.sendMessage(RandomValues.createValue(Message.class, random));
                    if (index % 100 == 0) {
                        peer.awaitPong();
                    }
                }
            }
        }
        assertThat(admin.listRepairs()).isEmpty();

        String repairId = admin.createRepair(Selector.ofPrincipal("attacker"), true);

        assertThat(admin.awaitRepair(repairId, RepairStatus::isDone).isDone()).isTrue();
        assertThat(getValue(services, "repaired")).isEmpty();
    }

    /** Sends an incomplete request as the gateway. */
    private static String readStatusLine(String head, int bodyMebibytes) throws IOException {
        InetSocketAddress address = file.getNode("s0-0").getHttpAddress();
        SSLContext tls = ClusterTls.find(file).orElseThrow().createIngressClientContext();
        try (Socket socket = TestPeer.openSocket(tls, address.getHostString(), address.getPort())) {
            socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
            for (int index = 0; index < bodyMebibytes; index++) {
                socket.getOutputStream().write(new byte[1 << 20]);
            }
            return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII))
                    .readLine();
        }
    }
}
