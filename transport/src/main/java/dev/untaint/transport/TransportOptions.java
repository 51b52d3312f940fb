package dev.untaint.transport;

/**
 * The limits of a {@link Transport}.
 *
 * @param maxConnections beyond this many, the least recently used connection is closed; beyond twice as many, inbound
 *     connections are refused
 * @param maxMessageBytes a larger message is dropped and reported
 * @param maxBufferedBytes a message is dropped and reported while this much is waiting to be written to its peer
 * @param silenceTimeoutMillis a connection whose peer answers neither a handshake nor a ping for this long is closed
 * @param idleTimeoutMillis a connection without messages for this long is closed, without loss
 */
public record TransportOptions(
        int maxConnections,
        int maxMessageBytes,
        int maxBufferedBytes,
        int silenceTimeoutMillis,
        int idleTimeoutMillis) {
    /** For a service shard, which talks to one log group and to the shards that it calls. */
    public static final TransportOptions SHARD = new TransportOptions(1_024, 64 << 20, 64 << 20, 4_000, 120_000);

    /** For a log node, which talks to every shard of its group. */
    public static final TransportOptions LOG_NODE = new TransportOptions(4_096, 64 << 20, 64 << 20, 4_000, 120_000);
}
