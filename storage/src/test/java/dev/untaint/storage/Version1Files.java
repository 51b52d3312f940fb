package dev.untaint.storage;

import dev.untaint.model.codec.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Rewrites the files of a checkpoint in format version 1. */
final class Version1Files {
    private static final int PAGE_BYTES = 4096;

    private Version1Files() {}

    static void convertCheckpoint(Path checkpoint) throws IOException {
        List<Path> files = new ArrayList<>();
        try (var paths = Files.newDirectoryStream(checkpoint, "{*.data,*.index,history-manifest}")) {
            paths.forEach(files::add);
        }
        for (Path path : files) {
            byte[] body;
            try (MappedFile file = MappedFile.open(path, _ -> {})) {
                body = file.readBytes(0, file.getBodyBytes());
            }
            ByteWriter content = new ByteWriter();
            content.writeRaw(body, 0, body.length);
            for (int offset = 0; offset < body.length; offset += PAGE_BYTES) {
                int length = Math.min(PAGE_BYTES, body.length - offset);
                content.writeFixed(BlockLayout.computeChecksum(body, offset, length), Integer.BYTES);
            }
            content.writeRaw(BlockLayout.createFooter(body.length, 1), 0, BlockLayout.FOOTER_BYTES);
            Files.delete(path);
            Files.write(path, content.toByteArray());
        }
    }
}
