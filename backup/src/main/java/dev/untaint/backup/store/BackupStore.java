package dev.untaint.backup.store;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Immutable files by names such as {@code data/ab/cd}. Nothing is ever deleted or overwritten. Thread-safe. Each
 * exception's message names the file.
 */
public interface BackupStore extends AutoCloseable {
    /** Returns the store at {@code url}, a directory or {@code s3://BUCKET/PREFIX}. It creates nothing. */
    static BackupStore open(String url) {
        if (url.startsWith(S3Store.SCHEME)) {
            return S3Store.openFromEnvironment(url);
        } else if (url.startsWith("file:")) {
            return new DirectoryStore(Path.of(URI.create(url)));
        } else if (url.isEmpty() || url.contains("://") || url.matches("(?s)[^/]*:.*")) {
            throw new IllegalArgumentException("a backup's URL must be a directory or s3://BUCKET/PREFIX, but is '"
                    + url + "'; start a relative path that has a colon with ./");
        }
        return new DirectoryStore(Path.of(url));
    }

    /** Returns the path or URL of the file or directory {@code name}, for a person. */
    String locateFile(String name);

    /** Returns empty if the file is absent. */
    OptionalLong findSize(String name) throws IOException;

    /** Returns null if the file is absent. */
    byte @Nullable [] findContent(String name) throws IOException;

    /** Makes the file appear atomically and durably. If it exists, the caller knows that it has the same content. */
    void createFile(String name, byte[] content) throws IOException;

    /** Returns the last segments of the files and directories in {@code directory}, sorted. */
    List<String> listChildren(String directory) throws IOException;

    /** Returns the exception for a failure to {@code verb} the file {@code name}. */
    default IOException describeError(String verb, String name, Exception cause) {
        return new IOException("cannot " + verb + " " + locateFile(name) + ": " + cause, cause);
    }

    @Override
    default void close() {}
}
