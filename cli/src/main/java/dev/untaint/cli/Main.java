package dev.untaint.cli;

import dev.untaint.cli.backup.BackupCommand;
import dev.untaint.cli.cluster.ClusterCommand;
import dev.untaint.cli.cluster.RunNodeCommand;
import dev.untaint.cli.cluster.TlsCommand;
import dev.untaint.cli.incident.AbortCommand;
import dev.untaint.cli.incident.AuditCommand;
import dev.untaint.cli.incident.ChildrenCommand;
import dev.untaint.cli.incident.ContainCommand;
import dev.untaint.cli.incident.FindCommand;
import dev.untaint.cli.incident.RepairCommand;
import dev.untaint.cli.incident.StateCommand;
import dev.untaint.cli.incident.TokenCommand;
import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.cli.terminal.UsageException;
import dev.untaint.client.ApiException;
import dev.untaint.launcher.LaunchException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.ServiceLoader;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code untaint} command. Its exit status is 0, or 1 on failure, 2 on a usage error and 3 for a worklist. */
@Command(
        name = "untaint",
        description = "Undoes malicious requests, and all they contaminated, across live services.",
        version = "untaint 0.4.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            ClusterCommand.class,
            BackupCommand.class,
            ContainCommand.class,
            FindCommand.class,
            RepairCommand.class,
            StateCommand.class,
            ChildrenCommand.class,
            AbortCommand.class,
            TokenCommand.class,
            AuditCommand.class,
            TlsCommand.class,
            RunNodeCommand.class
        })
public final class Main {
    /** An attacker can choose their values. */
    private static final Set<String> VERBATIM_OPTIONS = Set.of("--principal", "--field");

    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    private static final List<CommandPlugin> PLUGINS = ServiceLoader.load(CommandPlugin.class).stream()
            .map(ServiceLoader.Provider::get)
            .toList();

    private Main() {}

    public static void main(String[] arguments) {
        if (hasUndecodedArgument(arguments)) {
            System.err.println(
                    "untaint: the locale's charset cannot decode an argument; set LC_ALL to an installed UTF-8 locale");
            System.exit(CommandLine.ExitCode.USAGE);
        }
        int exitStatus = createCommandLine().execute(arguments);
        // A PrintStream reports an IOException only through checkError.
        if (System.out.checkError()) {
            System.err.println("untaint: cannot write to standard output; the command may still have taken effect");
            exitStatus = CommandLine.ExitCode.SOFTWARE;
        }
        System.exit(exitStatus);
    }

    /** The JVM substitutes U+FFFD for bytes outside the locale's charset. In UTF-8, a key may contain it. */
    private static boolean hasUndecodedArgument(String[] arguments) {
        return !"UTF-8".equals(System.getProperty("native.encoding"))
                && String.join("", arguments).indexOf(REPLACEMENT_CHARACTER) >= 0;
    }

    public static CommandLine createCommandLine() {
        CommandLine root = new CommandLine(new Main());
        PLUGINS.forEach(plugin -> plugin.getCommands().forEach(root::addSubcommand));
        // An argument that starts with @ is a principal or a key, not a file of arguments. An option's value may
        // look like an option or a subcommand, since an attacker can choose a principal.
        return root.setExpandAtFiles(false)
                .setAllowOptionsAsOptionParameters(true)
                .setAllowSubcommandsAsOptionParameters(true)
                .setExecutionStrategy(parsed -> {
                    parsed.asCommandLineList().forEach(Main::checkOptionValues);
                    return new CommandLine.RunLast().execute(parsed);
                })
                .setExecutionExceptionHandler(Main::reportFailure);
    }

    /** After an empty shell variable, an option would take the next option as its value. */
    private static void checkOptionValues(CommandLine command) {
        for (OptionSpec option : command.getParseResult().matchedOptions()) {
            for (String value : option.originalStringValues()) {
                if (!VERBATIM_OPTIONS.contains(option.longestName())
                        && command.getCommandSpec().optionsMap().containsKey(value.split("=", 2)[0])) {
                    throw new CommandLine.ParameterException(
                            command,
                            "Expected a value for " + option.longestName() + ", but found the option " + value);
                }
            }
        }
    }

    /** Prints one line for a failure that the user can act on. Any other is a bug, and gets its stack trace. */
    private static int reportFailure(Exception failure, CommandLine command, ParseResult parsed) throws Exception {
        if (failure instanceof IllegalArgumentException
                || failure instanceof LaunchException
                || PLUGINS.stream().anyMatch(plugin -> plugin.isUserError(failure))
                || failure instanceof ApiException
                || failure instanceof UncheckedIOException) {
            ("untaint: " + failure.getMessage())
                    .lines()
                    .map(TerminalText::escape)
                    .forEach(command.getErr()::println);
            return failure instanceof UsageException ? CommandLine.ExitCode.USAGE : CommandLine.ExitCode.SOFTWARE;
        }
        throw failure;
    }
}
