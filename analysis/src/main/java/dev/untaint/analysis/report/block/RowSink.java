package dev.untaint.analysis.report.block;

/** Receives the rows of a combined list. */
public interface RowSink {
    /** {@code line} has no line feed. */
    void addLine(byte[] line);

    /** Adds all rows of {@code block}. A sink that stores them need not decompress it. */
    default void addBlock(RowBlock block) {
        block.forEachLine(this::addLine);
    }
}
