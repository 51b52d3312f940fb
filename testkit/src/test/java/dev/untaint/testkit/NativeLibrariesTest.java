package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeLibrariesTest {
    @TempDir
    Path directory;

    /** The kernel marks the mapping of an unlinked file, which is freed however the process ends. */
    @Test
    void leavesNoExtractedLibraryForAKillToLeak() throws IOException, InterruptedException {
        try (ScriptCluster _ = ScriptCluster.start(directory, 1)) {
            Native.load();

            List<String> mappings = Files.readAllLines(Path.of("/proc/self/maps"));

            for (String library : List.of("librocksdbjni", "libzstd-jni", "libnetty_transport_native_epoll")) {
                assertThat(mappings)
                        .filteredOn(mapping -> mapping.contains(library))
                        .as(library)
                        .isNotEmpty()
                        .allMatch(mapping -> mapping.endsWith("(deleted)"));
            }
        }
    }
}
