package dev.untaint.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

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

    /** Set by {@code bin/untaint} if its class path has plug-ins, which nodes do not load. */
    private static final String CLASS_PATH_PROPERTY = "untaint.nodeClassPath";

    /** Set by the {@code bin/untaint} of a release that has no such file. */
    private static final List<String> NATIVE_PROPERTIES = List.of("ZstdNativePath", "java.library.path");

    private static final List<String> COMMON_OPTIONS = readCommonOptions();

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
        } else if (System.getProperty(NATIVE_PROPERTIES.getFirst()) != null) {
            NATIVE_PROPERTIES.forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
        }
        List<String> overrides = node.isLogNodeOrSpare() ? spec.logJvmOptions() : spec.serviceJvmOptions();
        command.addAll(RoleOptions.getDefaults(node, overrides));
        command.addAll(overrides);
        command.addAll(List.of(
                "-cp",
                System.getProperty(CLASS_PATH_PROPERTY, System.getProperty("java.class.path")),
                NodeMain.class.getName()));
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
}
