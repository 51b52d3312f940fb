package dev.untaint.cli.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ListExportTest {
    @Test
    void writesThroughASymbolicLink(@TempDir Path directory) throws IOException {
        Path target = Files.writeString(directory.resolve("target"), "earlier rows");
        Path link = Files.createSymbolicLink(directory.resolve("link"), target);

        ListExport.copyToFile(new ByteArrayInputStream(new byte[] {'1'}), link);

        assertThat(link).isSymbolicLink();
        assertThat(target).hasContent("1");
    }
}
