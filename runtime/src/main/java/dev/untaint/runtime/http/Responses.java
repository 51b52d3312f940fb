package dev.untaint.runtime.http;

import dev.untaint.api.ErrorCode;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import tools.jackson.core.io.JsonStringEncoder;

/** Builds JSON responses. */
final class Responses {
    /** No response header holds a client's text, so none needs validation. */
    private static final HttpHeadersFactory HEADERS =
            DefaultHttpHeadersFactory.headersFactory().withValidation(false);

    private Responses() {}

    static FullHttpResponse createJson(HttpResponseStatus status, byte[] body) {
        HttpHeaders headers = HEADERS.newHeaders()
                .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        return new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body), headers, EmptyHttpHeaders.INSTANCE);
    }

    static FullHttpResponse createOk(String json) {
        return createJson(HttpResponseStatus.OK, json.getBytes(StandardCharsets.UTF_8));
    }

    static FullHttpResponse createError(ErrorCode code, String message) {
        return createError(HttpResponseStatus.valueOf(code.httpStatus()), code.wireName(), message);
    }

    /**
     * Returns the error for a request that has not reached the shard. Only the shard can rule out an earlier attempt
     * with the same {@code Idempotency-Key}, so no status says here that such a command has not run.
     */
    static FullHttpResponse createRefusal(HttpRequest head, ErrorCode code, String message) {
        boolean isRetryable = code == ErrorCode.OVERLOADED || code == ErrorCode.UNAVAILABLE;
        return isRetryable && head.headers().contains(CallRequest.IDEMPOTENCY_KEY)
                ? createError(
                        ErrorCode.OUTCOME_UNKNOWN,
                        message + "; an earlier attempt with this Idempotency-Key may have run, so repeat it")
                : createError(code, message);
    }

    static FullHttpResponse createUnauthorized(String message) {
        return createError(HttpResponseStatus.UNAUTHORIZED, "unauthorized", message);
    }

    private static FullHttpResponse createError(HttpResponseStatus status, String code, String message) {
        StringBuilder json = new StringBuilder("{\"error\":\"").append(code).append("\",\"message\":\"");
        JsonStringEncoder.getInstance().quoteAsString(message, json);
        byte[] body = json.append("\"}").toString().getBytes(StandardCharsets.UTF_8);
        return createJson(status, body);
    }
}
