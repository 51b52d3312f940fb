package dev.untaint.transport;

/**
 * The limits of a {@link Transport}.
 *
 * @param maxMessageBytes a larger message is dropped and reported
 * @param maxBufferedBytes a message is dropped and reported while this much is waiting to be written to its peer
 * @param silenceTimeoutMillis a connection whose peer answers neither a handshake nor a ping for this long is closed
 */
public record TransportOptions(
        ConnectionLimits connectionLimits, int maxMessageBytes, int maxBufferedBytes, int silenceTimeoutMillis) {
    public static final TransportOptions DEFAULT =
            new TransportOptions(ConnectionLimits.DEFAULT, 64 << 20, 64 << 20, 4_000);
}
