package dev.untaint.model.record;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A W3C trace id. All zeros means that the request had none. */
public record TraceId(long high, long low) implements Comparable<TraceId> {
    public static final TraceId NONE = new TraceId(0, 0);

    /** Returns null if {@code text} is not 32 hexadecimal digits. */
    public static @Nullable TraceId parse(String text) {
        if (text.length() != 32 || !text.chars().allMatch(HexFormat::isHexDigit)) {
            return null;
        }
        return new TraceId(HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32));
    }

    @Override
    public int compareTo(TraceId other) {
        return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
    }
}
