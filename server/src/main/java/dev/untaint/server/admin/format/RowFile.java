package dev.untaint.server.admin.format;

import io.javalin.http.HttpStatus;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The rows of a list in a temporary file, so that a report takes no memory and a page starts at its cursor. One thread
 * at a time appends, and then finishes it. After that, any thread may read. The file is unlinked when it is opened, so
 * a crash leaves nothing behind.
 *
 * <pre>
 * row      | 32-bit length | JSON |
 * cursor   the file's id, "." and the offset of a row
 * </pre>
 */
public final class RowFile implements Closeable {
    private static final long MAX_BYTES = 4L << 30;
    private static final int MAX_ROW_BYTES = 64 << 20;
    private static final int BUFFER_BYTES = 1 << 16;

    private final String fileId = UUID.randomUUID().toString();
    private final FileChannel channel;
    private final DataOutputStream output;
    private long byteCount;
    private long rowCount;

    public RowFile(Path directory) throws IOException {
        channel = Spool.openTemporaryFile(directory);
        output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES));
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Appends the JSON of one row. */
    public void append(byte[] bytes) {
        byteCount += Integer.BYTES + (long) bytes.length;
        rowCount++;
        if (byteCount > MAX_BYTES) {
            throw ApiException.createConflict(
                    "the list exceeds the limit of " + MAX_BYTES + " bytes for pages; stream it");
        }
        try {
            output.writeInt(bytes.length);
            output.write(bytes);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    public void finish() throws IOException {
        output.flush();
    }

    /** Returns the rows that {@code filter} accepts. It may add members to them. */
    public Lists.Page readPage(@Nullable String cursor, int limit, Predicate<? super ObjectNode> filter)
            throws IOException {
        long offset = cursor == null ? 0 : parseCursor(cursor);
        BooleanSupplier isTimedOut = Lists.startPageTimer();
        DataInputStream input = new DataInputStream(new BufferedInputStream(new PositionalInput(offset), BUFFER_BYTES));
        List<ObjectNode> rows = new ArrayList<>();
        long pageBytes = 0;
        while (offset < byteCount) {
            int length = input.readInt();
            if (length <= 0 || length > Math.min(byteCount - offset, MAX_ROW_BYTES)) {
                throw ApiException.createInvalid("cursor is invalid: " + cursor);
            }
            ObjectNode row = Json.parseRow(input.readNBytes(length));
            offset += Integer.BYTES + (long) length;
            if (filter.test(row)) {
                rows.add(row);
                pageBytes += length;
            }
            if (rows.size() == limit || pageBytes >= Lists.MAX_PAGE_BYTES || isTimedOut.getAsBoolean()) {
                break;
            }
        }
        return new Lists.Page(rows, offset < byteCount ? fileId + "." + offset : null, rowCount);
    }

    private long parseCursor(String cursor) {
        if (!cursor.startsWith(fileId + ".")) {
            throw new ApiException(
                    HttpStatus.CONFLICT, "stale_cursor", "the list was computed again; start at its first page");
        }
        return Parameters.parseCount("cursor", cursor.substring(fileId.length() + 1));
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    /** Reads without the channel's own position, which concurrent pages would share. */
    private final class PositionalInput extends InputStream {
        private long position;

        PositionalInput(long position) {
            this.position = position;
        }

        @Override
        public int read() throws IOException {
            byte[] single = new byte[1];
            return read(single, 0, 1) < 0 ? -1 : single[0] & 0xFF;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            int count = channel.read(ByteBuffer.wrap(bytes, offset, length), position);
            position += Math.max(0, count);
            return count;
        }
    }
}
