package dev.untaint.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.untaint.api.ErrorCode;
import dev.untaint.api.UntaintException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.web.client.HttpClientErrorException;

class UntaintBridgeTest {
    @ParameterizedTest
    @ValueSource(ints = {408, 429, 500, 502, 503, 504, 524})
    void clientReportsATransientStatusAsAnOutage(int status) {
        assertThatThrownBy(() -> callServer(status))
                .isInstanceOfSatisfying(
                        UntaintException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 403, 404, 409, 422})
    void clientThrowsItsOwnExceptionForARefusal(int status) {
        assertThatThrownBy(() -> callServer(status)).isInstanceOf(HttpClientErrorException.class);
    }

    private static void callServer(int responseStatus) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(responseStatus, -1);
            exchange.close();
        });
        server.start();
        try {
            UntaintBridge.createClient("http://127.0.0.1:" + server.getAddress().getPort())
                    .get()
                    .uri("/")
                    .retrieve()
                    .toBodilessEntity();
        } finally {
            server.stop(0);
        }
    }
}
