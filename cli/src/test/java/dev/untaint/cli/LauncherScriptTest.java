package dev.untaint.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherScriptTest {
    @Test
    void explainsHowToInstallAMissingJdk(@TempDir Path emptyDirectory) throws Exception {
        ProcessBuilder builder = new ProcessBuilder("../bin/untaint", "--help").redirectErrorStream(true);
        builder.environment().put("UNTAINT_JAVA_HOME", emptyDirectory.toString());

        Process process = builder.start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("no JDK 25", "Install");
        assertThat(process.waitFor()).isEqualTo(1);
    }
}
