package dev.untaint.server.admin.http;

import dev.untaint.server.admin.format.Spool;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Header;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;

/**
 * Keeps the end of a connection from delimiting a response, because a list that breaks off would then look complete.
 * HTTP/1.1 gets chunks even if it asks to close the connection. HTTP/1.0, which has no chunks, gets the response once
 * it is complete, with its length.
 */
public final class ResponseFraming implements Filter {
    private final Path directory;

    private ResponseFraming(Path directory) {
        this.directory = directory;
    }

    /** {@code directory} is for temporary files. */
    public static void register(JavalinConfig config, Path directory) {
        config.jetty.modifyServletContextHandler(handler ->
                handler.addFilter(new ResponseFraming(directory), "/v1/*", EnumSet.of(DispatcherType.REQUEST)));
    }

    @Override
    public void doFilter(ServletRequest request, ServletResponse servletResponse, FilterChain chain)
            throws IOException, ServletException {
        HttpServletResponse response = new GuardedResponse(request, (HttpServletResponse) servletResponse);
        if (!request.getProtocol().equals("HTTP/1.0")) {
            if (((HttpServletRequest) request).getHeader(Header.CONNECTION) != null) {
                response.setHeader(Header.TRANSFER_ENCODING, "chunked");
            }
            chain.doFilter(request, response);
            return;
        }
        try (Spool body = new Spool(directory)) {
            chain.doFilter(request, new SpooledResponse(response, body));
            response.setContentLengthLong(body.getByteCount());
            body.openInput().transferTo(response.getOutputStream());
        }
    }

    /** Stays uncommitted, so a failure at any point replaces the body with its error. */
    private static final class SpooledResponse extends HttpServletResponseWrapper {
        private final Spool body;

        SpooledResponse(HttpServletResponse response, Spool body) {
            super(response);
            this.body = body;
        }

        @Override
        public void flushBuffer() {}

        @Override
        public void resetBuffer() {
            body.close();
        }

        @Override
        public ServletOutputStream getOutputStream() {
            return new ServletOutputStream() {
                @Override
                public void write(int value) {
                    write(new byte[] {(byte) value}, 0, 1);
                }

                @Override
                public void write(byte[] bytes, int offset, int length) {
                    body.append(bytes, offset, length);
                }

                @Override
                public boolean isReady() {
                    return true;
                }

                @Override
                public void setWriteListener(WriteListener listener) {
                    throw new IllegalStateException("the response is not asynchronous");
                }
            };
        }
    }
}
