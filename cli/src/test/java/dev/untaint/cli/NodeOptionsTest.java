package dev.untaint.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/untaint node} on the tests' class path. The node's JVM prints its flags instead of starting. */
class NodeOptionsTest {
    private static final String BUILD_SCRIPT = """
            runtime=$root
            build_if_stale() { :; }
            exec_java() {
              if [[ $* == *dev.untaint.cli.Main* && $* != *missing* ]]; then
                set -- --dry-run -XX:+PrintCommandLineFlags "$@"
              fi
              exec "$JAVA_HOME/bin/java" "$@"
            }
            """;

    @TempDir
    Path directory;

    @BeforeEach
    void installScriptAndCluster() throws IOException {
        Files.writeString(Files.createDirectories(directory.resolve("bin/lib")).resolve("build.sh"), BUILD_SCRIPT);
        for (String script : List.of("bin/untaint", "bin/lib/toolchain.sh")) {
            Files.copy(Path.of("..", script), directory.resolve(script), StandardCopyOption.COPY_ATTRIBUTES);
        }
        ClusterDirectory.create(
                directory.resolve("cluster"),
                ClusterSpec.builder("script").service("s0", 1).build());
    }

    @Test
    void eachNodeGetsTheOptionsOfItsRole() throws Exception {
        assertThat(runNode("s0-0", Map.of(), 0))
                .contains("-XX:+UseSerialGC", "-XX:PerMethodTrapLimit=0", "dev.untaint.shard.replay.*::*")
                .doesNotContain("MaxGCPauseMillis");
        assertThat(runNode("log-0-0", Map.of(), 0))
                .contains("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20", "-XX:G1NewSizePercent=25")
                .doesNotContain("PerMethodTrapLimit");
    }

    @Test
    void userOptionsOverrideThoseOfTheRole() throws Exception {
        assertThat(runNode("s0-0", Map.of("UNTAINT_JAVA_OPTIONS", "-XX:+UseG1GC -XX:PerMethodTrapLimit=7"), 0))
                .contains("-XX:+UseG1GC", "-XX:PerMethodTrapLimit=7", "-XX:PerBytecodeTrapLimit=0")
                .doesNotContain("UseSerialGC");
    }

    @Test
    void logNodeStartsWithExperimentalUserOptions() throws Exception {
        String unlock = "-XX:+UnlockExperimentalVMOptions";

        assertThat(runNode("log-0-0", Map.of("UNTAINT_JAVA_OPTIONS", unlock), 0))
                .contains("-XX:G1NewSizePercent=25");
        assertThat(runNode("log-0-0", Map.of("UNTAINT_JAVA_OPTIONS", unlock + " -XX:G1MaxNewSizePercent=20"), 0))
                .contains("-XX:G1MaxNewSizePercent=20")
                .doesNotContain("G1NewSizePercent");
    }

    @Test
    void collectorFromAFileOrFromTheJvmEnvironmentReplacesThatOfTheRole() throws Exception {
        Path file = Files.writeString(directory.resolve("user.options"), "-XX:+UseParallelGC\n");

        assertThat(runNode("log-0-0", Map.of("UNTAINT_JAVA_OPTIONS", "@" + file), 0))
                .contains("-XX:+UseParallelGC");
        assertThat(runNode("s0-0", Map.of("JAVA_TOOL_OPTIONS", "-XX:+UseParallelGC"), 0))
                .doesNotContain("UseSerialGC");
    }

    @Test
    void valueFromTheJvmEnvironmentOverridesThatOfTheRole() throws Exception {
        assertThat(runNode("log-0-0", Map.of("JAVA_TOOL_OPTIONS", "-Xms128m"), 0))
                .contains("-XX:InitialHeapSize=" + (128 << 20), "-XX:MaxGCPauseMillis=20");
    }

    @Test
    void unknownNodeIsReportedOnce() throws Exception {
        assertThat(runNode("missing", Map.of(), 1)).startsWith("untaint: ").containsOnlyOnce("missing");
    }

    private String runNode(String name, Map<String, String> environment, int expectedStatus) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(
                        directory.resolve("bin/untaint").toString(), "node", "--config", "cluster/cluster.json", name)
                .directory(directory.toFile())
                .redirectErrorStream(true);
        builder.environment().keySet().removeIf(variable -> variable.endsWith("_OPTIONS"));
        builder.environment().put("UNTAINT_JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().putAll(environment);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isEqualTo(expectedStatus);
        return output;
    }
}
