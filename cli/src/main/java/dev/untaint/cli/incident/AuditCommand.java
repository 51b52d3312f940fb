package dev.untaint.cli.incident;

import dev.untaint.client.AdminClient;
import dev.untaint.client.Query;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code untaint audit}. */
@Command(name = "audit", description = "Prints the administrators' actions, newest first.")
public final class AuditCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions options;

    @Mixin
    ListOptions list;

    @Option(names = "--actor", paramLabel = "NAME", description = "The name of a token.")
    @Nullable String actor;

    @Option(names = "--action", paramLabel = "NAME", description = "Such as repair.apply.")
    @Nullable String action;

    @Option(names = "--repair", paramLabel = "ID", description = "Only actions on this repair.")
    @Nullable String repairId;

    @Override
    public Integer call() throws InterruptedException {
        Query query = new Query("/v1/audit")
                .add("actor", actor)
                .add("action", action)
                .add("target", repairId == null ? null : "repair " + repairId);
        try (AdminClient admin = options.createAdminClient()) {
            if (!list.printList(
                    options,
                    admin,
                    query.toString(),
                    rows -> options.printRows(
                            rows, "sequence", "time", "actor", "action", "target", "outcome", "details"))) {
                options.printNote("No audit entry matches.");
            }
        }
        return ExitCode.OK;
    }
}
