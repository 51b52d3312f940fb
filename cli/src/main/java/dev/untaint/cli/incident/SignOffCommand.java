package dev.untaint.cli.incident;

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

/** {@code untaint repair sign-off}. */
@Command(name = "sign-off", description = "Records that effects on the worklist are dealt with.")
final class SignOffCommand implements Callable<Integer> {
    private record Request(
            String note,
            @Nullable List<String> effectIds,
            @Nullable String service,
            @Nullable String type,
            @Nullable String status,
            boolean all) {}

    @Mixin
    ConnectionOptions options;

    @Mixin
    EffectFilter filter;

    @Option(names = "--effect-id", paramLabel = "ID", split = ",", description = "Single effects. Repeatable.")
    @Nullable List<String> effectIds;

    @Option(names = "--all", description = "The whole worklist.")
    boolean all;

    @Option(names = "--note", required = true, paramLabel = "TEXT", description = "What was done about them.")
    String note = "";

    @Parameters(paramLabel = "ID")
    String id = "";

    @Override
    public Integer call() throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            admin.getWorklistSummary(id); // Waits for a worklist that is being computed, however long that takes.
            JsonNode summary = admin.post(
                    AdminClient.getRepairPath(id) + "/worklist/sign-offs",
                    new Request(note, effectIds, filter.service, filter.type, filter.status, all));
            if (options.json) {
                options.printJson(summary);
            } else {
                WorklistCommand.printSummary(options.getOut(), summary);
            }
        }
        return ExitCode.OK;
    }
}
