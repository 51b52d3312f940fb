package dev.untaint.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LauncherScriptTest {
    @Test
    void explainsHowToInstallAMissingJdk(@TempDir Path emptyDirectory) throws Exception {
        ProcessBuilder builder = new ProcessBuilder("../bin/untaint", "--help").redirectErrorStream(true);
        builder.environment().put("UNTAINT_JAVA_HOME", emptyDirectory.toString());

        Process process = builder.start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("no JDK 25", "Install");
        assertThat(process.waitFor()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({
        "find, '', C.UTF-8",
        "repair, POSIX, C.UTF-8",
        "state, C, C.UTF-8",
        "find, de_DE.ISO-8859-1, ''",
        "cluster, '', ''"
    })
    void replacesAnAsciiLocaleForIncidentCommands(
            String command, String locale, String expectedOverride, @TempDir Path root) throws Exception {
        Path libraryDirectory = Files.createDirectories(root.resolve("bin/lib"));
        Files.createFile(libraryDirectory.resolve("toolchain.sh"));
        Files.writeString(libraryDirectory.resolve("build.sh"), """
                runtime=unused
                build_if_stale() { :; }
                exec_java() { printf %s "${LC_ALL:-}"; }
                """);
        Path script = Files.copy(Path.of("../bin/untaint"), root.resolve("bin/untaint"));
        ProcessBuilder builder = new ProcessBuilder("bash", script.toString(), command);
        builder.environment().keySet().removeIf(name -> name.startsWith("LC_"));
        builder.environment().put("LANG", locale);

        Process process = builder.start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).isEqualTo(expectedOverride);
        assertThat(process.waitFor()).isZero();
    }
}
