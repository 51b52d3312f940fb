package dev.untaint.server.admin.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.http.ListLimiter;
import io.javalin.Javalin;
import io.javalin.http.Context;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ListRetriesTest {
    private final CountDownLatch isWaiting = new CountDownLatch(2);
    private volatile boolean hasLeader;

    /** A call of a paused log group does not return, while one of a group without a leader fails at once. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitingListBlocksNoOtherAndReachesAHalfClosedClient(boolean isGroupPaused) throws Exception {
        Javalin server = Javalin.create(config -> {
                    config.startup.showJavalinBanner = false;
                    new ListLimiter(1, _ -> true).register(config);
                    config.routes.get("/v1/history", context -> sendList(context, isGroupPaused));
                    config.routes.get("/v1/audit", context -> context.result("other list"));
                })
                .start("127.0.0.1", 0);
        try (Socket waiting = sendCall(server, "/v1/history")) {
            waiting.shutdownOutput();
            isWaiting.await();
            try (Socket other = sendCall(server, "/v1/audit")) {
                assertThat(readResponse(other)).contains(" 200 ", "other list");
            }

            hasLeader = true;

            assertThat(readResponse(waiting)).contains(" 200 ", "last row");
        } finally {
            server.stop();
        }
    }

    private void sendList(Context context, boolean isGroupPaused) throws IOException, InterruptedException {
        context.res().flushBuffer();
        Routing.LayoutCall<String> call = Routing.addRetriesIfCommitted(context, _ -> {
            isWaiting.countDown();
            while (isGroupPaused && !hasLeader) {
                Thread.sleep(10);
                isWaiting.countDown();
            }
            if (!hasLeader) {
                throw ApiException.createUnavailable("log group 1 has no leader");
            }
            return "last row";
        });
        context.res().getOutputStream().write(call.call(null).getBytes(UTF_8));
    }

    private static Socket sendCall(Javalin server, String path) throws IOException {
        Socket client = new Socket(InetAddress.ofLiteral("127.0.0.1"), server.port());
        client.getOutputStream()
                .write(("GET " + path + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").getBytes(UTF_8));
        return client;
    }

    private static String readResponse(Socket client) throws IOException {
        return new String(client.getInputStream().readAllBytes(), UTF_8);
    }
}
