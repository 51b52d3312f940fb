package dev.untaint.server.admin.routing;

import dev.untaint.control.coordinator.AdminRecords;
import dev.untaint.control.coordinator.AuditEntry;
import dev.untaint.server.admin.format.ApiException;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.util.BufferUtil;

/**
 * Refuses a change that has waited in a paused node or in the network. Its client may have repeated it on another node,
 * and an operator may have reverted it since, so it must not take effect now.
 */
public final class StaleCalls {
    /** The sequence of the newest audit entry, as the client read it before it sent the call. */
    static final String SEQUENCE_HEADER = "Untaint-Audit-Sequence";

    private StaleCalls() {}

    /** Throws 503 if the client has closed its connection. */
    public static void requireConnectedClient(Context context) {
        context.bodyAsBytes();
        int byteCount;
        try {
            // Jetty does not read from a connection while its call runs, so it has not seen the end of the stream.
            byteCount = ServletContextRequest.getServletContextRequest(context.req())
                    .getConnectionMetaData()
                    .getConnection()
                    .getEndPoint()
                    .fill(BufferUtil.allocate(1));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        if (byteCount < 0) {
            throw ApiException.createUnavailable("the client has closed its connection, so the call is dropped");
        } else if (byteCount > 0) {
            // The byte belongs to a pipelined call, which its client must send again.
            context.header(Header.CONNECTION, "close");
        }
    }

    /** Returns the sequence of the newest audit entry, or 0. */
    public static long getLastSequence(AdminRecords records) {
        List<AuditEntry> newest = records.listAuditEntries(Long.MAX_VALUE, 1);
        return newest.isEmpty() ? 0 : newest.getFirst().sequence();
    }
}
