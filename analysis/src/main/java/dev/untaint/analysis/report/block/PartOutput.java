package dev.untaint.analysis.report.block;

import java.util.function.Consumer;

/** Where one log group's part of a report goes. Any thread may call {@code sink}. */
public record PartOutput(ReportRow.Encoder encoder, Consumer<ReportBlock> sink) {
    public RowBlockWriter createWriter() {
        return new RowBlockWriter(encoder, sink);
    }

    public void addBlock(ReportBlock block) {
        sink.accept(block);
    }
}
