package dev.untaint.cli.incident;

import dev.untaint.cli.connection.AdminOptions;
import dev.untaint.cli.terminal.Table;
import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.client.AdminClient;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** The options of every command that calls the admin API, and the output of such a command. */
final class ConnectionOptions {
    /** The exit status of a command that succeeded, and leaves work for a person, such as an open worklist. */
    static final int EXIT_FOLLOW_UP = 3;

    @Spec(Spec.Target.MIXEE)
    CommandSpec command;

    @Mixin
    AdminOptions adminOptions;

    @Option(names = "--json", description = "Prints JSON, one object per line.")
    boolean json;

    AdminClient createAdminClient() {
        return adminOptions.createAdminClient();
    }

    PrintWriter getOut() {
        return command.commandLine().getOut();
    }

    PrintWriter getErr() {
        return command.commandLine().getErr();
    }

    void printJson(JsonNode line) {
        getOut().println(TerminalText.escape(line.toString()));
    }

    /** Prints a remark for the user on standard error. */
    void printNote(String text) {
        getErr().println(TerminalText.escape(text));
    }

    /** Prints rows as JSON Lines, or as a table of the members named in {@code columns}. */
    void printRows(List<JsonNode> rows, String... columns) {
        if (json) {
            rows.forEach(this::printJson);
        } else {
            Table.of(rows, columns).print(getOut());
        }
    }

    /** Prints why the command failed, and returns its exit status. */
    int fail(String message) {
        printNote("untaint: " + message);
        return ExitCode.SOFTWARE;
    }

    /** Returns the command line of a subcommand on the same cluster, for a hint. */
    String formatCommand(String subcommand, String arguments) {
        return "untaint " + subcommand + " --dir " + adminOptions.directory.path + " " + arguments;
    }
}
