package dev.untaint.server.admin.format;

import dev.untaint.analysis.report.block.RowBlock;
import dev.untaint.analysis.report.block.RowSink;
import io.javalin.http.HttpStatus;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The rows of a list in a temporary file, as the zstd frames in which the groups sent them. So a report takes little
 * memory, and only the pages that someone reads are decompressed. One thread at a time adds rows, and then finishes
 * it. After that, any thread may read. The file is unlinked when it is opened, so a crash leaves nothing behind.
 *
 * <p>A cursor is the file's id, "." and the index of a row.
 */
public final class RowFile implements RowSink, Closeable {
    private static final long MAX_BYTES = 4L << 30;
    private static final int MAX_BUFFERED_BYTES = 256 << 10;

    private final String fileId = UUID.randomUUID().toString();
    private final FileChannel channel;
    private final ByteArrayOutputStream bufferedLines = new ByteArrayOutputStream();

    /** For each frame, and for the end of the file. */
    private final LongArrayList frameOffsets = LongArrayList.of(0);

    private final LongArrayList firstRowIndexes = LongArrayList.of(0);
    private long rowCount;

    public RowFile(Path directory) throws IOException {
        channel = Spool.openTemporaryFile(directory);
    }

    public long getRowCount() {
        return rowCount;
    }

    @Override
    public void addLine(byte[] line) {
        bufferedLines.writeBytes(line);
        bufferedLines.write('\n');
        rowCount++;
        if (bufferedLines.size() >= MAX_BUFFERED_BYTES) {
            finish();
        }
    }

    @Override
    public void addBlock(RowBlock block) {
        if (block.rowCount() > 0) {
            finish();
            rowCount += block.rowCount();
            writeFrame(block.compressedLines());
        }
    }

    /** Writes the buffered rows. */
    public void finish() {
        if (bufferedLines.size() > 0) {
            writeFrame(RowBlock.compress(bufferedLines.toByteArray()));
            bufferedLines.reset();
        }
    }

    /** Returns the rows that {@code filter} accepts. It may add members to them. */
    public Lists.Page readPage(@Nullable String cursor, int limit, Predicate<? super ObjectNode> filter)
            throws IOException {
        long index = cursor == null ? 0 : parseCursor(cursor);
        BooleanSupplier isTimedOut = Lists.startPageTimer();
        ArrayDeque<byte[]> lines = new ArrayDeque<>();
        List<ObjectNode> rows = new ArrayList<>();
        long pageBytes = 0;
        while (index < rowCount) {
            if (lines.isEmpty()) {
                readFrame(index, lines::add);
            }
            byte[] line = lines.remove();
            ObjectNode row = Json.parseRow(line);
            index++;
            if (filter.test(row)) {
                rows.add(row);
                pageBytes += line.length;
            }
            if (rows.size() == limit || pageBytes >= Lists.MAX_PAGE_BYTES || isTimedOut.getAsBoolean()) {
                break;
            }
        }
        return new Lists.Page(rows, index < rowCount ? fileId + "." + index : null, rowCount);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void writeFrame(byte[] frame) {
        frameOffsets.add(frameOffsets.topLong() + frame.length);
        firstRowIndexes.add(rowCount);
        if (frameOffsets.topLong() > MAX_BYTES) {
            throw ApiException.createConflict(
                    "the list exceeds the limit of " + MAX_BYTES + " bytes for pages; stream it");
        }
        try {
            Channels.newOutputStream(channel).write(frame);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Passes on the lines from the row {@code rowIndex} to the end of its frame. */
    private void readFrame(long rowIndex, Consumer<byte[]> sink) throws IOException {
        int found = Arrays.binarySearch(firstRowIndexes.elements(), 0, firstRowIndexes.size(), rowIndex);
        int frame = found >= 0 ? found : ~found - 1;
        long offset = frameOffsets.getLong(frame);
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(frameOffsets.getLong(frame + 1) - offset));
        while (bytes.hasRemaining()) {
            if (channel.read(bytes, offset + bytes.position()) < 0) {
                throw new EOFException("the file of a report ends before offset " + frameOffsets.getLong(frame + 1));
            }
        }
        RowBlock.forEachLine(bytes.array(), index -> firstRowIndexes.getLong(frame) + index >= rowIndex, sink);
    }

    private long parseCursor(String cursor) {
        if (!cursor.startsWith(fileId + ".")) {
            throw new ApiException(
                    HttpStatus.CONFLICT, "stale_cursor", "the list was computed again; start at its first page");
        }
        long index = Parameters.parseCount("cursor", cursor.substring(fileId.length() + 1));
        if (index >= rowCount) {
            throw ApiException.createInvalid("cursor is invalid: " + cursor);
        }
        return index;
    }
}
