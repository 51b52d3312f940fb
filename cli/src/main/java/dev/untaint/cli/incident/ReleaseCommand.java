package dev.untaint.cli.incident;

import dev.untaint.cli.selector.SelectorOptions;
import dev.untaint.client.AdminClient;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code untaint repair release}. */
@Command(
        name = "release",
        description = "Executes held effects and delivers held child requests, unless they are signed off.")
final class ReleaseCommand implements Callable<Integer> {
    private record Request(
            String note,
            @Nullable List<String> effectIds,
            @Nullable String service,
            @Nullable String type,
            @Nullable String handler,
            @Nullable String status,
            boolean all,
            @Nullable Boolean executed) {}

    @Mixin
    ConnectionOptions options;

    @Option(names = "--all", description = "All that the repair holds.")
    boolean all;

    @Option(
            names = "--service",
            paramLabel = "NAME",
            description = "The service of the effects, or the receiver of the children.")
    @Nullable String service;

    @Option(names = "--type", paramLabel = "NAME", description = "The held effects of this type.")
    @Nullable String type;

    @Option(names = "--changed", description = "In place of held effects, the corrected payloads of changed ones.")
    boolean changed;

    @Option(names = "--handler", paramLabel = "NAME", description = "The held child requests of this handler.")
    @Nullable String handler;

    @Option(
            names = "--effect-id",
            paramLabel = "ID",
            split = SelectorOptions.ID_SEPARATOR,
            splitSynopsisLabel = ",",
            description = "Single held effects or child requests. Repeatable.")
    @Nullable List<String> effectIds;

    @Option(
            names = "--not-executed",
            description = "Confirms that their receiver has none of them. An accepted loss may require that.")
    boolean notExecuted;

    @Option(names = "--note", required = true, paramLabel = "TEXT", description = "Why they are released.")
    String note = "";

    @Parameters(paramLabel = "ID")
    String id = "";

    @Override
    public Integer call() throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            // Waits for a worklist that is being computed.
            admin.getWorklistSummary(id);
            JsonNode response = admin.post(
                    AdminClient.getRepairPath(id) + "/worklist/releases",
                    new Request(
                            note,
                            effectIds,
                            service,
                            type,
                            handler,
                            changed ? "changed" : null,
                            all,
                            notExecuted ? Boolean.FALSE : null));
            if (options.json) {
                options.printJson(response);
            } else {
                options.getOut()
                        .printf("Released: %,d%n", response.path("released").asLong());
                long skippedCount = response.path("skipped").asLong();
                if (skippedCount > 0) {
                    options.getOut()
                            .printf(
                                    "Skipped: %,d that the original cluster may have executed under other ids."
                                            + " Search the receiver by payload, and release them with --effect-id.%n",
                                    skippedCount);
                }
            }
        }
        return ExitCode.OK;
    }
}
