package dev.untaint.cli.cluster;

import dev.untaint.config.ClusterFile;
import dev.untaint.launcher.RoleOptions;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/** Prints the default JVM options of a node, one per line, for {@code bin/untaint} to start the node with. */
public final class NodeOptionsPrinter {
    private NodeOptionsPrinter() {}

    /** Takes the arguments that follow {@code untaint node}. */
    public static void main(String[] arguments) {
        // This JVM's arguments include those of JAVA_TOOL_OPTIONS and JDK_JAVA_OPTIONS, which the node's gets too.
        List<String> overrides =
                new ArrayList<>(ManagementFactory.getRuntimeMXBean().getInputArguments());
        overrides.addAll(
                List.of(System.getenv().getOrDefault("UNTAINT_JAVA_OPTIONS", "").split("\\s+")));
        try {
            RunNodeCommand command = new RunNodeCommand();
            new CommandLine(command).setExpandAtFiles(false).parseArgs(arguments);
            Path file = command.source.clusterFile;
            List<String> options = file == null
                    ? RoleOptions.getDefaults(false, overrides)
                    : RoleOptions.getDefaults(ClusterFile.read(file).getNode(command.nodeName), overrides);
            options.forEach(System.out::println);
        } catch (ParameterException | IllegalArgumentException | UncheckedIOException _) {
            // The command itself prints the help or the error.
        }
    }
}
