package dev.untaint.cli.incident;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A resumed import that gets SIGTERM leaves neither its index nor its copy of the standard input. */
@Timeout(120)
class TerminatedImportTest {
    /** Prints a line for its first batch, and then blocks. */
    static final class BlockedImport {
        private BlockedImport() {}

        static void main() throws IOException, InterruptedException {
            new FileImport(Path.of("-"), 1, 1_000).sendLastValues((_, _, _) -> {
                System.out.println("sending");
                new CountDownLatch(1).await();
            });
        }
    }

    @Test
    void deletesItsTemporaryDirectory(@TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Djava.io.tmpdir=" + directory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        BlockedImport.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            try (OutputStream input = process.getOutputStream()) {
                input.write("{\"key\": \"a\", \"fields\": {\"balance\": 1}}\n".getBytes(UTF_8));
            }
            assertThat(process.inputReader().readLine()).isEqualTo("sending");
            assertThat(directory).isNotEmptyDirectory();

            process.destroy();
            process.waitFor();
            assertThat(directory).isEmptyDirectory();
        } finally {
            process.destroyForcibly();
        }
    }
}
