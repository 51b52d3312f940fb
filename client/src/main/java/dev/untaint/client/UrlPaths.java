package dev.untaint.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;

/** Builds URL paths from arbitrary text. */
public final class UrlPaths {
    private UrlPaths() {}

    /** Percent-encodes one segment. Dots are encoded too, or the segment {@code ..} would be normalized away. */
    public static String encodeSegment(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20").replace(".", "%2E");
    }
}
