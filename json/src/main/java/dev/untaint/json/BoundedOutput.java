package dev.untaint.json;

import java.io.ByteArrayOutputStream;
import tools.jackson.core.exc.StreamConstraintsException;

/** Stops a generator whose JSON no message could carry, before it fills the heap. Not thread-safe. */
final class BoundedOutput extends ByteArrayOutputStream {
    static final long MAX_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if ((long) count + length > MAX_BYTES) {
            throw new StreamConstraintsException("its size exceeds the limit max_json_bytes: " + MAX_BYTES);
        }
        super.write(bytes, offset, length);
    }
}
