package dev.untaint.config;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** Decodes the text files that people save: UTF-8, or what a byte order mark says, as Windows tools write one. */
public final class TextFiles {
    private TextFiles() {}

    public static Reader createReader(InputStream input) throws IOException {
        BOMInputStream bytes = BOMInputStream.builder()
                .setInputStream(input)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        return new InputStreamReader(
                bytes, Charset.forName(Objects.requireNonNullElse(bytes.getBOMCharsetName(), "UTF-8")));
    }

    public static String readString(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return createReader(input).readAllAsString();
        }
    }
}
