package dev.untaint.config.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The server has sent the headers and half of the body, and is then silent. */
@Timeout(60)
class ProbedBodyTest {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private Socket connection;
    private InputStream body;

    @BeforeEach
    void startResponse() throws Exception {
        try (var server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            var response = http.sendAsync(
                    HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getLocalPort()))
                            .build(),
                    HttpResponse.BodyHandlers.ofInputStream());
            connection = server.accept();
            sendText("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n");
            body = response.get().body();
        }
    }

    @AfterEach
    void closeConnections() throws IOException {
        http.shutdownNow();
        connection.close();
    }

    @Test
    void waitsWhileTheNodeAnswersProbes() throws IOException {
        var probeCount = new AtomicInteger();
        var probed = new ProbedBody(body, "log-1-0", () -> {
            if (probeCount.incrementAndGet() == 2) {
                sendText("2\r\ncd\r\n0\r\n\r\n");
            }
        });

        assertThat(probed.readAllBytes()).asString(US_ASCII).isEqualTo("abcd");
    }

    @Test
    void failsBlockedReadAndLaterOnesOnceAProbeFails() {
        var probed = new ProbedBody(body, "log-1-0", () -> {
            throw new IOException("timeout");
        });

        assertThatIOException().isThrownBy(probed::readAllBytes).withMessageContaining("log-1-0 stopped answering");
        assertThatIOException().isThrownBy(probed::read);
    }

    private void sendText(String text) throws IOException {
        connection.getOutputStream().write(text.getBytes(US_ASCII));
    }
}
