package dev.untaint.cli.incident;

import dev.untaint.cli.terminal.Table;
import dev.untaint.client.AdminClient;
import dev.untaint.client.Query;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code untaint repair worklist}. */
@Command(
        name = "worklist",
        description = "Lists the effects and held child requests that need a person."
                + " Exits with 3 while any is open or may be missing.")
final class WorklistCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions options;

    @Mixin
    EffectFilter filter;

    @Mixin
    ListOptions list;

    @Option(names = "--all", description = "Includes the effects that are signed off.")
    boolean all;

    @Parameters(paramLabel = "ID")
    String id = "";

    @Override
    public Integer call() throws InterruptedException {
        Query query = new Query(AdminClient.getRepairPath(id) + "/worklist")
                .add("service", filter.service)
                .add("type", filter.type)
                .add("status", filter.status)
                .add("open", all ? null : true);
        try (AdminClient admin = options.createAdminClient()) {
            JsonNode summary = admin.getWorklistSummary(id);
            if (!options.json) {
                printSummary(options.getOut(), summary);
            }
            boolean open = summary.path("open").asLong() > 0;
            if (open || all || list.output != null) {
                list.printList(
                        options,
                        admin,
                        query.toString(),
                        rows -> options.printRows(
                                options.json
                                        ? rows
                                        : rows.stream()
                                                .flatMap(WorklistCommand::expandSignOffs)
                                                .toList(),
                                "effect_id",
                                "request_id",
                                "type",
                                "status",
                                "payload",
                                "new_payload",
                                "outcome",
                                "reconciled",
                                "undone_by_repair",
                                "sign_off/actor",
                                "sign_off/note",
                                "later_status",
                                "error",
                                "repeated",
                                "ambiguous",
                                "digest",
                                "open"));
            }
            if (open && !options.json) {
                options.printNote("To sign off exactly these effects, give `repair sign-off` the same filters"
                        + " or --all, and " + filter.formatReviewOptions(summary));
            }
            boolean complete = checkComplete(options, summary);
            return open || !complete ? ConnectionOptions.EXIT_FOLLOW_UP : ExitCode.OK;
        }
    }

    /** Returns one row for each sign-off of an effect. */
    private static Stream<JsonNode> expandSignOffs(JsonNode row) {
        return Stream.concat(
                Stream.of(row),
                row.path("later_sign_offs")
                        .valueStream()
                        .map(signOff -> row.asObject().deepCopy().set("sign_off", signOff)));
    }

    /** Returns false, after a warning, if {@code summary} says that the worklist may lack effects. */
    static boolean checkComplete(ConnectionOptions options, JsonNode summary) {
        JsonNode reasons = summary.path("incomplete_reasons");
        reasons.forEach(reason -> options.printNote("warning: the worklist is incomplete: " + reason.asString()));
        return reasons.isEmpty();
    }

    static void printSummary(PrintWriter out, JsonNode summary) {
        out.printf(
                "Open effects: %,d of %,d%n",
                summary.path("open").asLong(), summary.path("total").asLong());
        summary.path("incomplete_reasons").forEach(reason -> out.println("Incomplete: " + reason.asString()));
        if (!summary.path("categories").isEmpty()) {
            Table.of(summary.path("categories"), "service", "type", "status", "open", "total")
                    .print(out);
            out.println();
        }
    }
}
