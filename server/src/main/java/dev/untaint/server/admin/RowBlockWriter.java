package dev.untaint.server.admin;

import dev.untaint.core.codec.ByteWriter;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RequestRows;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Collects rows into one {@link RowBlock} per category. One thread uses it at a time. */
final class RowBlockWriter {
    private static final int MAX_BUFFERED_BYTES = 256 << 10;

    private static final class Buffer {
        final ByteWriter lines = new ByteWriter();
        final LongArrayList requestIds = new LongArrayList();
        final LongArrayList causes = new LongArrayList();
        int rowCount;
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
        buffers.forEach((category, buffer) -> sink.accept(new RowBlock(
                category,
                buffer.rowCount,
                RowBlock.compress(buffer.lines.toByteArray()),
                buffer.requestIds.toLongArray(),
                buffer.causes.toLongArray())));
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
        byte[] line = Json.MAPPER.writeValueAsBytes(row);
        buffer.lines.writeRaw(line, 0, line.length);
        buffer.lines.writeByte('\n');
        buffer.rowCount++;
        byteCount += line.length;
    }
}
