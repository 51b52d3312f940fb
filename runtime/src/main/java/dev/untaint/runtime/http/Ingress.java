package dev.untaint.runtime.http;

import dev.untaint.api.ErrorCode;
import dev.untaint.api.UntaintException;
import dev.untaint.metrics.MetricsPage;
import dev.untaint.transport.NodeEventLoop;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The routes of a shard: calls, health and counters. Requests are decoded and responses encoded on the event loop of
 * the connections, and only the backend runs on that of the shard. So a refusal costs the shard little: see
 * journal/backpressure.md.
 */
public final class Ingress implements RequestHandler {
    private static final Pattern SCHEME_AND_AUTHORITY = Pattern.compile("^(?i)https?://[^/]+");
    private static final int QUEUE_HEAP_DIVISOR = 8;

    private final IngressBackend backend;
    private final RequestQueue calls;
    /** Separate, so that a full queue of calls refuses no health check. */
    private final RequestQueue resourceRequests;

    private final LoopHandoff responses;

    /** One request, on the shard's loop. It gets exactly one response, also if the backend throws. */
    private final class PendingRequest {
        private final Responder respond;
        private boolean hasResponse;

        PendingRequest(Responder respond) {
            this.respond = respond;
        }

        /** Only for the HTTP loop. */
        void enqueueAction(RequestQueue queue, HttpRequest head, long requestBytes, Runnable action) {
            queue.enqueueRequest(head, requestBytes, respond, () -> runBackend(action));
        }

        void runBackend(Runnable action) {
            try {
                action.run();
            } catch (UntaintException e) {
                sendResponse(() -> toHttp(e));
            } catch (RuntimeException | Error e) {
                sendResponse(() -> Responses.createError(ErrorCode.OUTCOME_UNKNOWN, "the shard had an internal error"));
                throw e;
            }
        }

        void sendResponse(Supplier<FullHttpResponse> response) {
            if (!hasResponse) {
                hasResponse = true;
                responses.execute(() -> respond.accept(response.get()));
            }
        }
    }

    public Ingress(IngressBackend backend, NodeEventLoop httpLoop, NodeEventLoop shardLoop) {
        this(backend, httpLoop, shardLoop, Runtime.getRuntime().maxMemory() / QUEUE_HEAP_DIVISOR);
    }

    Ingress(IngressBackend backend, NodeEventLoop httpLoop, NodeEventLoop shardLoop, long maxQueuedBytes) {
        this.backend = backend;
        calls = new RequestQueue(new LoopHandoff(httpLoop, shardLoop), maxQueuedBytes);
        resourceRequests = new RequestQueue(shardLoop, maxQueuedBytes);
        responses = new LoopHandoff(shardLoop, httpLoop);
    }

    @Override
    public void handle(HttpRequest head, byte[] body, Responder respond) {
        String path = getPath(head.uri());
        PendingRequest request = new PendingRequest(respond);
        long requestBytes = RequestBuffer.estimateHeadBytes(head) + body.length;
        if (!head.method().equals(HttpMethod.POST) || !path.startsWith(CallRequest.PATH_PREFIX)) {
            Supplier<FullHttpResponse> resource = findResource(head.method(), path);
            if (resource == null) {
                respond.accept(createRouteError(path));
                return;
            }
            // It waits behind no call, but gets no response from a shard whose loop hangs.
            request.enqueueAction(resourceRequests, head, requestBytes, () -> {
                FullHttpResponse response = resource.get();
                request.sendResponse(() -> response);
            });
            return;
        }
        try {
            CallRequest call = CallRequest.parse(path, head, body);
            request.enqueueAction(
                    calls,
                    head,
                    requestBytes,
                    () -> backend.submit(call, response -> request.sendResponse(() -> toHttp(response))));
        } catch (UntaintException e) {
            respond.accept(toHttp(e));
        }
    }

    /** Returns the path of a {@code target} in origin form or absolute form (RFC 9112, 3.2). */
    private static String getPath(String target) {
        int queryStart = target.indexOf('?');
        String path = queryStart < 0 ? target : target.substring(0, queryStart);
        return path.startsWith("/") ? path : SCHEME_AND_AUTHORITY.matcher(path).replaceFirst("");
    }

    private @Nullable Supplier<FullHttpResponse> findResource(HttpMethod method, String path) {
        boolean isRead = method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
        return switch (isRead ? path : "") {
            case "/health/live" -> () -> Responses.createOk("{\"status\":\"live\"}");
            case "/health/ready" ->
                () -> backend.findReadinessError()
                        .map(error -> Responses.createError(ErrorCode.UNAVAILABLE, error))
                        .orElseGet(() -> Responses.createOk("{\"status\":\"ready\"}"));
            case "/metrics" -> this::createMetricsResponse;
            case "/v1/counters" ->
                () -> Responses.createOk(
                        "{\"calls\":" + backend.getCallCount() + ",\"cpu_nanos\":" + getCpuNanos() + "}");
            default -> null;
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

    private static FullHttpResponse toHttp(UntaintException error) {
        return Responses.createError(error.code(), String.valueOf(error.getMessage()));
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
