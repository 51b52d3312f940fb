package dev.untaint.cli.incident;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Cuts a stream into batches of whole lines without decoding it, so that the server can name a line with bad bytes. */
final class LineBatches {
    private final InputStream input;
    private final long firstLine;
    private final long endLine;
    private final int fullBytes;
    private final int maxLineBytes;
    private long nextLine = 1;

    LineBatches(InputStream input, long firstLine, long endLine, int fullBytes, int maxLineBytes) {
        this.endLine = endLine;
        this.input = new BufferedInputStream(input);
        this.firstLine = firstLine;
        this.fullBytes = fullBytes;
        this.maxLineBytes = maxLineBytes;
    }

    /** Returns the number of the line after the last batch. */
    long getNextLine() {
        return nextLine;
    }

    /** Returns about {@code fullBytes} from {@code firstLine} up to {@code endLine}, or nothing at the end. */
    byte[] readBatch() throws IOException {
        while (true) {
            byte[] lines = nextLine < endLine ? readLines() : new byte[0];
            int start = 0;
            int end = 0;
            for (; end < lines.length && nextLine < endLine; end++) {
                if (lines[end] == '\n' || end == lines.length - 1) {
                    start = ++nextLine <= firstLine ? end + 1 : start;
                }
            }
            if (start < end || lines.length == 0) {
                return Arrays.copyOfRange(lines, start, end);
            }
        }
    }

    private byte[] readLines() throws IOException {
        var lines = new ByteArrayOutputStream();
        lines.writeBytes(input.readNBytes(fullBytes - 1));
        for (int next = 0; next != '\n' && (next = input.read()) >= 0; ) {
            lines.write(next);
            if (lines.size() > fullBytes + maxLineBytes) {
                long lineCount = lines.toString(StandardCharsets.ISO_8859_1)
                        .chars()
                        .filter(unit -> unit == '\n')
                        .count();
                throw new IOException("line " + (nextLine + lineCount) + " exceeds " + maxLineBytes
                        + " bytes; put its fields on several lines");
            }
        }
        return lines.toByteArray();
    }
}
