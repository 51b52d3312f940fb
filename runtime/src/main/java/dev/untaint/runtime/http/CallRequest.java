package dev.untaint.runtime.http;

import dev.untaint.api.InvalidRequestException;
import dev.untaint.model.record.TraceId;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A client's {@code POST /v1/{service}/{key}/{handler}}, decoded. {@code inputDigest} is 0 if {@code body} has the
 * client's own bytes.
 */
public record CallRequest(
        String service,
        String key,
        String handler,
        String principal,
        TraceId traceId,
        byte[] body,
        @Nullable String idempotencyKey,
        long inputDigest,
        @Nullable String cause) {
    static final String PATH_PREFIX = "/v1/";
    static final String PATH_TEMPLATE = PATH_PREFIX + "{service}/{key}/{handler}";
    static final int MAX_PRINCIPAL_BYTES = 1_024;

    static final AsciiString PRINCIPAL = AsciiString.cached("untaint-principal");
    static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("idempotency-key");
    private static final AsciiString CAUSE = AsciiString.cached("untaint-cause");
    private static final AsciiString TRACEPARENT = AsciiString.cached("traceparent");
    /** Version, trace id, parent id and flags. Only a version after 00 may have further fields. */
    private static final Pattern TRACEPARENT_FORMAT =
            Pattern.compile("(?!ff|00.{54})[0-9a-f]{2}-([0-9a-f]{32})-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}(?:-.*)?");

    /** Decodes a request for a {@code path} below the prefix, or throws {@link InvalidRequestException}. */
    static CallRequest parse(String path, HttpRequest head, byte[] body) {
        String[] segments = path.substring(PATH_PREFIX.length()).split("/", -1);
        if (segments.length != 3 || segments[1].isEmpty()) {
            throw new InvalidRequestException("the path must be " + PATH_TEMPLATE + ", with percent-encoded segments");
        }
        // RFC 9112, 3.2. A proxy might route by another value than this server sees.
        if (findSingleValue(head.headers(), HttpHeaderNames.HOST, "Host") == null
                && !head.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
            throw new InvalidRequestException("the Host header is missing");
        }
        return new CallRequest(
                decodeSegment(segments[0]),
                decodeSegment(segments[1]),
                decodeSegment(segments[2]),
                parsePrincipal(head.headers()),
                parseTraceId(findTraceparent(head.headers())),
                body,
                findSingleValue(head.headers(), IDEMPOTENCY_KEY, "Idempotency-Key"),
                0,
                findSingleValue(head.headers(), CAUSE, "Untaint-Cause"));
    }

    private static @Nullable String findSingleValue(HttpHeaders headers, AsciiString name, String displayName) {
        Iterator<String> values = headers.valueStringIterator(name);
        String value = values.hasNext() ? values.next() : null;
        if (values.hasNext()) {
            throw new InvalidRequestException("the " + displayName + " header is repeated");
        }
        return value;
    }

    private static String parsePrincipal(HttpHeaders headers) {
        String principal = Objects.requireNonNullElse(findSingleValue(headers, PRINCIPAL, "Untaint-Principal"), "");
        return isAscii(checkPrincipal(principal))
                ? principal
                : decodeUtf8(ByteBuffer.wrap(principal.getBytes(StandardCharsets.ISO_8859_1)), "Untaint-Principal");
    }

    /** Returns {@code principal}, or throws {@link InvalidRequestException} if it is past its limit. */
    public static String checkPrincipal(String principal) {
        if (principal.length() > MAX_PRINCIPAL_BYTES) {
            throw new InvalidRequestException(
                    "Untaint-Principal exceeds its limit of " + MAX_PRINCIPAL_BYTES + " bytes");
        }
        return principal;
    }

    /** W3C Trace Context asks that a malformed header be ignored. */
    public static TraceId parseTraceId(@Nullable String traceparent) {
        if (traceparent == null) {
            return TraceId.NONE;
        }
        Matcher fields = TRACEPARENT_FORMAT.matcher(traceparent);
        return fields.matches() ? Objects.requireNonNull(TraceId.parse(fields.group(1))) : TraceId.NONE;
    }

    /** A repeated header is malformed. */
    private static @Nullable String findTraceparent(HttpHeaders headers) {
        Iterator<String> values = headers.valueStringIterator(TRACEPARENT);
        String first = values.hasNext() ? values.next() : null;
        return values.hasNext() ? null : first;
    }

    /** The library decoders replace invalid UTF-8, which would map distinct keys to one. */
    private static String decodeSegment(String segment) {
        if (segment.indexOf('%') < 0 && isAscii(segment)) {
            return segment;
        }
        ByteBuffer bytes = ByteBuffer.allocate(segment.length());
        int index = 0;
        while (index < segment.length()) {
            if (segment.charAt(index) != '%') {
                bytes.put((byte) segment.charAt(index++));
            } else if (index + 2 < segment.length()
                    && HexFormat.isHexDigit(segment.charAt(index + 1))
                    && HexFormat.isHexDigit(segment.charAt(index + 2))) {
                bytes.put((byte) HexFormat.fromHexDigits(segment, index + 1, index + 3));
                index += 3;
            } else {
                throw new InvalidRequestException("a '%' in the path is not followed by two hexadecimal digits");
            }
        }
        return decodeUtf8(bytes.flip(), "a path segment");
    }

    private static String decodeUtf8(ByteBuffer bytes, String description) {
        try {
            return StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
        } catch (CharacterCodingException e) {
            throw new InvalidRequestException(description + " is not valid UTF-8");
        }
    }

    private static boolean isAscii(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) >= 0x80) {
                return false;
            }
        }
        return true;
    }
}
