package dev.untaint.cli.incident;

import dev.untaint.cli.selector.SelectorOptions;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code untaint repair}: the admin API for people. Results go to standard output, and progress to standard error. */
@Command(
        name = "repair",
        description = "Plans, applies and inspects repairs. A repair runs on the server.",
        subcommands = {
            ExplainCommand.class,
            ExportCommand.class,
            WorklistCommand.class,
            SignOffCommand.class,
            ReleaseCommand.class,
            RestoreCommand.Resubmit.class,
            RestoreCommand.Revert.class
        })
public final class RepairCommand {
    private static final int MAX_NAMED_IDS = 100;

    @Command(name = "plan", description = "Traces the selected commands and prints the plan. Changes nothing.")
    int planRepair(
            @Mixin ConnectionOptions options,
            @Mixin SelectorOptions selection,
            @Option(names = "--replay", description = "Runs the tainted requests again, instead of removing them.")
                    boolean replay,
            @Mixin PinOptions pinOptions,
            @Option(names = "--no-preview", description = "Prints only the counts.") boolean noPreview)
            throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            Selector selector = selection.toSelector(admin);
            if (!selector.equals(new Selector(selector.principal(), selector.from(), selector.to(), null, null))) {
                printSelection(options, admin.checkSelection(selector));
            }
            RepairRequest request = replay ? RepairRequest.replay(selector) : RepairRequest.remove(selector);
            String id = admin.createRepair(request.withPins(pinOptions.pins), false);
            RepairStatus status = awaitWithProgress(options, admin, id, RepairStatus::isPlanned);
            boolean marksNothingLive = status.isPlanned() && status.getMarkedRequests() == 0;
            long undoneCount = marksNothingLive
                    ? admin.checkSelection(selector).path("undone_requests").asLong()
                    : 0;
            if (undoneCount > 0) {
                options.printNote("All selected commands (%,d) are already undone. ".formatted(undoneCount)
                        + "Applying the plan marks them, so that no resubmit or revert restores them.");
            } else if (marksNothingLive) {
                boolean isKept = status.json().path("starts_at_retention").asBoolean(false);
                if (!isKept) {
                    admin.cancelRepair(id);
                }
                StatusPrinter.printStatus(options, admin.getRepair(id));
                status.json().path("warnings").forEach(warning -> options.printNote("warning: " + warning.asString()));
                int exitStatus = options.fail(
                        "the selector matched no command" + (isKept ? " within the retention. The plan is kept." : ""));
                if (isKept) {
                    ExpiredWorkPrinter.printWork(options, admin, status);
                    options.printNote("To stop waiting child requests and pending effects of earlier commands: "
                            + options.formatCommand("repair apply", id));
                    options.printNote("If the selector is wrong: " + options.formatCommand("repair cancel", id));
                }
                return exitStatus;
            }
            StatusPrinter.printStatus(options, status);
            if (status.isCancelled()) {
                return failWithReason(options, status);
            }
            if (!options.json && !noPreview) {
                new ReportPrinter(options, admin, id).printReport(false, false);
            }
            ExpiredWorkPrinter.printWork(options, admin, status);
            printApplyHint(options, status);
            return ExitCode.OK;
        }
    }

    @Command(name = "apply", description = "Applies a plan, unless it has outgrown the review, and waits for it.")
    int applyRepair(
            @Mixin ConnectionOptions options,
            @Mixin ApplyOptions applyOptions,
            @Option(names = "--no-wait", description = "Returns once the repair is queued.") boolean noWait,
            @Parameters(paramLabel = "ID") String id)
            throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            applyOptions.applyRepair(admin, admin.getRepair(id));
            return printOutcome(
                    options, admin, awaitWithProgress(options, admin, id, polled -> noWait || polled.isPlanned()));
        }
    }

    /** Prints the status after an apply, and returns the exit status. */
    static int printOutcome(ConnectionOptions options, AdminClient admin, RepairStatus status)
            throws InterruptedException {
        StatusPrinter.printStatus(options, status);
        if (status.isPlanned()) {
            options.printNote(
                    "Nothing has changed. Review it again: " + options.formatCommand("repair preview", status.getId()));
        }
        return status.isCancelled() || status.isPlanned()
                ? failWithReason(options, status)
                : checkWorklist(options, admin, status);
    }

    @Command(name = "status", description = "Prints the state of a repair.")
    int printStatus(
            @Mixin ConnectionOptions options,
            @Option(names = "--wait", description = "Prints progress until it is done, or rests.") boolean wait,
            @Parameters(paramLabel = "ID") String id)
            throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            RepairStatus status =
                    wait ? awaitWithProgress(options, admin, id, RepairStatus::isPlanned) : admin.getRepair(id);
            StatusPrinter.printStatus(options, status);
            if (!wait) {
                return ExitCode.OK;
            }
            return status.getReason() != null ? failWithReason(options, status) : checkWorklist(options, admin, status);
        }
    }

    @Command(
            name = "report",
            aliases = "preview",
            description = "Prints what a plan would change, or what a repair has changed.")
    int printReport(@Mixin ConnectionOptions options, @Parameters(paramLabel = "ID") String id)
            throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            RepairStatus status = admin.awaitRepair(
                    id,
                    polled ->
                            polled.getEpoch() == null || !polled.getBlockedOn().isEmpty());
            StatusPrinter.printStatus(options, status);
            if (status.getEpoch() != null && !status.isDone()) {
                return options.fail("repair " + id + " has committed, and has a report once it is done; it waits for "
                        + String.join(", ", status.getBlockedOn()));
            }
            boolean complete = true;
            if (options.json) {
                for (String list : ExportCommand.REPORT_LISTS) {
                    complete &= ListExport.printLines(
                            options,
                            admin,
                            AdminClient.getRepairPath(id) + "/" + list,
                            line -> AdminClient.parseLine(line)
                                    .asObject()
                                    .put("list", list)
                                    .toString());
                }
            } else {
                String reviewed = new ReportPrinter(options, admin, id).printReport(status.isDone(), !status.isDone());
                ExpiredWorkPrinter.printWork(options, admin, status);
                if (status.isPlanned()) {
                    options.printNote(
                            "To apply this plan: " + options.formatCommand("repair apply", reviewed + " " + id));
                }
            }
            int exitStatus = checkWorklist(options, admin, status);
            return complete ? exitStatus : ConnectionOptions.EXIT_FOLLOW_UP;
        }
    }

    @Command(name = "cancel", description = "Cancels a repair that has not committed.")
    void cancelRepair(@Mixin ConnectionOptions options, @Parameters(paramLabel = "ID") String id)
            throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            admin.cancelRepair(id);
            StatusPrinter.printStatus(options, admin.getRepair(id));
        }
    }

    @Command(name = "list", description = "Lists all repairs.")
    void listRepairs(@Mixin ConnectionOptions options) throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            options.printRows(
                    admin.getList("/v1/repairs"),
                    "id",
                    "state",
                    "marked_requests",
                    "tainted_requests",
                    "changed_fields",
                    "mode");
        }
    }

    private static void printSelection(ConnectionOptions options, JsonNode selection) {
        for (String kind : List.of("request", "trace")) {
            JsonNode ids = selection.path("unknown_" + kind + "_ids");
            if (!ids.isEmpty()) {
                String names = ids.valueStream()
                        .limit(MAX_NAMED_IDS)
                        .map(JsonNode::asString)
                        .collect(Collectors.joining(", "));
                options.printNote("warning: unknown %s ids (%,d): %s%s"
                        .formatted(kind, ids.size(), names, ids.size() > MAX_NAMED_IDS ? ", ..." : ""));
            }
        }
        selection.path("warnings").forEach(warning -> options.printNote("warning: " + warning.asString()));
        if (selection.path("undone_requests").asLong() > 0) {
            options.printNote("Commands that are already undone: %,d"
                    .formatted(selection.path("undone_requests").asLong()));
        }
        options.printNote("Selected commands: %,d, after %,d were excluded"
                .formatted(
                        selection.path("matched_requests").asLong(),
                        selection.path("excluded_requests").asLong()));
    }

    private static void printApplyHint(ConnectionOptions options, RepairStatus status) {
        options.printNote(
                "Nothing has changed. To apply this plan: " + options.formatCommand("repair apply", status.getId()));
    }

    /** Returns the exit status that says whether a finished repair may have open items. */
    private static int checkWorklist(ConnectionOptions options, AdminClient admin, RepairStatus status)
            throws InterruptedException {
        if (!status.isDone()) {
            return ExitCode.OK;
        }
        JsonNode summary = admin.getWorklistSummary(status.getId());
        boolean complete = WorklistCommand.checkComplete(options, summary);
        boolean mayHaveReopened = status.isReplay() && new ReopenedRows(options, admin).reportEarlierRepairs(status);
        long openCount = summary.path("open").asLong();
        if (openCount == 0) {
            return complete && !mayHaveReopened ? ExitCode.OK : ConnectionOptions.EXIT_FOLLOW_UP;
        }
        options.printNote("Effects that need follow-up: %,d. To list them: %s"
                .formatted(openCount, options.formatCommand("repair worklist", status.getId())));
        return ConnectionOptions.EXIT_FOLLOW_UP;
    }

    static RepairStatus awaitWithProgress(
            ConnectionOptions options, AdminClient admin, String id, Predicate<RepairStatus> condition)
            throws InterruptedException {
        ProgressPrinter progress = new ProgressPrinter(options.getErr());
        return admin.awaitRepair(id, status -> {
            progress.update(status);
            return condition.test(status);
        });
    }

    static int failWithReason(ConnectionOptions options, RepairStatus status) {
        String reason = status.getReason();
        return options.fail(
                "repair " + status.getId() + " is " + status.getState() + (reason == null ? "" : ": " + reason));
    }
}
