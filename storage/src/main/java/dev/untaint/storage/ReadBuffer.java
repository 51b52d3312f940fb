package dev.untaint.storage;

import dev.untaint.model.codec.ByteReader;

/** A reusable, verified copy of a range of a file. Not thread-safe. */
final class ReadBuffer {
    private byte[] bytes = new byte[0];

    final ByteReader reader = new ByteReader(bytes);

    /** Returns {@link #reader}, at the start of the copy. */
    ByteReader load(MappedFile file, long position, int length) {
        if (length > bytes.length) {
            bytes = new byte[Math.max(length, 2 * bytes.length)];
        }
        file.copyTo(position, bytes, 0, length);
        reader.reset(bytes, 0, length);
        return reader;
    }
}
