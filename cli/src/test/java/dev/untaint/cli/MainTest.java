package dev.untaint.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Runs {@link Main} in a separate JVM, whose standard output and locale the test sets. */
class MainTest {
    @Test
    void failsIfStandardOutputCannotBeWritten() throws Exception {
        CommandResult result = runInAsciiLocale("--version >/dev/full");

        assertThat(result.exitStatus()).isEqualTo(1);
        assertThat(result.err()).contains("cannot write to standard output");
        assertThat(runInAsciiLocale("--version").requireSuccess()).contains("untaint");
    }

    @Test
    void refusesAnArgumentThatTheLocaleCannotDecode() throws Exception {
        CommandResult result = runInAsciiLocale("find key --dir missing s0 \"$(printf '\\303\\274')\"");

        assertThat(result.err()).contains("UTF-8 locale");
        assertThat(result.exitStatus()).isEqualTo(2);
    }

    private static CommandResult runInAsciiLocale(String shellArguments) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(
                "sh",
                "-c",
                "LC_ALL=C \"$0\" -Xmx128m -cp \"$1\" " + Main.class.getName() + " " + shellArguments,
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                System.getProperty("java.class.path"));
        Process process = builder.start();
        String err = new String(process.getErrorStream().readAllBytes(), UTF_8);
        String out = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new CommandResult(process.waitFor(), out, err);
    }
}
