package dev.untaint.transport;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The connections of one {@link Transport}, within its {@link ConnectionLimits}. Confined to the event loop.
 *
 * <p>Below the hard limit only idle connections are closed. A node with more active peers than the soft limit would
 * otherwise reconnect for most messages: see journal/connections.md. Every close here is without loss.
 */
final class ConnectionTable {
    private final ConnectionLimits limits;
    private final Set<Connection> connections = new HashSet<>();
    private long useCount;

    ConnectionTable(ConnectionLimits limits) {
        this.limits = limits;
    }

    int getCount() {
        return connections.size();
    }

    /** Returns a number that is greater than all earlier ones, by which connections order their last uses. */
    long nextUseSequence() {
        return ++useCount;
    }

    /** Connections that are opening or closing cannot be evicted, so they may exceed the hard limit by its size. */
    boolean canAccept() {
        return connections.size() < 2 * limits.hardLimit();
    }

    void add(Connection connection) {
        connections.add(connection);
    }

    void remove(Connection connection) {
        connections.remove(connection);
    }

    /** Called for each connection that opens. Beyond the hard limit, it closes the least recently used one. */
    void enforceHardLimit() {
        if (connections.size() > limits.hardLimit()) {
            List<Connection> open =
                    connections.stream().filter(Connection::isOpen).toList();
            if (open.size() > limits.hardLimit()) {
                Collections.min(open, Comparator.comparingLong(Connection::getLastUseSequence))
                        .drain();
            }
        }
    }

    void tick(int elapsedMillis) {
        int surplusCount = connections.size() - limits.softLimit();
        for (Connection connection : List.copyOf(connections)) {
            connection.tick(elapsedMillis);
            int timeoutMillis = surplusCount > 0 ? limits.surplusIdleTimeoutMillis() : limits.idleTimeoutMillis();
            if (connection.isOpen() && connection.getIdleMillis() > timeoutMillis) {
                connection.drain();
                surplusCount--;
            }
        }
    }

    void discardAll() {
        List.copyOf(connections).forEach(Connection::discard);
    }
}
