package dev.untaint.server.admin.http;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Writes a response's body only while its call's {@link Guard} has passed within the last second. A client can read as
 * slowly as it likes, so the check at the call's start does not suffice. One thread at a time.
 */
public final class GuardedResponse extends HttpServletResponseWrapper {
    /** Jetty's status for closing the connection without the last chunk. */
    public static final int ABORT_STATUS = -1;

    private static final String GUARD_ATTRIBUTE = "response-guard";
    private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int MAX_WRITE_BYTES = 256 << 10;

    /** Throws if the client may get no more data. */
    @FunctionalInterface
    public interface Guard {
        void check() throws IOException, InterruptedException;
    }

    private final ServletRequest request;
    private long checkNanos = System.nanoTime();
    private @Nullable ServletOutputStream output;

    GuardedResponse(ServletRequest request, HttpServletResponse response) {
        super(response);
        this.request = request;
    }

    public static void setGuard(Context context, Guard guard) {
        context.attribute(GUARD_ATTRIBUTE, guard);
    }

    @Override
    public ServletOutputStream getOutputStream() throws IOException {
        if (output == null) {
            output = new GuardedStream(super.getOutputStream());
        }
        return output;
    }

    /** An error's body passes, since it may be that of the failed check. */
    private void checkIfDue() throws IOException {
        long nowNanos = System.nanoTime();
        if (nowNanos - checkNanos >= CHECK_INTERVAL_NANOS
                && getStatus() < HttpStatus.BAD_REQUEST.getCode()
                && request.getAttribute(GUARD_ATTRIBUTE) instanceof Guard guard) {
            try {
                runGuard(guard);
            } catch (IOException | RuntimeException error) {
                if (isCommitted()) {
                    sendError(ABORT_STATUS); // No handler is left for a body that follows the last one.
                }
                throw error;
            }
            checkNanos = System.nanoTime();
        }
    }

    private static void runGuard(Guard guard) throws IOException {
        try {
            guard.check();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the check of the response's token was interrupted");
        }
    }

    private final class GuardedStream extends ServletOutputStream {
        private final ServletOutputStream target;

        GuardedStream(ServletOutputStream target) {
            this.target = target;
        }

        @Override
        public void write(int value) throws IOException {
            checkIfDue();
            target.write(value);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            for (int writtenCount = 0; writtenCount < length; writtenCount += MAX_WRITE_BYTES) {
                checkIfDue();
                target.write(bytes, offset + writtenCount, Math.min(MAX_WRITE_BYTES, length - writtenCount));
            }
        }

        @Override
        public void flush() throws IOException {
            target.flush();
        }

        @Override
        public void close() throws IOException {
            target.close();
        }

        @Override
        public boolean isReady() {
            return target.isReady();
        }

        @Override
        public void setWriteListener(WriteListener listener) {
            target.setWriteListener(listener);
        }
    }
}
