package dev.untaint.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class CrashFilesTest {
    private static final long HEAP_BYTES = 32 << 20;

    /** Saves active work in the directory, and then either exhausts the heap or halts as in a kill. */
    static final class Node {
        private Node() {}

        public static void main(String[] arguments) throws Exception {
            Path directory = Path.of(arguments[0]);
            var files = new CrashFiles(directory, HEAP_BYTES);
            files.readCrashes();
            files.saveActiveWork(Set.of("repair 7"));
            while (!Files.exists(directory.resolve("active-work"))) {
                Thread.sleep(1);
            }
            Runtime.getRuntime().halt(new long[Integer.parseInt(arguments[1])].length);
        }
    }

    @Test
    void onlyAFullHeapCountsAndOnlyUntilTheHeapGrows(@TempDir Path parent) throws Exception {
        Path directory = Files.createDirectory(parent.resolve("a b;c'%p\"$x"));

        for (long arrayLength : new long[] {HEAP_BYTES, 0, HEAP_BYTES}) {
            new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Xmx" + HEAP_BYTES,
                            "-XX:+ExitOnOutOfMemoryError",
                            CrashFiles.createJvmOption(directory),
                            "-cp",
                            System.getProperty("java.class.path"),
                            Node.class.getName(),
                            directory.toString(),
                            Long.toString(arrayLength))
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start()
                    .waitFor();
        }

        assertThat(new CrashFiles(directory, HEAP_BYTES).readCrashes()).containsExactly("repair 7", "repair 7");
        assertThat(new CrashFiles(directory, 2 * HEAP_BYTES).readCrashes()).isEmpty();
    }
}
