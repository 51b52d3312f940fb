package dev.untaint.cli;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import java.io.PrintWriter;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code untaint repair}: the admin API for people. Results go to standard output, and progress to standard error. */
@Command(
        name = "repair",
        description = "Plans, applies and inspects repairs. A repair runs on the server.",
        subcommands = ResubmitCommand.class)
final class RepairCommand {
    @Spec
    CommandSpec command;

    /** The options of every subcommand. */
    static final class CommonOptions {
        @Mixin
        DirectoryOption directory;

        @Option(names = "--json", description = "Prints JSON, one object per line.")
        boolean json;
    }

    @Command(name = "plan", description = "Traces the selected commands and prints the plan. Changes nothing.")
    int planRepair(@Mixin CommonOptions options, @Mixin SelectorOptions selection) throws InterruptedException {
        Selector selector = selection.toSelector();
        try (AdminClient admin = options.directory.createAdminClient()) {
            String id = admin.createRepair(selector, false);
            RepairStatus status = awaitWithProgress(admin, id, RepairStatus::isPlanned);
            if (status.isPlanned() && status.getMarkedRequests() == 0) {
                admin.cancelRepair(id);
                createPrinter(options).printStatus(admin.getRepair(id));
                return fail("the selector matched no command");
            }
            createPrinter(options).printStatus(status);
            if (status.isCancelled()) {
                return failCancelled(status);
            }
            getErr().printf(
                            "Nothing has changed. To undo: untaint repair apply --dir %s %s%n",
                            options.directory.path, id);
            return ExitCode.OK;
        }
    }

    @Command(name = "apply", description = "Applies a plan and waits until it is done.")
    int applyRepair(
            @Mixin CommonOptions options,
            @Option(names = "--no-wait", description = "Returns once the repair is queued.") boolean noWait,
            @Parameters(paramLabel = "ID") String id)
            throws InterruptedException {
        try (AdminClient admin = options.directory.createAdminClient()) {
            admin.applyRepair(id);
            RepairStatus status = awaitWithProgress(admin, id, _ -> noWait);
            createPrinter(options).printStatus(status);
            return status.isCancelled() ? failCancelled(status) : ExitCode.OK;
        }
    }

    @Command(name = "status", description = "Prints the state of a repair.")
    void printStatus(@Mixin CommonOptions options, @Parameters(paramLabel = "ID") String id)
            throws InterruptedException {
        try (AdminClient admin = options.directory.createAdminClient()) {
            createPrinter(options).printStatus(admin.getRepair(id));
        }
    }

    @Command(name = "report", description = "Prints the changed fields and the effects of the undone requests.")
    void printReport(@Mixin CommonOptions options, @Parameters(paramLabel = "ID") String id)
            throws InterruptedException {
        try (AdminClient admin = options.directory.createAdminClient()) {
            createPrinter(options).printReport(admin, admin.getRepair(id));
        }
    }

    @Command(name = "cancel", description = "Cancels a repair that has not committed.")
    void cancelRepair(@Mixin CommonOptions options, @Parameters(paramLabel = "ID") String id)
            throws InterruptedException {
        try (AdminClient admin = options.directory.createAdminClient()) {
            admin.cancelRepair(id);
            createPrinter(options).printStatus(admin.getRepair(id));
        }
    }

    @Command(name = "list", description = "Lists all repairs.")
    void listRepairs(@Mixin CommonOptions options) throws InterruptedException {
        try (AdminClient admin = options.directory.createAdminClient()) {
            createPrinter(options).printList(admin.listRepairs());
        }
    }

    private RepairStatus awaitWithProgress(AdminClient admin, String id, Predicate<RepairStatus> condition)
            throws InterruptedException {
        ProgressPrinter progress = new ProgressPrinter(getErr());
        return admin.awaitRepair(id, status -> {
            progress.update(status);
            return condition.test(status);
        });
    }

    private int failCancelled(RepairStatus status) {
        String reason = status.getReason();
        return fail("repair " + status.getId() + " is cancelled" + (reason == null ? "" : ": " + reason));
    }

    private int fail(String message) {
        getErr().println("untaint: " + TerminalText.escape(message));
        return ExitCode.SOFTWARE;
    }

    private RepairPrinter createPrinter(CommonOptions options) {
        PrintWriter out = command.commandLine().getOut();
        return options.json ? new JsonRepairPrinter(out) : new TextRepairPrinter(out);
    }

    private PrintWriter getErr() {
        return command.commandLine().getErr();
    }
}
