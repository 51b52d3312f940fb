package dev.untaint.server.admin.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.javalin.Javalin;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ListLimiterTest {
    @Test
    void closesAListThatNobodyReadsButNoneThatIsBeingComputed() throws Exception {
        CountDownLatch started = new CountDownLatch(2);
        CompletableFuture<String> result = new CompletableFuture<>();
        CompletableFuture<IOException> writeFailure = new CompletableFuture<>();
        Javalin server = Javalin.create(config -> {
                    config.startup.showJavalinBanner = false;
                    config.routes.get("/v1/history", context -> {
                        started.countDown();
                        try {
                            while (true) {
                                context.res().getOutputStream().write(new byte[1 << 16]);
                            }
                        } catch (IOException error) {
                            writeFailure.complete(error);
                        }
                    });
                    config.routes.get("/v1/repairs/1/exposed", context -> {
                        started.countDown();
                        context.result(result.get());
                    });
                    config.routes.get("/v1/requests", context -> context.result("closed " + writeFailure.isDone()));
                    new ListLimiter(2, _ -> true).register(config);
                })
                .start("127.0.0.1", 0);
        try (Socket computed = sendRequest(server, "/v1/repairs/1/exposed");
                Socket _ = sendRequest(server, "/v1/history")) {
            started.await();
            try (Socket third = sendRequest(server, "/v1/requests")) {
                assertThat(third.getInputStream())
                        .asString(StandardCharsets.UTF_8)
                        .endsWith("closed true");
            }
            result.complete("rows");
            assertThat(computed.getInputStream())
                    .asString(StandardCharsets.UTF_8)
                    .endsWith("rows");
        } finally {
            server.stop();
        }
    }

    private static Socket sendRequest(Javalin server, String path) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
        socket.getOutputStream().write(("GET " + path + " HTTP/1.0\r\n\r\n").getBytes(StandardCharsets.UTF_8));
        return socket;
    }
}
