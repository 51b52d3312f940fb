package dev.untaint.cli.incident;

import dev.untaint.client.AdminClient;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code untaint children}. */
@Command(name = "children", description = "Lists the child requests that wait, or that cannot be resumed.")
public final class ChildrenCommand {
    @Command(name = "list", description = "Exits with 3 if a child request is interrupted, and 1 if a shard is silent.")
    int listChildren(@Mixin ConnectionOptions options) throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            List<JsonNode> rows = admin.getList("/v1/children");
            if (rows.isEmpty()) {
                options.printNote("No child request waits or is interrupted.");
                return ExitCode.OK;
            }
            options.printRows(rows, "request_id", "state", "service", "key", "handler", "due_at", "reason");
            if (hasState(rows, "unknown")) {
                return options.fail("the list is incomplete, because a shard does not answer");
            }
            return hasState(rows, "interrupted") ? ConnectionOptions.EXIT_FOLLOW_UP : ExitCode.OK;
        }
    }

    @Command(
            name = "dismiss",
            description = "Removes interrupted child requests from the list, once they are completed or undone.")
    void dismissChildren(
            @Mixin ConnectionOptions options,
            @Parameters(paramLabel = "REQUEST_ID", arity = "1..*") List<String> requestIds)
            throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            JsonNode result = admin.post("/v1/children/dismissals", Map.of("request_ids", requestIds));
            options.getOut()
                    .println(
                            options.json
                                    ? result
                                    : "Dismissed " + result.path("dismissed") + " of " + requestIds.size() + ".");
        }
    }

    private static boolean hasState(List<JsonNode> rows, String state) {
        return rows.stream().anyMatch(row -> row.path("state").asString().equals(state));
    }
}
