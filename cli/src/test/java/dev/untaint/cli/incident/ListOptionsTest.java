package dev.untaint.cli.incident;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.untaint.client.AdminClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ListOptionsTest {
    @Test
    void printsOnlyTheNewRowsAfterAStaleCursor() throws Exception {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/list", exchange -> {
            String query = exchange.getRequestURI().getQuery();
            if (query == null) {
                sendResponse(exchange, 200, "2\n1234567890.123456789012\n");
            } else if (query.contains("cursor")) {
                sendResponse(exchange, 409, "{\"error\": \"stale_cursor\"}");
            } else {
                sendResponse(exchange, 200, "{\"items\": [1], \"next_cursor\": \"c\"}");
            }
        });
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        var list = new ListOptions();
        list.limit = 2;
        List<JsonNode> rows = new ArrayList<>();
        try (var admin = new AdminClient(List.of(url), "token", Duration.ofMinutes(1))) {
            list.printList(new ConnectionOptions(), admin, "/list", rows::addAll);
        } finally {
            server.stop(0);
        }

        assertThat(rows).map(JsonNode::toString).containsExactly("2", "1234567890.123456789012");
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
        }
    }
}
