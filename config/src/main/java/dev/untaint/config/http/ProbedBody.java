package dev.untaint.config.http;

import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * The body of another node's response, whose reads fail once that node is paused or cut off. A timeout would not do,
 * because a scan may send nothing for minutes. So while a read blocks, the node is probed. One thread reads at a time.
 */
final class ProbedBody extends InputStream {
    private final InputStream body;
    private final String nodeName;
    private final Probe probe;
    private volatile @Nullable IOException probeFailure;

    ProbedBody(InputStream body, String nodeName, Probe probe) {
        this.body = body;
        this.nodeName = nodeName;
        this.probe = probe;
    }

    @Override
    public int read() throws IOException {
        byte[] bytes = readNBytes(1);
        return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (body.available() > 0) {
            return readUnlessFailed(target, offset, length);
        }
        Thread prober = probe.startThread(this::closeAfterFailure);
        try {
            return readUnlessFailed(target, offset, length);
        } finally {
            prober.interrupt();
        }
    }

    @Override
    public void close() throws IOException {
        body.close();
    }

    /** A body that the prober has closed must never look complete. */
    private int readUnlessFailed(byte[] target, int offset, int length) throws IOException {
        int byteCount;
        try {
            byteCount = body.read(target, offset, length);
        } catch (IOException error) {
            throwIfProbeFailed();
            throw error;
        }
        throwIfProbeFailed();
        return byteCount;
    }

    private void throwIfProbeFailed() throws IOException {
        if (probeFailure != null) {
            throw new IOException(nodeName + " stopped answering during its response", probeFailure);
        }
    }

    private void closeAfterFailure(IOException failure) {
        probeFailure = failure;
        try {
            body.close();
        } catch (IOException error) {
            failure.addSuppressed(error);
        }
    }
}
