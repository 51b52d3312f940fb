package dev.untaint.rocksdb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

class NativeLibraryTest {
    /** The main class of the JVM that the test starts. */
    static final class Loader {
        private Loader() {}

        public static void main(String[] arguments) {
            NativeLibrary.load();
        }
    }

    @Test
    @Timeout(60)
    void needsNoTemporaryDirectoryForALibraryOnTheLibraryPath(@TempDir Path directory) throws Exception {
        String fileName = Environment.getJniLibraryFileName("rocksdb");
        try (InputStream library = requireNonNull(RocksDB.class.getResourceAsStream("/" + fileName))) {
            Files.copy(library, directory.resolve(fileName));
        }

        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.library.path=" + directory,
                        "-Djava.io.tmpdir=" + directory.resolve("absent"),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Loader.class.getName())
                .redirectErrorStream(true)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
