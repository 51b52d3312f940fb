package dev.untaint.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.api.ErrorCode;
import dev.untaint.metrics.MetricsPage;
import dev.untaint.model.record.TraceId;
import dev.untaint.transport.NodeEventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IngressTest implements IngressBackend {
    private static final int MAX_BODY_BYTES = 1_000;
    private static final int LARGE_OUTPUT_BYTES = 24 << 20;
    private static final String HEALTH_CHECK = "GET /health/live HTTP/1.1\r\n\r\n";
    private static final String KEY_HEADER = "Idempotency-Key: order-1\r\n";

    private final List<CallRequest> requests = new CopyOnWriteArrayList<>();
    private final List<Runnable> deferredResponses = new CopyOnWriteArrayList<>();
    private final List<Integer> requestCountsAtTimers = new CopyOnWriteArrayList<>();
    private final NodeEventLoop loop = new NodeEventLoop("test");
    private final NodeEventLoop httpLoop = new NodeEventLoop("http");
    private HttpServer server = startServer(new HttpLimits(200, MAX_BODY_BYTES, 1_500, 1 << 20, 8, 60_000));
    private volatile boolean ready;

    @AfterEach
    void stopServer() {
        server.close();
        httpLoop.close();
        loop.close();
    }

    @Override
    public MetricsPage createMetricsPage() {
        return new MetricsPage(ready);
    }

    @Override
    public void submit(CallRequest request, Consumer<CallResponse> respond) {
        requests.add(request);
        if (request.handler().equals("throw")) {
            throw new IllegalStateException("a defect of the backend");
        }
        if (request.handler().equals("expensive")) {
            var _ = loop.schedule(1, () -> requestCountsAtTimers.add(requests.size()));
            await().pollDelay(Duration.ofNanos(LoopHandoff.MAX_TURN_NANOS))
                    .dontCatchUncaughtExceptions()
                    .until(() -> true);
        }
        ErrorCode error = request.handler().equals("fail") ? ErrorCode.HANDLER_FAILED : null;
        byte[] output = request.handler().equals("large") ? new byte[LARGE_OUTPUT_BYTES] : request.body();
        Runnable response = () -> respond.accept(new CallResponse(error, output, 0x2a, 3, error == null));
        if (request.handler().equals("defer")) {
            deferredResponses.add(response);
        } else {
            response.run();
        }
    }

    @Override
    public Optional<String> findReadinessError() {
        return ready ? Optional.empty() : Optional.of("recovering");
    }

    @Override
    public long getCallCount() {
        return requests.size();
    }

    @Test
    void refusesACallWithAMissingOrRepeatedHost() throws IOException {
        String head = "POST /v1/s/k/echo HTTP/1.1\r\n%sContent-Length: 1\r\n\r\n1";
        assertThat(exchange(head.formatted(""))).contains(" 400 ", "Host header is missing");
        assertThat(exchange(head.formatted("Host: a\r\nHost: b\r\n"))).contains(" 400 ", "Host header is repeated");
    }

    @Test
    void decodesRequestAndSetsResponseHeaders() throws IOException {
        String headers = """
                Untaint-Principal: zo\u00eb\r
                traceparent: 00-000000000000000a000000000000000b-00f067aa0ba902b7-01\r
                """;

        String response = exchange(formatPost("/v1/s/a%2Fb+%C3%A9/echo?ignored", headers, "[1]"));

        assertThat(requests)
                .singleElement()
                .extracting(CallRequest::key, CallRequest::principal, CallRequest::traceId)
                .containsExactly("a/b+\u00e9", "zo\u00eb", new TraceId(10, 11));
        assertThat(response)
                .startsWith("HTTP/1.1 200")
                .contains(
                        "Untaint-Request-Id: r000000000000002a",
                        "Untaint-Repair-Epoch: 3",
                        "Untaint-Under-Repair: true")
                .endsWith("[1]");
    }

    @Test
    void escapesErrorMessage() throws IOException {
        assertThat(exchange(formatPost("/v1/s/k/fail", "", "a\"\n")))
                .startsWith("HTTP/1.1 422")
                .endsWith("{\"error\":\"handler_failed\",\"message\":\"a\\\"\\n\"}");
    }

    @ParameterizedTest
    @CsvSource({
        "POST /v1/s/k,400", "POST /v1/s//echo,400", "POST /v1/s/%FF/echo,400", "POST /v1/s/%4/echo,400",
        "POST /v1/s/k/a/b,400", "GET /v1/s/k/echo,405", "GET /,404", "NONSENSE,400"
    })
    void rejectsBadRequestLine(String requestLine, int expectedStatus) throws IOException {
        assertThat(exchange(requestLine + " HTTP/1.1\r\n\r\n")).contains(" " + expectedStatus + " ", "invalid_request");
        assertThat(requests).isEmpty();
    }

    @Test
    void rejectsRepeatedPrincipalAndLongRequestLine() throws IOException {
        assertThat(exchange(formatPost("/v1/s/k/echo", "Untaint-Principal: a\r\nUntaint-Principal: b\r\n", "")))
                .contains("400", "repeated");
        assertThat(exchange(formatPost("/v1/s/" + "k".repeat(300) + "/echo", "", "")))
                .contains("400", "200 bytes");
    }

    @Test
    void startsAPipelinedRequestWhenItsPredecessorHasEnded() throws IOException {
        server.close();
        server = startServer(HttpLimits.create(100, MAX_BODY_BYTES));
        try (Socket socket = connect()) {
            write(
                    socket,
                    IntStream.range(0, 1_000)
                            .mapToObj(index ->
                                    formatPost(index % 500 == 0 ? "/v1/s/k/defer" : "/v1/s/k/echo", "", "" + index))
                            .collect(Collectors.joining()));

            for (int index = 0; index < 1_000; index++) {
                if (index % 500 == 0) {
                    await().until(() -> !deferredResponses.isEmpty());
                    assertThat(loop.call(requests::size)).isEqualTo(index + 1);
                    loop.run(deferredResponses.removeFirst());
                }
                assertThat(readResponse(socket)).endsWith("\r\n\r\n" + index);
            }
        }
    }

    @Test
    void runsNothingAfterAPipelinedRequestThatExceedsTheMemoryLimit() throws IOException {
        try (Socket socket = connect()) {
            write(
                    socket,
                    formatPost("/v1/s/k/defer", "", "0")
                            + formatPost("/v1/s/k/echo", "", "1").repeat(5));
            await().until(() -> !deferredResponses.isEmpty());
            loop.run(deferredResponses.getFirst());

            assertThat(readResponse(socket)).endsWith("0");
            assertThat(readResponse(socket)).endsWith("1");
            assertThat(readResponse(socket)).contains("429", "connection: close");
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
            assertThat(requests).hasSize(2);
        }
    }

    @Test
    void respondsAfterAHalfClose() throws IOException {
        try (Socket socket = connect()) {
            String truncated = formatPost("/v1/s/k/echo", "", "22").replace("22", "2");
            write(socket, formatPost("/v1/s/k/defer", "", "1") + truncated);
            socket.shutdownOutput();
            await().until(() -> !deferredResponses.isEmpty());
            loop.run(deferredResponses.getFirst());

            assertThat(readResponse(socket)).startsWith("HTTP/1.1 200").endsWith("1");
            assertThat(readResponse(socket)).contains("400", "ended within the body");
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
            assertThat(requests).hasSize(1);
        }
        try (Socket unused = connect()) {
            unused.shutdownOutput();
            assertThat(unused.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void writesLargeResponsesAfterAHalfClose() throws IOException {
        server.close();
        server = startServer(HttpLimits.create(100, MAX_BODY_BYTES));
        try (Socket socket = connect()) {
            write(
                    socket,
                    formatPost("/v1/s/k/defer", "", "1")
                            + formatPost("/v1/s/k/large", "", "").repeat(2));
            socket.shutdownOutput();
            exchange(HEALTH_CHECK);
            await().until(() -> !deferredResponses.isEmpty());
            loop.run(deferredResponses.getFirst());

            assertThat(readResponse(socket)).endsWith("1");
            assertThat(socket.getInputStream().readAllBytes().length).isGreaterThan(2 * LARGE_OUTPUT_BYTES);
        }
    }

    @Test
    void runsTimersBetweenExpensiveCalls() throws IOException {
        server.close();
        server = startServer(HttpLimits.create(100, MAX_BODY_BYTES));
        try (Socket socket = connect()) {
            write(socket, formatPost("/v1/s/k/expensive", "", "1").repeat(3));

            await().untilAsserted(() -> assertThat(requestCountsAtTimers).containsExactly(1, 2, 3));
        }
    }

    @Test
    void readsAndAnswersRequestsWhileTheShardIsBusy() throws IOException {
        var shardRelease = new Semaphore(0);
        loop.execute(shardRelease::acquireUninterruptibly);
        try (Socket socket = connect()) {
            try {
                write(socket, formatPost("/v1/s/k/echo", "", "1"));
                assertThat(exchange(formatPost("/v1/s/k", "", "2"))).startsWith("HTTP/1.1 400");
                assertThat(requests).isEmpty();
            } finally {
                shardRelease.release();
            }
            assertThat(readResponse(socket)).endsWith("1");
        }
    }

    @Test
    void dropsAQueuedCallWhoseConnectionIsReset() throws IOException {
        String request = formatPost("/v1/s/k/echo", "", "1".repeat(MAX_BODY_BYTES));
        String probe = formatPost("/unknown", "", "1".repeat(MAX_BODY_BYTES));
        var shardRelease = new Semaphore(0);
        loop.execute(shardRelease::acquireUninterruptibly);
        try {
            try (Socket socket = connect()) {
                write(socket, request);
                await().until(() -> exchange(probe).startsWith("HTTP/1.1 429"));
                socket.setSoLinger(true, 0);
            }
            await().until(() -> !exchange(probe).startsWith("HTTP/1.1 429"));
        } finally {
            shardRelease.release();
        }

        assertThat(exchange(request)).startsWith("HTTP/1.1 200");
        assertThat(requests).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"6000,1", "1,6000"})
    void refusesCallsWhileAHalfClosedOneFillsTheQueue(int cookieBytes, int bodyBytes) throws IOException {
        server.close();
        var ingress = new Ingress(this, httpLoop, loop, 5_000);
        var handledCount = new AtomicInteger();
        server = startServer(HttpLimits.create(100, 6_000), (head, body, respond) -> {
            ingress.handle(head, body, respond);
            handledCount.incrementAndGet();
        });
        String request =
                formatPost("/v1/s/k/echo", "Cookie: " + "c".repeat(cookieBytes) + "\r\n", "1".repeat(bodyBytes));
        var shardRelease = new Semaphore(0);
        loop.execute(shardRelease::acquireUninterruptibly);
        try (Socket queued = connect();
                Socket healthCheck = connect()) {
            try {
                write(queued, request);
                queued.shutdownOutput();
                await().until(() -> handledCount.get() == 1);
                assertThat(exchange(request)).contains(" 429 ", "5000 bytes of queued requests");
                assertThat(exchange(formatPost("/v1/s/k/echo", KEY_HEADER, "1")))
                        .contains(" 500 ", "outcome_unknown", "5000 bytes of queued requests");
                write(healthCheck, HEALTH_CHECK);
                await().until(() -> handledCount.get() == 4);
            } finally {
                shardRelease.release();
            }
            assertThat(readResponse(queued)).startsWith("HTTP/1.1 200");
            assertThat(readResponse(healthCheck)).startsWith("HTTP/1.1 200");
        }

        assertThat(exchange(request)).startsWith("HTTP/1.1 200");
        assertThat(requests).hasSize(2);
    }

    @Test
    void respondsIfTheBackendThrows() throws IOException {
        assertThat(exchange(formatPost("/v1/s/k/throw", "", "1"))).contains(" 500 ", "outcome_unknown");
        assertThat(exchange(formatPost("/v1/s/k/echo", "", "1"))).startsWith("HTTP/1.1 200");
    }

    @Test
    void acceptsATargetInAbsoluteForm() throws IOException {
        assertThat(exchange(formatPost("HTTP://example.com:80/v1/s/k/echo?a=/b", "", "1")))
                .startsWith("HTTP/1.1 200");
        assertThat(exchange("GET https://[::1]/health/live HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 200");
    }

    @ParameterizedTest
    @CsvSource({
        "00-%s-00f067aa0ba902b7-01,true",
        "01-%s-00f067aa0ba902b7-01-future,true",
        "01-%s-00f067aa0ba902b7-01future,false",
        "00-%s-00f067aa0ba902b7-01-,false",
        "ff-%s-00f067aa0ba902b7-01,false",
        "zz-%s-00f067aa0ba902b7-01,false",
        "00-%S-00f067aa0ba902b7-01,false",
        "00-%s-0000000000000000-01,false",
        "00-%s-00f067aa0ba902bx-01,false",
        "00-%s-00f067aa0ba902b7-0x,false",
        "'00-%1$s-00f067aa0ba902b7-01\r\ntraceparent: 00-%1$s-00f067aa0ba902b8-01',false"
    })
    void recordsOnlyAValidTraceparent(String format, boolean isValid) throws IOException {
        TraceId traceId = new TraceId(10, 11);

        exchange(formatPost("/v1/s/k/echo", "traceparent: " + format.formatted(traceId) + "\r\n", ""));

        assertThat(requests.getFirst().traceId()).isEqualTo(isValid ? traceId : TraceId.NONE);
    }

    @Test
    void rejectsOversizedBodyAndKeepsTheConnection() throws IOException {
        String chunked = "POST /v1/s/k/echo HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n%s0\r\n\r\n";
        try (Socket socket = connect()) {
            write(socket, formatPost("/v1/s/k/echo", "", "x".repeat(MAX_BODY_BYTES + 1)));
            write(socket, chunked.formatted("2\r\nab\r\n".repeat(501)) + chunked.formatted("2\r\nab\r\n".repeat(3)));

            assertThat(readResponse(socket)).contains("400", "max_request_body_bytes (1000)");
            assertThat(readResponse(socket)).contains("400", "max_request_body_bytes (1000)");
            assertThat(readResponse(socket)).endsWith("\r\n\r\nababab");
        }
    }

    @Test
    void answers429WhileBodiesExceedTheMemoryLimit() throws IOException {
        String body = "1".repeat(MAX_BODY_BYTES);
        try (Socket socket = connect()) {
            write(socket, formatPost("/v1/s/k/defer", "", body));
            await().until(() -> deferredResponses.size() == 1);
            assertThat(exchange(formatPost("/v1/s/k/echo", "", body))).contains("429", "overloaded");
            assertThat(exchange(formatPost("/v1/s/k/echo", KEY_HEADER, body))).contains(" 500 ", "outcome_unknown");
        }

        loop.run(deferredResponses.getFirst());
        // Responses reach the HTTP loop in order, so the deferred one has released its body before this one arrives.
        assertThat(exchange(HEALTH_CHECK)).startsWith("HTTP/1.1 200");
        assertThat(exchange(formatPost("/v1/s/k/echo", "", body))).startsWith("HTTP/1.1 200");
    }

    @Test
    void evictsTheOldestWaitingConnectionAndClosesAnIdleOne() throws IOException {
        server.close();
        server = startServer(new HttpLimits(200, MAX_BODY_BYTES, 1_500, 1 << 20, 2, 2_000));
        try (Socket running = connect()) {
            write(running, formatPost("/v1/s/k/defer", "", "1"));
            await().until(() -> !deferredResponses.isEmpty());
            try (Socket idle = connect();
                    Socket newest = connect()) {
                assertThat(readResponse(idle))
                        .as("the response that a repeated keyed command in transit would get")
                        .contains(" 500 ", "outcome_unknown", "2 connections");
                assertThat(idle.getInputStream().read()).isEqualTo(-1);

                write(newest, formatPost("/v1/s/k/defer", "", "2") + HEALTH_CHECK);
                assertThat(readResponse(newest)).contains("429", "2 connections");
                assertThat(readResponse(newest)).startsWith("HTTP/1.1 200");
                assertThat(newest.getInputStream().read()).isEqualTo(-1);
            }
            loop.run(deferredResponses.getFirst());
            assertThat(readResponse(running)).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void evictsALargerOrStalledUpload() throws IOException {
        String upload = formatPost("/v1/s/k/echo", "", "1".repeat(MAX_BODY_BYTES));
        try (Socket slow = connect()) {
            sendIncompleteRequest(slow, upload.substring(0, upload.length() - 1));
            assertThat(exchange(formatPost("/v1/s/k/echo", "", "2".repeat(900))))
                    .startsWith("HTTP/1.1 200");
            assertThat(readResponse(slow)).startsWith("HTTP/1.1 429");

            write(slow, "1");
            sendIncompleteRequest(slow, upload.substring(0, upload.length() - 100));
            await().until(() -> {
                write(slow, "1");
                return exchange(upload).startsWith("HTTP/1.1 200");
            });
            assertThat(readResponse(slow)).startsWith("HTTP/1.1 429");
            assertThat(requests).hasSize(2);
        }
    }

    @Test
    void evictsAnIncompleteHead() throws IOException {
        try (Socket slow = connect()) {
            sendIncompleteRequest(slow, "POST / HTTP/1.1\r\n" + "a:\r\n".repeat(8));

            assertThat(exchange(formatPost("/v1/s/k/echo", "", "2".repeat(900))))
                    .startsWith("HTTP/1.1 200");
            assertThat(slow.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void admitsASmallRequestWhileLargeOnesRun() throws IOException {
        server.close();
        server = startServer(new HttpLimits(200, 1 << 20, 1 << 20, 1 << 20, 8, 60_000));
        try (Socket socket = connect()) {
            write(socket, formatPost("/v1/s/k/defer", "", "1".repeat(1 << 20)));
            await().until(() -> !deferredResponses.isEmpty());

            assertThat(exchange(formatPost("/v1/s/k/echo", "", "2"))).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void boundsTheResponsesThatClientsDoNotRead() throws IOException {
        server.close();
        server = startServer(new HttpLimits(200, MAX_BODY_BYTES, 1 << 20, LARGE_OUTPUT_BYTES, 8, 60_000));
        String request = formatPost("/v1/s/k/large", "", "");
        try (Socket slow = connect()) {
            write(slow, request.repeat(10));
            await().until(() -> !requests.isEmpty());

            assertThat(exchange(request).length()).isGreaterThan(LARGE_OUTPUT_BYTES);
            assertThat(slow.getInputStream().readAllBytes().length).isLessThan(LARGE_OUTPUT_BYTES);
            assertThat(requests).hasSize(2);
        }
    }

    @Test
    void freesTheMemoryOfAStalledBody() throws IOException {
        server.close();
        server = startServer(new HttpLimits(200, MAX_BODY_BYTES, 1_500, 1 << 20, 8, 20_000));
        String request = formatPost("/v1/s/k/echo", "", "1".repeat(MAX_BODY_BYTES));
        try (Socket stalled = connect()) {
            write(stalled, request.substring(0, request.length() - 1));
            assertThat(stalled.getInputStream().read()).isEqualTo(-1);
        }

        assertThat(exchange(request)).startsWith("HTTP/1.1 200");
    }

    @Test
    void closesAfterAMalformedChunk() throws IOException {
        try (Socket socket = connect()) {
            write(socket, "POST /v1/s/k/echo HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n");
            assertThat(readResponse(socket)).contains("400", "malformed HTTP request");
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void honoursExpectContinueAndConnectionClose() throws IOException {
        try (Socket socket = connect()) {
            String request = formatPost("/v1/s/k/echo", "Expect: 100-continue\r\nConnection: close\r\n", "7");
            write(socket, request.substring(0, request.length() - 1));
            assertThat(readResponse(socket)).startsWith("HTTP/1.1 100");
            write(socket, "7");
            assertThat(readResponse(socket)).contains("connection: close").endsWith("7");
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void reportsHealthAndCounters() throws IOException {
        assertThat(exchange("GET /health/live HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 200");
        assertThat(exchange("GET /health/ready HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 503");
        ready = true;
        assertThat(exchange("GET /health/ready HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 200");
        assertThat(exchange("GET /v1/counters HTTP/1.1\r\n\r\n")).containsPattern("\"calls\":0,\"cpu_nanos\":[1-9]");
    }

    private HttpServer startServer(HttpLimits limits) {
        return startServer(limits, new Ingress(this, httpLoop, loop));
    }

    private HttpServer startServer(HttpLimits limits, RequestHandler handler) {
        return new HttpServer(
                httpLoop, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), limits, handler, null);
    }

    private Socket connect() throws IOException {
        Socket socket =
                new Socket(server.getAddress().getAddress(), server.getAddress().getPort());
        socket.setSoTimeout(20_000);
        return socket;
    }

    private String exchange(String request) throws IOException {
        try (Socket socket = connect()) {
            write(socket, request);
            return readResponse(socket);
        }
    }

    /** Returns when the server has read {@code text}. It answers the first request within the same read. */
    private static void sendIncompleteRequest(Socket socket, String text) throws IOException {
        write(socket, "GET /unknown HTTP/1.1\r\n\r\n" + text);
        readResponse(socket);
    }

    private static String formatPost(String path, String headers, String body) {
        return "POST " + path + " HTTP/1.1\r\nHost: a\r\n" + headers + "Content-Length: " + body.length() + "\r\n\r\n"
                + body;
    }

    private static void write(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    }

    private static String readResponse(Socket socket) throws IOException {
        InputStream input = socket.getInputStream();
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            int next = input.read();
            assertThat(next).as("the byte after %s", head).isNotNegative();
            head.append((char) next);
        }
        var length = Pattern.compile("content-length: (\\d+)").matcher(head);
        return head
                + new String(
                        input.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0),
                        StandardCharsets.UTF_8);
    }
}
