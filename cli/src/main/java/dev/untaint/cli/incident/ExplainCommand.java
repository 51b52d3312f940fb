package dev.untaint.cli.incident;

import dev.untaint.cli.terminal.StepText;
import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.cli.terminal.UsageException;
import dev.untaint.client.AdminClient;
import dev.untaint.client.Query;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code untaint repair explain}. */
@Command(
        name = "explain",
        description = "Prints the reads and writes from a request or a field back to a marked request.")
final class ExplainCommand implements Callable<Integer> {
    private static final int DEFAULT_MAX_LINKS = 50;

    /** What is explained. */
    static final class Subject {
        @Option(names = "--request", paramLabel = "REQUEST_ID", description = "A request that the repair undoes.")
        @Nullable String requestId;

        @Option(
                names = "--field",
                arity = "3",
                paramLabel = "SERVICE KEY FIELD",
                hideParamSyntax = true,
                description = "A field that the repair changes.")
        List<String> field = new ArrayList<>();
    }

    @Mixin
    ConnectionOptions options;

    @ArgGroup(multiplicity = "1")
    Subject subject = new Subject();

    @Option(names = "--limit", paramLabel = "N", description = "Links to print. Default: 50, or all with --json.")
    @Nullable Integer limit;

    @Parameters(paramLabel = "ID")
    String id = "";

    @Override
    public Integer call() throws InterruptedException {
        String path = AdminClient.getRepairPath(id) + "/explain";
        Query query = subject.requestId != null
                ? new Query(path).add("request_id", subject.requestId)
                : new Query(path)
                        .add("service", subject.field.get(0))
                        .add("key", subject.field.get(1))
                        .add("field", subject.field.get(2));
        int remainingCount = Objects.requireNonNullElse(limit, options.json ? Integer.MAX_VALUE : DEFAULT_MAX_LINKS);
        if (remainingCount < 1) {
            throw new UsageException("--limit must be at least 1, but is " + limit);
        }
        try (AdminClient admin = options.createAdminClient()) {
            while (true) {
                JsonNode explanation = admin.get(query.toString());
                for (JsonNode link : explanation.path("chain")) {
                    if (remainingCount-- == 0) {
                        String arguments = id + " --request "
                                + link.at("/request/request_id").asString();
                        options.printNote("The chain is longer. Raise --limit, or continue: "
                                + options.formatCommand("repair explain", arguments));
                        return ExitCode.OK;
                    } else if (options.json) {
                        options.printJson(link);
                    } else {
                        printLink(link);
                    }
                }
                if (!explanation.hasNonNull("next_request_id")) {
                    return ExitCode.OK;
                }
                query = new Query(path)
                        .add("request_id", explanation.path("next_request_id").asString());
            }
        }
    }

    private void printLink(JsonNode link) {
        PrintWriter out = options.getOut();
        TerminalText.printLine(out, 0, StepText.describeRequest(link.path("request")));
        if (link.hasNonNull("stop")) {
            TerminalText.printLine(
                    out,
                    1,
                    "is stopped in pass %s: %s"
                            .formatted(
                                    link.at("/stop/pass"),
                                    link.at("/stop/reason").asString()));
        } else if (link.path("result").asString("").equals("replayed")) {
            TerminalText.printLine(out, 1, "is replayed");
        }
        TerminalText.printLine(
                out,
                1,
                switch (link.path("reason").asString()) {
                    case "marked" -> "is marked by the selector";
                    case "retained" -> "stays removed: the selector of another repair marks it";
                    case "restored" -> "is restored";
                    case "sent" -> "was sent by";
                    case "caused" ->
                        "was caused by effect "
                                + link.at("/request/cause/effect_id").asString() + " of";
                    default -> describeRead(link.path("via"), link.hasNonNull("cause_request_id"));
                });
    }

    private static String describeRead(JsonNode via, boolean hasCause) {
        if (!via.isObject()) {
            return hasCause ? "read a value written by" : "read a value that has changed";
        }
        String key = StepText.getText(via, "service") + " key " + StepText.formatValue(via.path("key"));
        return via.has("corrected")
                ? "reads %s%s from %s on %s%s"
                        .formatted(
                                StepText.formatValue(via.path("corrected")),
                                via.path("recorded").equals(via.path("corrected"))
                                        ? ""
                                        : " instead of " + StepText.formatValue(via.path("recorded")),
                                StepText.formatValue(via.path("field")),
                                key,
                                hasCause ? ", because of" : "")
                : "ran %s on %s, after %s by"
                        .formatted(StepText.describeOp(via.path("read")), key, StepText.describeOp(via.path("write")));
    }
}
