package dev.untaint.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Arrays;
import java.util.Map;

/** Collects one request's body within a {@link BufferBudget}. Confined to the event loop. */
final class RequestBuffer {
    private static final byte[] EMPTY_BODY = new byte[0];
    private static final int HEAD_OVERHEAD_BYTES = 1_024;

    private final BufferBudget.Reservation reservation;
    private final int maxBodyBytes;
    /** Negative for a chunked body. */
    private final long declaredBytes;

    private byte[] body = EMPTY_BODY;
    private int bodyBytes;
    private long headBytes;

    RequestBuffer(BufferBudget.Reservation reservation, HttpRequest head, int maxBodyBytes) {
        this.reservation = reservation;
        this.maxBodyBytes = maxBodyBytes;
        declaredBytes = head.decoderResult().isFailure() ? 0 : HttpUtil.getContentLength(head, -1L);
    }

    /** Returns whether the declared length, or the body with {@code chunkBytes} more, is past the limit. */
    boolean exceedsLimit(int chunkBytes) {
        return declaredBytes > maxBodyBytes || chunkBytes > maxBodyBytes - bodyBytes;
    }

    /** Returns the approximate heap size of the parsed {@code head}. */
    static long estimateHeadBytes(HttpRequest head) {
        long bytes = HEAD_OVERHEAD_BYTES + (long) head.uri().length();
        for (Map.Entry<String, String> header : head.headers()) {
            bytes += HttpLimits.HEADER_OVERHEAD_BYTES
                    + header.getKey().length()
                    + header.getValue().length();
        }
        return bytes;
    }

    /** Counts the head of a pipelined request. {@link RequestQueue} and the connection limit bound the other heads. */
    boolean tryReserveHead(HttpRequest head) {
        long bytes = estimateHeadBytes(head);
        if (!reservation.tryResize(bytes, bytes)) {
            return false;
        }
        headBytes = bytes;
        return true;
    }

    /** The array grows with what has arrived, so a declared length alone allocates nothing. */
    boolean tryAppend(ByteBuf chunk) {
        int newBodyBytes = bodyBytes + chunk.readableBytes();
        if (newBodyBytes > body.length) {
            long maxCapacity = declaredBytes < 0 ? maxBodyBytes : declaredBytes;
            int capacity = (int) Math.max(newBodyBytes, Math.min(2L * body.length, maxCapacity));
            boolean mayStaySmall = declaredBytes < 0 && capacity <= HttpLimits.SMALL_BODY_BYTES;
            if (!reservation.tryResize(headBytes + capacity, headBytes + (mayStaySmall ? capacity : maxCapacity))) {
                return false;
            }
            body = Arrays.copyOf(body, capacity);
        }
        chunk.readBytes(body, bodyBytes, chunk.readableBytes());
        bodyBytes = newBodyBytes;
        return true;
    }

    byte[] getBody() {
        if (body.length != bodyBytes) {
            body = Arrays.copyOf(body, bodyBytes);
        }
        return body;
    }

    void discardBody() {
        body = EMPTY_BODY;
        bodyBytes = 0;
    }
}
