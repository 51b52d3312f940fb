package dev.untaint.oracle;

import java.time.Instant;
import java.util.HexFormat;

/** The format of request ids: {@code r} and 16 hex digits, of which bits 23-62 hold the creation time. */
public final class RequestIds {
    /** The parent of a request that a client sent. */
    public static final long NONE = 0;

    private static final int TEXT_LENGTH = 17;
    private static final int TIME_SHIFT = 23;
    private static final long ORIGIN_MILLIS =
            Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

    private RequestIds() {}

    public static long parse(String text) {
        if (text.length() != TEXT_LENGTH || text.charAt(0) != 'r') {
            throw new IllegalArgumentException("request id '" + text + "' is not 'r' followed by 16 hex digits");
        }
        return HexFormat.fromHexDigitsToLong(text, 1, TEXT_LENGTH);
    }

    public static String format(long requestId) {
        return "r" + HexFormat.of().toHexDigits(requestId);
    }

    /** Returns the creation time in milliseconds since the Unix epoch. */
    public static long getTimeMillis(long requestId) {
        return ORIGIN_MILLIS + ((requestId & Long.MAX_VALUE) >>> TIME_SHIFT);
    }

    /** Returns the id or timestamp that is {@code millis} later than {@code id}. */
    public static long addMillis(long id, long millis) {
        return id + (millis << TIME_SHIFT);
    }
}
