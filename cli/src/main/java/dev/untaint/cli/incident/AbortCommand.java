package dev.untaint.cli.incident;

import dev.untaint.client.AdminClient;
import dev.untaint.client.UrlPaths;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code untaint abort}. */
@Command(
        name = "abort",
        description = "Ends an interrupted command with an idempotency key, so that its client cannot resume it.")
public final class AbortCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions options;

    @Parameters(paramLabel = "REQUEST_ID")
    String requestId = "";

    @Override
    public Integer call() throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            JsonNode result = admin.post("/v1/requests/" + UrlPaths.encodeSegment(requestId) + "/abort", Map.of());
            String text = "Aborted " + requestId + ". It keeps its committed steps, and `untaint children list` has it"
                    + " as interrupted.";
            options.getOut().println(options.json ? result : text);
            return ExitCode.OK;
        }
    }
}
