package dev.untaint.runtime.http;

import dev.untaint.transport.ProcessLimits;

/**
 * What an {@link HttpServer} accepts.
 *
 * @param maxRequestLineBytes a longer request line gets 400
 * @param maxBodyBytes a larger body gets 400
 * @param maxTotalBodyBytes for all unanswered requests; beyond it, a stalled or larger upload gets 429, or else the new
 *     request
 * @param maxTotalResponseBytes for all large responses that wait for their clients; beyond it, the connection of the
 *     oldest is closed
 * @param maxConnections beyond it, the connection that has waited longest for its client gets 429, and is closed
 * @param idleTimeoutMillis a connection is closed after this long without input, or a tenth of it within a body
 */
public record HttpLimits(
        int maxRequestLineBytes,
        int maxBodyBytes,
        long maxTotalBodyBytes,
        long maxTotalResponseBytes,
        int maxConnections,
        int idleTimeoutMillis) {
    /** Larger headers get 400. */
    static final int MAX_HEADER_BYTES = 16 << 10;

    /** The heap of a parsed header, without its text. */
    static final int HEADER_OVERHEAD_BYTES = 128;

    /** Bodies up to this size have a reserve beyond {@code maxTotalBodyBytes}. */
    static final int SMALL_BODY_BYTES = 64 << 10;

    /** A connection starts no request while more output than this waits for its socket. */
    static final int WRITE_BUFFER_BYTES = 16 << 10;

    /** Returns the default limits for the given key and body sizes. Each budget is at most a quarter of the heap. */
    public static HttpLimits create(int maxKeyBytes, int maxBodyBytes) {
        long heapShareBytes = Runtime.getRuntime().maxMemory() / 4;
        return new HttpLimits(
                3 * maxKeyBytes + 4_096, // Percent-encoding triples a key.
                maxBodyBytes,
                Math.max(Math.min(64 << 20, heapShareBytes), 2L * maxBodyBytes),
                heapShareBytes,
                ProcessLimits.getMaxHttpConnections(),
                300_000);
    }
}
