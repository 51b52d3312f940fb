package dev.untaint.cli.incident;

import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.client.AdminClient;
import dev.untaint.model.id.NodeIds;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code untaint cluster accept-loss}. */
@Command(
        name = "accept-loss",
        description = "Resumes a log group that has stopped because it may have lost acknowledged writes.")
public final class AcceptLossCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection;

    @Option(names = "--group", required = true, paramLabel = "N", description = "Group 0 includes the metadata group.")
    int group;

    @Override
    public Integer call() throws InterruptedException {
        JsonNode result;
        try (AdminClient admin = connection.createAdminClient()) {
            result = admin.post("/v1/groups/" + group + "/accept-loss", Map.of());
        }
        if (connection.json) {
            connection.printJson(result);
        } else {
            connection
                    .getOut()
                    .println(TerminalText.escape(
                            "Log group " + group + " resumes from its most complete replica. It had stopped because "
                                    + result.path("reason").asString() + "."));
        }
        connection.printNote(
                "Whatever the log now lacks is kept in the set-aside directories of the nodes that had it.");
        if (group == NodeIds.METADATA_GROUP) {
            connection.printNote("All named tokens are revoked. Check that no repair or containment is missing.");
        }
        return ExitCode.OK;
    }
}
