package dev.untaint.server.admin;

import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RequestRows;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/** Collects rows into one {@link RowBlock} per category. One thread uses it at a time. */
final class RowBlockWriter {
    private static final int MAX_BUFFERED_BYTES = 256 << 10;

    private static final class Buffer {
        final ByteArrayOutputStream lines = new ByteArrayOutputStream();
        final JsonGenerator json = Json.MAPPER.createGenerator(lines);
        final LongArrayList requestIds = new LongArrayList();
        final LongArrayList causes = new LongArrayList();
        int rowCount;

        RowBlock createBlock(RowBlock.Category category) {
            json.close();
            byte[] compressedLines = RowBlock.compress(lines.toByteArray());
            return new RowBlock(category, rowCount, compressedLines, requestIds.toLongArray(), causes.toLongArray());
        }
    }

    private final Consumer<RowBlock> sink;
    private final Map<RowBlock.Category, Buffer> buffers = new LinkedHashMap<>();
    private long byteCount;

    RowBlockWriter(Consumer<RowBlock> sink) {
        this.sink = sink;
    }

    void addRow(RowBlock.Category category, ObjectNode row) {
        appendLine(getBuffer(category), row);
    }

    void addRequest(RowBlock.Category category, long requestId, ObjectNode row) {
        Buffer buffer = getBuffer(category);
        buffer.requestIds.add(requestId);
        appendLine(buffer, row);
    }

    /** Adds a request without a line. */
    void addRequestId(RowBlock.Category category, long requestId) {
        getBuffer(category).requestIds.add(requestId);
        byteCount += Long.BYTES;
    }

    /** {@code row} describes the member's root call, and is null if the group lacks its origin. */
    void addMember(long requestId, long cause, @Nullable ObjectNode row) {
        Buffer buffer = getBuffer(
                row == null
                        ? RowBlock.Category.of(RowBlock.Kind.UNDESCRIBED_MEMBER)
                        : RowBlock.Category.of(
                                RowBlock.Kind.MEMBER, Json.getText(row, "service"), Json.getText(row, "handler")));
        buffer.requestIds.add(requestId);
        buffer.causes.add(cause);
        if (row != null) {
            appendLine(buffer, RequestRows.addCause(row, cause));
        }
    }

    void flush() {
        buffers.forEach((category, buffer) -> sink.accept(buffer.createBlock(category)));
        buffers.clear();
        byteCount = 0;
    }

    private Buffer getBuffer(RowBlock.Category category) {
        if (byteCount >= MAX_BUFFERED_BYTES) {
            flush();
        }
        return buffers.computeIfAbsent(category, _ -> new Buffer());
    }

    private void appendLine(Buffer buffer, ObjectNode row) {
        int previousSize = buffer.lines.size();
        Json.writeLine(buffer.json, row);
        buffer.json.flush();
        buffer.rowCount++;
        byteCount += buffer.lines.size() - previousSize;
    }
}
