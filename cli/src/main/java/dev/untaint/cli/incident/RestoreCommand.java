package dev.untaint.cli.incident;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Plans and applies a repair that restores requests which an earlier one has removed. */
abstract class RestoreCommand implements Callable<Integer> {
    /** {@code untaint repair resubmit}. */
    @Command(name = "resubmit", description = "Restores the honest requests that a repair has removed, by a replay.")
    static final class Resubmit extends RestoreCommand {
        @Override
        RepairRequest createRequest() {
            return RepairRequest.resubmit(targetId);
        }
    }

    /** {@code untaint repair revert}. */
    @Command(name = "revert", description = "Undoes a mistaken repair: restores its marked and its honest requests.")
    static final class Revert extends RestoreCommand {
        @Override
        RepairRequest createRequest() {
            return RepairRequest.revert(targetId);
        }

        @Override
        boolean printUnrestoredWork(AdminClient admin) throws InterruptedException {
            return ExpiredWorkPrinter.printUnrestoredWork(options, admin, admin.getRepair(targetId));
        }
    }

    @Mixin
    ConnectionOptions options;

    @Mixin
    PinOptions pinOptions;

    @Mixin
    ApplyOptions applyOptions;

    @Option(names = "--plan-only", description = "Prints the plan of the new repair, and changes nothing.")
    boolean planOnly;

    @Parameters(paramLabel = "ID", description = "A repair that is done.")
    String targetId = "";

    abstract RepairRequest createRequest();

    /** Returns whether it has warned of work that the target has stopped, and that this should but cannot restore. */
    boolean printUnrestoredWork(AdminClient admin) throws InterruptedException {
        return false;
    }

    @Override
    public Integer call() throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            String id = admin.createRepair(createRequest().withPins(pinOptions.pins), false);
            RepairStatus status = RepairCommand.awaitWithProgress(options, admin, id, RepairStatus::isPlanned);
            if (status.isCancelled()) {
                return RepairCommand.printOutcome(options, admin, status);
            } else if (planOnly) {
                StatusPrinter.printStatus(options, status);
                if (!options.json) {
                    new ReportPrinter(options, admin, id).printReport(false, false);
                }
                printUnrestoredWork(admin);
                options.printNote(
                        "Nothing has changed. To apply this plan: " + options.formatCommand("repair apply", id));
                return ExitCode.OK;
            }
            try {
                applyOptions.applyRepair(admin, status);
            } catch (ApiException error) {
                options.printNote("To review the plan: " + options.formatCommand("repair preview", id));
                throw error;
            }
            status = RepairCommand.awaitWithProgress(options, admin, id, RepairStatus::isPlanned);
            int exitStatus = RepairCommand.printOutcome(options, admin, status);
            if (status.isDone() && printUnrestoredWork(admin)) {
                exitStatus = ConnectionOptions.EXIT_FOLLOW_UP;
            }
            if (!status.isDone() || status.getStoppedRequests() == 0) {
                return exitStatus;
            }
            options.printNote("Honest requests that could not run again: %,d. To list them: %s"
                    .formatted(status.getStoppedRequests(), options.formatCommand("repair export", id + " stopped")));
            return ConnectionOptions.EXIT_FOLLOW_UP;
        }
    }
}
