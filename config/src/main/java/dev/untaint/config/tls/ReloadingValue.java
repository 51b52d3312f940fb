package dev.untaint.config.tls;

import dev.untaint.config.InvalidConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is loaded from files, and again at its first use after one of them has changed. While they are missing
 * or invalid, as in the middle of a copy, the last value stays. Thread-safe.
 */
final class ReloadingValue<T> implements Supplier<T> {
    private static final Logger LOG = LoggerFactory.getLogger(ReloadingValue.class);

    private final List<Path> files;
    private final Supplier<T> loader;
    private List<Map<String, Object>> loadedVersions;
    private List<Map<String, Object>> invalidVersions = List.of();
    private T value;

    /** Throws the {@link InvalidConfigException} of {@code loader}. */
    ReloadingValue(List<Path> files, Supplier<T> loader) {
        this.files = files;
        this.loader = loader;
        loadedVersions = readVersions(files);
        value = loader.get();
    }

    @Override
    public synchronized T get() {
        List<Map<String, Object>> versions = readVersions(files);
        if (!versions.equals(loadedVersions)) {
            try {
                value = loader.get();
                loadedVersions = versions;
                LOG.info("Reloaded {}", files);
            } catch (InvalidConfigException e) {
                if (!versions.equals(invalidVersions)) {
                    invalidVersions = versions;
                    LOG.warn("The previous certificates stay in use: {}", e.getMessage());
                }
            }
        }
        return value;
    }

    private static List<Map<String, Object>> readVersions(List<Path> files) {
        return files.stream().map(ReloadingValue::readVersion).toList();
    }

    private static Map<String, Object> readVersion(Path file) {
        try {
            return Files.readAttributes(file, "unix:ino,ctime,size");
        } catch (IOException _) {
            return Map.of();
        }
    }
}
