package dev.untaint.runtime.http;

import dev.untaint.api.ErrorCode;
import dev.untaint.api.UntaintException;
import dev.untaint.metrics.MetricsPage;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** The routes of a shard: calls, health and counters. Confined to the event loop. */
public final class Ingress implements RequestHandler {
    private static final Pattern SCHEME_AND_AUTHORITY = Pattern.compile("^(?i)https?://[^/]+");

    private final IngressBackend backend;

    public Ingress(IngressBackend backend) {
        this.backend = backend;
    }

    @Override
    public void handle(HttpRequest head, byte[] body, Consumer<FullHttpResponse> respond) {
        String path = getPath(head.uri());
        if (!head.method().equals(HttpMethod.POST) || !path.startsWith(CallRequest.PATH_PREFIX)) {
            respond.accept(getResource(head.method(), path));
            return;
        }
        try {
            backend.submit(CallRequest.parse(path, head, body), response -> respond.accept(toHttp(response)));
        } catch (UntaintException e) {
            respond.accept(Responses.createError(e.code(), String.valueOf(e.getMessage())));
        }
    }

    /** Returns the path of a {@code target} in origin form or absolute form (RFC 9112, 3.2). */
    private static String getPath(String target) {
        int queryStart = target.indexOf('?');
        String path = queryStart < 0 ? target : target.substring(0, queryStart);
        return path.startsWith("/") ? path : SCHEME_AND_AUTHORITY.matcher(path).replaceFirst("");
    }

    private FullHttpResponse getResource(HttpMethod method, String path) {
        boolean isRead = method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
        return switch (isRead ? path : "") {
            case "/health/live" -> Responses.createOk("{\"status\":\"live\"}");
            case "/health/ready" ->
                backend.findReadinessError()
                        .map(error -> Responses.createError(ErrorCode.UNAVAILABLE, error))
                        .orElseGet(() -> Responses.createOk("{\"status\":\"ready\"}"));
            case "/metrics" -> createMetricsResponse();
            case "/v1/counters" ->
                Responses.createOk("{\"calls\":" + backend.getCallCount() + ",\"cpu_nanos\":" + getCpuNanos() + "}");
            default -> createRouteError(path);
        };
    }

    private FullHttpResponse createMetricsResponse() {
        FullHttpResponse response = Responses.createJson(
                HttpResponseStatus.OK, backend.createMetricsPage().toBytes());
        response.headers().set(HttpHeaderNames.CONTENT_TYPE, MetricsPage.CONTENT_TYPE);
        return response;
    }

    private static FullHttpResponse createRouteError(String path) {
        FullHttpResponse response = Responses.createError(
                ErrorCode.INVALID_REQUEST, "call a handler with POST " + CallRequest.PATH_TEMPLATE);
        if (!path.startsWith(CallRequest.PATH_PREFIX)) {
            return response.setStatus(HttpResponseStatus.NOT_FOUND);
        }
        response.headers().add(HttpHeaderNames.ALLOW, HttpMethod.POST.asciiName());
        return response.setStatus(HttpResponseStatus.METHOD_NOT_ALLOWED);
    }

    private static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static FullHttpResponse toHttp(CallResponse call) {
        ErrorCode error = call.error();
        FullHttpResponse response = error == null
                ? Responses.createJson(HttpResponseStatus.OK, call.payload())
                : Responses.createError(error, new String(call.payload(), StandardCharsets.UTF_8));
        call.forEachHeader(response.headers()::add);
        return response;
    }
}
