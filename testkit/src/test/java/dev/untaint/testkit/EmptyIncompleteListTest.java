package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import dev.untaint.client.AdminClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class EmptyIncompleteListTest {
    @Test
    void clientDoesNotReturnAnIncompleteListWithoutRowsAsComplete() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", HttpHandlers.of(200, Headers.of("Untaint-Incomplete", "true"), ""));
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        try (var admin = new AdminClient(List.of(url), "token", Duration.ofMinutes(1))) {
            assertThatThrownBy(() -> admin.getList("/v1/repairs/1/exposed")).hasMessageContaining("incomplete");
        } finally {
            server.stop(0);
        }
    }
}
