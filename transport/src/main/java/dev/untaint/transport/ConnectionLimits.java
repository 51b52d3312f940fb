package dev.untaint.transport;

/**
 * How many connections a node keeps, and for how long.
 *
 * @param softLimit beyond this many connections, {@code surplusIdleTimeoutMillis} applies
 * @param hardLimit beyond this many, the least recently used connection is closed; at twice as many, inbound
 *     connects wait
 * @param idleTimeoutMillis a connection without messages for this long is closed
 */
public record ConnectionLimits(int softLimit, int hardLimit, int idleTimeoutMillis, int surplusIdleTimeoutMillis) {
    public static final ConnectionLimits DEFAULT = new ConnectionLimits(1_024, 8_192, 120_000, 10_000);
}
