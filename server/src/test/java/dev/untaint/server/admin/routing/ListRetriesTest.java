package dev.untaint.server.admin.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.untaint.server.admin.format.ApiException;
import io.javalin.Javalin;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ListRetriesTest {
    @Test
    void stopsOnceTheClientHasDisconnected() throws Exception {
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        Javalin server = Javalin.create(config -> {
                    config.startup.showJavalinBanner = false;
                    config.routes.get("/v1/history", context -> {
                        context.res().flushBuffer();
                        Routing.LayoutCall<String> call = Routing.addRetriesIfCommitted(context, _ -> {
                            throw ApiException.createUnavailable("log group 1 has no leader");
                        });
                        failure.complete(catchThrowable(() -> call.call(null)));
                    });
                })
                .start("127.0.0.1", 0);
        try (Socket client = new Socket(InetAddress.ofLiteral("127.0.0.1"), server.port())) {
            client.getOutputStream().write("GET /v1/history HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
            assertThat(client.getInputStream().read()).isEqualTo('H');
            client.shutdownOutput();

            assertThat(failure.get()).hasMessageContaining("closed its connection");
        } finally {
            server.stop();
        }
    }
}
