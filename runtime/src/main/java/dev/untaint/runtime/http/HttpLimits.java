package dev.untaint.runtime.http;

/**
 * What an {@link HttpServer} accepts.
 *
 * @param maxRequestLineBytes a longer request line gets 400
 * @param maxBodyBytes a larger body gets 400
 * @param maxTotalBodyBytes a request gets 429 if the bodies of all unanswered requests would exceed this
 * @param maxConnections a further connection gets 429, and is closed
 * @param idleTimeoutMillis a connection is closed after this long without input, or a tenth of it within a body
 */
public record HttpLimits(
        int maxRequestLineBytes, int maxBodyBytes, long maxTotalBodyBytes, int maxConnections, int idleTimeoutMillis) {
    /** Larger headers get 400. */
    static final int MAX_HEADER_BYTES = 16 << 10;

    /** A connection is not read while it has this many unanswered requests. */
    static final int MAX_PIPELINE_DEPTH = 128;

    /** Returns the default limits for the given key and body sizes. Bodies get at most a quarter of the heap. */
    public static HttpLimits create(int maxKeyBytes, int maxBodyBytes) {
        long totalBodyBytes = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 4);
        // Percent-encoding triples a key.
        return new HttpLimits(
                3 * maxKeyBytes + 4_096, maxBodyBytes, Math.max(totalBodyBytes, 2L * maxBodyBytes), 16_384, 300_000);
    }
}
