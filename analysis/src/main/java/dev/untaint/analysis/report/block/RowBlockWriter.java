package dev.untaint.analysis.report.block;

import dev.untaint.model.selector.FoundRequest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Collects rows into one {@link RowBlock} per category. One thread uses it at a time. */
public final class RowBlockWriter {
    private static final int MAX_BUFFERED_BYTES = 256 << 10;

    private static final class Buffer {
        final ByteArrayOutputStream lines = new ByteArrayOutputStream();
        final LongArrayList requestIds = new LongArrayList();
        final LongArrayList details = new LongArrayList();
        int rowCount;

        RowBlock createBlock(RowBlock.Category category) {
            byte[] compressedLines = RowBlock.compress(lines.toByteArray());
            return new RowBlock(category, rowCount, compressedLines, requestIds.toLongArray(), details.toLongArray());
        }
    }

    private final ReportRow.Encoder encoder;
    private final Consumer<ReportBlock> sink;
    private final Map<RowBlock.Category, Buffer> buffers = new LinkedHashMap<>();
    private long byteCount;

    RowBlockWriter(ReportRow.Encoder encoder, Consumer<ReportBlock> sink) {
        this.encoder = encoder;
        this.sink = sink;
    }

    public void addRow(RowBlock.Category category, ReportRow row) {
        appendLine(getBuffer(category), row);
    }

    public void addRequest(RowBlock.Category category, long requestId, ReportRow row) {
        Buffer buffer = getBuffer(category);
        buffer.requestIds.add(requestId);
        appendLine(buffer, row);
    }

    /** {@code timeMillis} is 0 if it is unknown. */
    public void addStopped(RowBlock.Category category, long timeMillis, ReportRow.Stopped row) {
        Buffer buffer = getBuffer(category);
        buffer.requestIds.add(row.requestId());
        buffer.details.add(timeMillis);
        appendLine(buffer, row);
    }

    /** Adds a request without a line. */
    public void addRequestId(RowBlock.Category category, long requestId) {
        getBuffer(category).requestIds.add(requestId);
        byteCount += Long.BYTES;
    }

    public void addMember(ReportRow.Member member) {
        FoundRequest.RootCall call =
                member.origin() == null ? null : member.origin().rootCall();
        Buffer buffer = getBuffer(
                call == null
                        ? RowBlock.Category.of(RowBlock.Kind.UNDESCRIBED_MEMBER)
                        : RowBlock.Category.of(RowBlock.Kind.MEMBER, call.service(), call.handler()));
        buffer.requestIds.add(member.requestId());
        buffer.details.add(member.cause());
        if (call != null) {
            appendLine(buffer, member);
        }
    }

    public void flush() {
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

    private void appendLine(Buffer buffer, ReportRow row) {
        int previousSize = buffer.lines.size();
        buffer.lines.writeBytes(encoder.encodeRow(row));
        buffer.lines.write('\n');
        buffer.rowCount++;
        byteCount += buffer.lines.size() - previousSize;
    }
}
