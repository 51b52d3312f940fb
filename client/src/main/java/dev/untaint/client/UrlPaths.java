package dev.untaint.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;

/** Builds URL paths from arbitrary text. */
public final class UrlPaths {
    private UrlPaths() {}

    /** Percent-encodes one segment. Dots are encoded too, or the segment {@code ..} would be normalized away. */
    public static String encodeSegment(String text) {
        return URLEncoder.encode(requireUnicode(text), UTF_8)
                .replace("+", "%20")
                .replace(".", "%2E");
    }

    /** UTF-8 would turn an unpaired surrogate into a question mark. */
    static String requireUnicode(String text) {
        if (!UTF_8.newEncoder().canEncode(text)) {
            throw new IllegalArgumentException("a name or a body has an unpaired surrogate");
        }
        return text;
    }
}
