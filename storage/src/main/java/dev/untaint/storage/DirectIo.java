package dev.untaint.storage;

import java.nio.file.OpenOption;

/** Opens files past the page cache. */
public final class DirectIo {
    /** Makes a channel use {@code O_DIRECT}. Its buffers, positions and lengths must be aligned to the block size. */
    public static final OpenOption OPTION = loadOption();

    private DirectIo() {}

    /** The JDK exports this class, but a reference to it causes a compiler warning that cannot be suppressed. */
    private static OpenOption loadOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException error) {
            throw new LinkageError("the module jdk.unsupported is missing", error);
        }
    }
}
