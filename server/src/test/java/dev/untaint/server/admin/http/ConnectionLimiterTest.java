package dev.untaint.server.admin.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.javalin.Javalin;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ConnectionLimiterTest {
    private static final String UPLOAD =
            "POST /v1/upload HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n";

    private final CompletableFuture<Void> callStarted = new CompletableFuture<>();
    private final CompletableFuture<String> callResult = new CompletableFuture<>();
    private final List<Socket> sockets = new ArrayList<>();
    private Javalin server;

    @AfterEach
    void stopServer() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        server.stop();
    }

    @Test
    void closesAWaitingConnectionButNoRunningCall() throws Exception {
        startServer(2);
        Socket running = sendRequest("GET /v1/slow HTTP/1.1\r\nHost: a\r\n\r\n");
        callStarted.get();
        Socket waiting = startUpload();

        assertThat(readStatusLine(sendRequest("GET /health HTTP/1.1\r\nHost: a\r\n\r\n")))
                .contains("200");
        assertThat(readStatusLine(waiting)).isNull();
        callResult.complete("");
        assertThat(readStatusLine(running)).contains("200");
    }

    @Test
    void closesTheOldestUpload() throws IOException {
        startServer(100);
        Socket oldest = startUpload();

        for (Socket newer : List.of(startUpload(), startUpload())) {
            newer.getOutputStream().write(new byte[4]);
            assertThat(readStatusLine(newer)).contains("200");
        }
        assertThat(readStatusLine(oldest)).isNull();
    }

    @Test
    void refusesAChunkedBodyBeforeItsEnd() throws IOException {
        startServer(100);
        String head = "POST /v1/upload HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\nfffffff\r\n";

        assertThat(readStatusLine(sendRequest(head + "x".repeat(20_000)))).contains("413");
    }

    private void startServer(int maxConnections) {
        server = Javalin.create(config -> {
                    config.startup.showJavalinBanner = false;
                    config.http.maxRequestSize = 4;
                    config.routes.get("/health", _ -> {});
                    config.routes.post("/v1/upload", _ -> {});
                    config.routes.get("/v1/slow", context -> {
                        callStarted.complete(null);
                        context.result(callResult.get());
                    });
                    new ConnectionLimiter(maxConnections, 4, 8).register(config);
                })
                .start("127.0.0.1", 0);
    }

    private Socket startUpload() throws IOException {
        Socket socket = sendRequest(UPLOAD);
        assertThat(readStatusLine(socket)).contains("100");
        return socket;
    }

    private Socket sendRequest(String request) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
        sockets.add(socket);
        socket.setSoTimeout(20_000);
        socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
        return socket;
    }

    private static String readStatusLine(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII)).readLine();
    }
}
