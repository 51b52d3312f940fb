package dev.untaint.server.admin.http;

import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.component.LifeCycle;

/**
 * Bounds the admin server's connections and unfinished uploads. At either limit it closes the connection that has
 * waited longest for its client. Jetty's own limit stops accepting instead, which fails health checks. Thread-safe.
 */
public final class ConnectionLimiter implements Connection.Listener {
    private static final int ACCEPT_QUEUE_SIZE = 1_024;

    private final int maxConnections;
    private final long maxBodyBytes;
    private final long maxUploadBytes;
    private final SequencedSet<Connection> waiting = new LinkedHashSet<>();
    /** The connections with an authenticated call whose body has arrived. */
    private final Set<Connection> running = new HashSet<>();

    private final SequencedMap<Connection, Long> uploads = new LinkedHashMap<>();
    private long uploadBytes;

    public ConnectionLimiter(int maxConnections, long maxBodyBytes, long maxUploadBytes) {
        this.maxConnections = maxConnections;
        this.maxBodyBytes = maxBodyBytes;
        this.maxUploadBytes = Math.max(maxUploadBytes, 2 * maxBodyBytes);
    }

    /** The access control must be registered first. */
    public void register(JavalinConfig config) {
        config.jetty.modifyServer(server -> server.addEventListener(new LifeCycle.Listener() {
            @Override
            public void lifeCycleStarting(LifeCycle event) {
                for (Connector connector : server.getConnectors()) {
                    ((ServerConnector) connector).setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
                    connector
                            .getConnectionFactory(HttpConnectionFactory.class)
                            .addEventListener(ConnectionLimiter.this);
                }
            }
        }));
        config.routes.before("/v1/*", this::startCall);
        config.routes.after(context -> markWaiting(getConnection(context)));
    }

    @Override
    public void onOpened(Connection connection) {
        closeAll(addConnection(connection));
    }

    @Override
    public synchronized void onClosed(Connection connection) {
        waiting.remove(connection);
        running.remove(connection);
    }

    private void startCall(Context context) {
        Connection connection = getConnection(context);
        long bytes =
                context.header(Header.TRANSFER_ENCODING) == null ? context.req().getContentLengthLong() : maxBodyBytes;
        if (bytes > 0) {
            closeAll(addUpload(connection, Math.min(bytes, maxBodyBytes)));
            try {
                context.bodyAsBytes(); // The context caches it.
            } finally {
                removeUpload(connection);
            }
        }
        markRunning(connection);
    }

    /** Returns the connections to close. */
    private synchronized List<Connection> addConnection(Connection connection) {
        boolean isFull = waiting.size() + running.size() >= maxConnections && !waiting.isEmpty();
        waiting.add(connection);
        return isFull ? List.of(waiting.removeFirst()) : List.of();
    }

    /** Returns the connections to close. */
    private synchronized List<Connection> addUpload(Connection connection, long bytes) {
        uploads.put(connection, bytes);
        uploadBytes += bytes;
        List<Connection> evicted = new ArrayList<>();
        while (uploadBytes > maxUploadBytes) {
            Connection oldest = uploads.firstEntry().getKey();
            removeUpload(oldest);
            evicted.add(oldest);
        }
        return evicted;
    }

    private synchronized void removeUpload(Connection connection) {
        Long bytes = uploads.remove(connection);
        uploadBytes -= bytes == null ? 0 : bytes;
    }

    private synchronized void markRunning(Connection connection) {
        if (waiting.remove(connection)) {
            running.add(connection);
        }
    }

    private synchronized void markWaiting(Connection connection) {
        if (running.remove(connection) || waiting.contains(connection)) {
            waiting.addLast(connection);
        }
    }

    private static void closeAll(List<Connection> connections) {
        connections.forEach(connection -> connection.getEndPoint().close());
    }

    private static Connection getConnection(Context context) {
        return ServletContextRequest.getServletContextRequest(context.req())
                .getConnectionMetaData()
                .getConnection();
    }
}
