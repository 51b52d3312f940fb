package dev.untaint.server.replica;

import dev.untaint.config.InvalidConfigException;
import dev.untaint.replication.CorruptStateException;
import dev.untaint.replication.DurableFiles;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Pins {@code tracking_enabled} in a log node's data directory. History that was recorded without it has no reads and
 * no indexes, so a later repair would silently miss tainted requests.
 */
final class TrackingSetting {
    static final String FILE_NAME = "tracking.state";

    record Stored(boolean trackingEnabled) {}

    private TrackingSetting() {}

    /** Stores the setting if the directory has none. Throws {@link InvalidConfigException} if it has the other one. */
    static void pin(Path dataDirectory, boolean trackingEnabled) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        Stored stored = findStored(file);
        if (stored == null) {
            Path temporary = dataDirectory.resolve(FILE_NAME + ".tmp");
            SnapshotFiles.write(temporary, Stored.class, new Stored(trackingEnabled));
            DurableFiles.publishPath(temporary, file);
        } else if (stored.trackingEnabled != trackingEnabled) {
            throw new InvalidConfigException("tracking_enabled is " + trackingEnabled + ", but " + dataDirectory
                    + " was created with " + stored.trackingEnabled + "; the setting of a cluster cannot change");
        }
    }

    /** A corrupt file counts as absent, like a replaced disk: the peers refuse a node with the other setting. */
    private static @Nullable Stored findStored(Path file) throws IOException {
        try {
            return SnapshotFiles.read(file, Stored.class);
        } catch (NoSuchFileException | CorruptStateException _) {
            return null;
        }
    }
}
