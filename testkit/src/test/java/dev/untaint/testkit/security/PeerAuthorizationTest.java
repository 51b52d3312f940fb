package dev.untaint.testkit.security;

import static dev.untaint.testkit.security.Scripts.assertConnectionClosed;
import static dev.untaint.testkit.security.Scripts.formatSet;
import static dev.untaint.testkit.security.Scripts.getValue;
import static dev.untaint.testkit.security.Scripts.setValue;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.untaint.client.CallResponse;
import dev.untaint.client.HttpClients;
import dev.untaint.client.ServiceClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.tls.Authority;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.config.tls.Credential;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.message.StreamMessage.Append;
import dev.untaint.testkit.TestCluster;
import dev.untaint.testkit.fuzz.RandomValues;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the holder of a service's certificate can and cannot do. The tests take the place of s1-0 and s2-0. */
@Timeout(120)
class PeerAuthorizationTest {
    private static final AtomicLong LAST_ID_MILLIS = new AtomicLong(System.currentTimeMillis());

    private static TestCluster cluster;
    private static ClusterFile file;
    private static ServiceClient services;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws InterruptedException {
        // The streams of s0-0 and s2-0 are in group 0, and that of s1-0 is in group 1.
        cluster = TestCluster.start(
                directory, new ScriptApplication(), Scripts.createSpec(1).logGroupCount(2));
        file = cluster.getClusterFile();
        services = cluster.getServiceClient();
        cluster.getNodes().stopNode("s1-0");
        cluster.getNodes().stopNode("s2-0");
        setValue(services, "owner", "private", "secret");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"s0-0", "s2-0", "log-0-1"})
    void refusesAHandshakeThatNamesAnotherNode(String claimedName) {
        SSLContext tls = TestPeer.createContext(file, "s1-0");

        assertConnectionClosed(() -> new TestPeer(file, tls, claimedName, "log-0-0"));
    }

    @Test
    void refusesAPeerWithoutACertificateOfThisCluster(@TempDir Path otherDirectory) {
        ClusterTls tls = ClusterTls.find(file).orElseThrow();
        ClusterFile other = ClusterDirectory.create(
                        otherDirectory, Scripts.createSpec(1).build())
                .readClusterFile();
        Credential foreign =
                Credential.read(ClusterTls.find(other).orElseThrow().getNodeFile("s1-0"));
        Credential gateway = Credential.read(tls.getGatewayFile("gateway"));

        for (Credential credential : Arrays.asList(null, foreign, gateway)) {
            assertConnectionClosed(
                    () -> new TestPeer(file, tls.createContext(credential, Authority.LOG), "s1-0", "log-0-0"));
        }
        assertConnectionClosed(() -> new TestPeer(file, null, "s1-0", "log-0-0"));
    }

    @Test
    void sendsNoMessageToAnotherNodeAtAPeersAddress() throws Exception {
        NodeConfig expected = file.getNode("s1-0");
        try (var listener = TestPeer.createContext(file, "s2-0")
                .getServerSocketFactory()
                .createServerSocket(expected.port(), 1, InetAddress.getByName(expected.host()))) {
            CompletableFuture<CallResponse> call = startCall("s1");
            try (Socket socket = listener.accept()) {
                DataInputStream input = new DataInputStream(socket.getInputStream());
                int length = input.readInt();
                ByteBuffer reply =
                        ByteBuffer.allocate(5 + length).putInt(length).put(input.readNBytes(1 + length));
                reply.putInt(9, expected.getNodeId())
                        .putInt(13, file.getNode("s0-0").getNodeId());
                socket.getOutputStream().write(reply.array());

                assertConnectionClosed(input::readInt);
            }
            assertThat(call.get().status()).isNotEqualTo(200);
        }
    }

    @Test
    void admitsOnlyTheGroupsReplicasToItsReplicatedLogs() throws IOException {
        LogNodeConfig node = file.getLogNode("log-0-0");
        for (int port : List.of(node.replicationPort(), node.metadataPort())) {
            assertThat(readRefusal(TestPeer.createContext(file, "log-0-1"), port))
                    .contains("this address serves");
            assertConnectionClosed(() -> readRefusal(TestPeer.createContext(file, "s2-0"), port));
            assertConnectionClosed(() -> readRefusal(TestPeer.createContext(file, "log-1-1"), port));
            assertConnectionClosed(() -> readRefusal(null, port));
        }
    }

    @Test
    void appendsAndReadsOnlyTheSendersStream() throws Exception {
        try (TestPeer peer = connectToLeader()) {
            StreamMessage.StreamOpened opened = peer.openStream(file);
            var put = new Op.Put("f", Value.ABSENT, new Value.Bytes("forged".getBytes(UTF_8)));
            var step = new StreamRecord.Step(
                    createRequest("s0-0"),
                    "",
                    "private",
                    "command",
                    System.currentTimeMillis(),
                    0,
                    List.of(put),
                    null,
                    0,
                    Outcome.OK);

            peer.sendMessage(createAppend(opened, RandomValues.encodeRecords(step), 1));
            peer.receiveMessage(StreamMessage.AppendAck.class);
            peer.sendMessage(new StreamMessage.Fetch(1, 0, null));
            byte[] page = Message.CODEC.encode(peer.receiveMessage(StreamMessage.Fetched.class));

            assertThat(new String(page, ISO_8859_1)).contains("forged").doesNotContain("secret");
        }
        assertThat(cluster.getAdminClient().getList("/v1/history"))
                .filteredOn(line -> line.path("principal").asString("").equals("peer")
                        && line.path("key").asString().equals("private"))
                .extracting(line -> line.path("service").asString())
                .containsExactly("s2");
        assertThat(getValue(services, "private")).isEqualTo("secret");
    }

    @Test
    void keepsServingOtherStreamsAfterAnOversizedAppend() throws Exception {
        try (TestPeer peer = connectToLeader()) {
            StreamMessage.StreamOpened opened = peer.openStream(file);
            byte[] records = RandomValues.encodeRecords(new StreamRecord.QueryBatch(new byte[41 << 20], 0));
            peer.sendMessage(createAppend(opened, records, 1));
            peer.sendMessage(createAppend(opened, new byte[0], 0));

            assertThat(peer.receiveMessage(StreamMessage.AppendAck.class).sequence())
                    .isEqualTo(1);
        }
        setValue(services, "owner", "after-oversized", "written");
        assertThat(getValue(services, "after-oversized")).isEqualTo("written");
    }

    @Test
    void dropsWhatOnlyALogNodeOrASiblingShardMaySend() throws Exception {
        byte[] script = formatSet("forged").getBytes(UTF_8);
        var forward = new CallMessage.Forward(1, "guarded", "command", "admin", TraceId.NONE, script, null, 0, false);
        var invoke = new CallMessage.Invoke(
                2, createRequest("s1-0"), 0, "0", "guarded", "command", false, true, script, 1, 0, false);
        int peerId = file.getNode("s1-0").getNodeId();
        try (TestPeer peer = TestPeer.connectAs(file, "s1-0", "s0-0")) {
            peer.sendMessage(forward);
            peer.sendMessage(new CallMessage.RedirectedForward(peerId, forward));
            peer.sendMessage(new CallMessage.RedirectedInvoke(peerId, invoke));
            peer.sendMessage(createDelivery("s2-0", "guarded", script));
            peer.sendMessage(new InspectionMessage.Inspect(3, false, List.of(), List.of()));
            peer.sendMessage(new StreamMessage.StreamClosed(1));
            peer.sendMessage(new StreamMessage.LayoutUpdate(List.of(new LayoutChange.MoveStream(0, 1)), true));
            CallMessage.Deliver permitted = createDelivery("s1-0", "permitted", script);
            peer.sendMessage(permitted);

            assertThat(peer.receiveMessage())
                    .isEqualTo(new CallMessage.ChildEnded(permitted.request().id(), Outcome.OK, false, ""));
        }
        assertThat(getValue(services, "guarded")).isEmpty();
        assertThat(getValue(services, "permitted")).isEqualTo("forged");
    }

    @Test
    void takesAReplyOnlyFromTheCalledService() throws Exception {
        try (TestPeer callee = TestPeer.connectAs(file, "s1-0", "s0-0");
                TestPeer other = TestPeer.connectAs(file, "s2-0", "s0-0")) {
            CompletableFuture<CallResponse> call = startCall("s1");
            long callId = callee.receiveMessage(CallMessage.Invoke.class).callId();
            other.sendMessage(new CallMessage.Confirm(new long[] {callId}, false));
            other.sendMessage(createReply(callId, "forged"));
            other.awaitPong();
            callee.sendMessage(createReply(callId, "genuine"));

            assertThat(call.get().requireSuccess().body().toString()).contains("genuine");
        }
    }

    @Test
    void takesTheEndOfAChildRequestOnlyFromItsService() throws Exception {
        try (TestPeer receiver = TestPeer.connectAs(file, "s1-0", "s0-0");
                TestPeer other = TestPeer.connectAs(file, "s2-0", "s0-0")) {
            services.callWithJson("user", "s0", "sender", "command", formatNested("send", "s1"))
                    .requireSuccess();
            long childId =
                    receiver.receiveMessage(CallMessage.Deliver.class).request().id();
            other.sendMessage(new CallMessage.ChildEnded(childId, Outcome.OK, false, ""));
            other.awaitPong();

            assertThat(receiver.receiveMessage(CallMessage.Deliver.class)
                            .request()
                            .id())
                    .isEqualTo(childId);
            receiver.sendMessage(new CallMessage.ChildEnded(childId, Outcome.OK, false, ""));
            cluster.awaitQuiescence();
        }
    }

    @Test
    void refusesAdminCallsWithOnlyACertificate() throws Exception {
        URI url = file.getAdminUrls().getFirst().resolve("/v1/repairs");
        try (HttpClient http = HttpClient.newBuilder()
                .sslContext(TestPeer.createContext(file, "s1-0"))
                .build()) {
            HttpRequest.Builder request = HttpRequest.newBuilder(url)
                    .POST(HttpRequest.BodyPublishers.ofString("{\"selector\": {\"principal\": \"owner\"}}"));
            assertThat(http.send(request.build(), HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(401);

            request.header("Authorization", "Bearer " + file.readAdminToken()).header("Untaint-Forwarded", "true");
            assertThat(http.send(request.build(), HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(403);
        }
        assertThat(cluster.getAdminClient().listRepairs()).isEmpty();
    }

    @Test
    void theAdminClientRefusesAServicesCertificate() {
        HttpRequest request =
                HttpRequest.newBuilder(file.getNode("s0-0").getBaseUrl()).build();
        try (HttpClient http = HttpClients.createAdminBuilder(file).build()) {
            assertThatExceptionOfType(SSLHandshakeException.class)
                    .isThrownBy(() -> http.send(request, HttpResponse.BodyHandlers.discarding()));
        }
    }

    private static TestPeer connectToLeader() throws IOException, InterruptedException {
        return TestPeer.connectAs(file, "s2-0", Scripts.getLeaderName(cluster.getAdminClient(), file, "s2-0"));
    }

    /** Sends a wrong replication handshake, and returns the reason that only an accepted peer gets. */
    private static String readRefusal(SSLContext tls, int port) throws IOException {
        try (Socket socket = TestPeer.openSocket(tls, file.getNode("log-0-0").host(), port)) {
            new DataOutputStream(socket.getOutputStream()).writeUTF("another protocol");
            DataInputStream input = new DataInputStream(socket.getInputStream());
            input.readByte();
            return input.readUTF();
        }
    }

    private static CompletableFuture<CallResponse> startCall(String service) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return services.callWithJson("user", "s0", "caller", "command", formatNested("call", service));
                    } catch (InterruptedException e) {
                        throw new IllegalStateException(e);
                    }
                },
                Thread::startVirtualThread);
    }

    private static String formatNested(String op, String service) {
        return "{\"ops\": [{\"op\": \"%s\", \"service\": \"%s\", \"key\": \"k\", \"ops\": []}]}".formatted(op, service);
    }

    private static RequestInfo createRequest(String shardName) {
        long id = Ids.create(
                LAST_ID_MILLIS.incrementAndGet(), file.getNode(shardName).getNodeId(), false, 0);
        return new RequestInfo(id, Ids.NONE, "peer", TraceId.NONE);
    }

    private static CallMessage.Deliver createDelivery(String senderName, String key, byte[] script) {
        return new CallMessage.Deliver(
                createRequest(senderName), 0, key, "command", script, LAST_ID_MILLIS.get(), 0, 0, null);
    }

    private static CallMessage.Reply createReply(long callId, String result) {
        byte[] body = ("{\"results\": [\"" + result + "\"]}").getBytes(UTF_8);
        return new CallMessage.Reply(callId, Outcome.OK, body, 0, false, true, 0, 0, false, false, false, 0);
    }

    private static Append createAppend(StreamMessage.StreamOpened opened, byte[] records, int recordCount) {
        return new Append(opened.writerEpoch(), 1, opened.endPosition() + 1, recordCount, records, 0, null, false);
    }
}
