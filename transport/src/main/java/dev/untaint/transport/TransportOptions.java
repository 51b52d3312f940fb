package dev.untaint.transport;

/**
 * The limits of a {@link Transport}.
 *
 * @param maxMessageBytes a larger message is dropped and reported
 * @param maxBufferedBytes a large message is rejected while this much is waiting to be written to its peer. Small
 *     ones have a reserve of the same size.
 * @param silenceTimeoutMillis a connection whose peer answers neither a handshake nor a ping for this long is closed
 */
public record TransportOptions(
        ConnectionLimits connectionLimits, int maxMessageBytes, int maxBufferedBytes, int silenceTimeoutMillis) {
    public static final TransportOptions DEFAULT =
            new TransportOptions(ConnectionLimits.DEFAULT, 64 << 20, 64 << 20, 4_000);
}
