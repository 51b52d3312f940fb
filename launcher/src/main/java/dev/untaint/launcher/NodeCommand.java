package dev.untaint.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command line of a node: this JVM's executable and class path, with options for the node's role. */
final class NodeCommand {
    /** Set by {@code bin/untaint}: a file of JVM options that name the build's AOT cache and native libraries. */
    private static final String OPTIONS_FILE_PROPERTY = "untaint.jvmOptionsFile";

    private static final List<String> COMMON_OPTIONS = readCommonOptions();

    /**
     * With the trap limits, the compiler keeps branches that were never taken. Otherwise the first repair makes every
     * shard compile its hot code again, at the same moment: see journal/hold.md.
     */
    private static final List<String> SERVICE_OPTIONS = List.of(
            "-Xms32m",
            "-Djdk.virtualThreadScheduler.parallelism=2",
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0");

    private NodeCommand() {}

    static List<String> build(ClusterSpec spec, Path clusterFile, NodeConfig node) {
        List<String> command = new ArrayList<>();
        // A session of its own detaches the node from the caller's terminal and process group.
        command.add("setsid");
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(COMMON_OPTIONS);
        String optionsFile = System.getProperty(OPTIONS_FILE_PROPERTY);
        if (optionsFile != null) {
            command.add("@" + optionsFile);
        }
        command.addAll(
                node instanceof LogNodeConfig
                        ? getRoleOptions(
                                "-XX:+UseG1GC", List.of("-Xms64m", "-XX:MaxGCPauseMillis=20"), spec.logJvmOptions())
                        : getRoleOptions("-XX:+UseSerialGC", SERVICE_OPTIONS, spec.serviceJvmOptions()));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), NodeMain.class.getName()));
        command.addAll(getArguments(clusterFile, node));
        return command;
    }

    /** Returns the last arguments of the node's command line, which identify its process. */
    static List<String> getArguments(Path clusterFile, NodeConfig node) {
        return List.of(clusterFile.toString(), node.name());
    }

    private static List<String> readCommonOptions() {
        try (InputStream resource = requireNonNull(NodeCommand.class.getResourceAsStream("jvm.options"))) {
            return new String(resource.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> getRoleOptions(String defaultCollector, List<String> defaults, List<String> overrides) {
        List<String> options = new ArrayList<>(defaults);
        // The JVM refuses two collectors, instead of taking the last.
        if (overrides.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
            options.add(defaultCollector);
        }
        options.addAll(overrides);
        return options;
    }
}
