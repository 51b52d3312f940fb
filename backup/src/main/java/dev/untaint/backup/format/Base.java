package dev.untaint.backup.format;

import dev.untaint.replication.LogPosition;
import java.nio.file.Path;
import java.util.List;

/** A checkpoint of one log, with the entries up to {@code position}. */
public record Base(LogPosition position, List<BaseFile> files) {
    /** A file of the checkpoint: the concatenation of its chunks, whose SHA-256 is {@code digest}. */
    public record BaseFile(String name, String digest, List<Blob> chunks) {
        public BaseFile {
            if (name.isEmpty()
                    || Path.of(name).isAbsolute()
                    || Path.of(name).normalize().startsWith("..")) {
                throw new IllegalArgumentException("name must be a path below the checkpoint, but is " + name);
            }
        }
    }
}
