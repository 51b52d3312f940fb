package dev.untaint.config.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ProbedCallsTest {
    /** A socket that never accepts behaves like a paused process. */
    @Test
    void leavesASilentNodeOnceItIsReplaced() throws IOException {
        var checkCount = new AtomicInteger();
        try (var silent = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
                HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + silent.getLocalPort()))
                    .build();

            assertThatThrownBy(() -> ProbedCalls.sendRequestUnlessReplaced(
                            http, request, Duration.ofMinutes(1), () -> checkCount.incrementAndGet() == 2))
                    .isInstanceOf(HttpTimeoutException.class);
        }

        assertThat(checkCount).hasValue(2);
    }
}
