package dev.untaint.cli.incident;

import dev.untaint.cli.selector.RequestTerms;
import dev.untaint.cli.selector.TimeOptions;
import dev.untaint.cli.terminal.StepText;
import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.client.AdminClient;
import dev.untaint.client.Query;
import dev.untaint.client.TimeRange;
import dev.untaint.client.UrlPaths;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code untaint find}: searches the history. */
@Command(name = "find", description = "Searches requests, and shows a request's calls or a key's history.")
public final class FindCommand {
    /** The filters of a search. A request must satisfy all that are given. */
    static final class Filters {
        @Mixin
        RequestTerms terms;

        @Option(names = "--trace-id", paramLabel = "ID", description = "A W3C trace id.")
        @Nullable String traceId;
    }

    /** The filters of a key's history. */
    static final class KeyFilters {
        @Mixin
        TimeOptions times;

        @Option(names = "--field", paramLabel = "NAME", description = "Only what read or wrote this field.")
        @Nullable String field;

        @Option(names = "--writes", description = "Only writes.")
        boolean writes;
    }

    @Command(name = "requests", description = "Lists the commands that satisfy every option, oldest first.")
    int findRequests(@Mixin ConnectionOptions options, @Mixin Filters filters, @Mixin ListOptions list)
            throws InterruptedException {
        RequestTerms terms = filters.terms;
        Query query = new Query("/v1/requests")
                .add("principal", terms.principal)
                .add("trace_id", filters.traceId)
                .add("service", terms.service)
                .add("handler", terms.handler);
        try (AdminClient admin = options.createAdminClient()) {
            boolean found = list.printList(
                    options,
                    admin,
                    addRange(query, terms.times.parseRange(admin)),
                    rows -> options.printRows(
                            rows,
                            "request_id",
                            "time",
                            "principal",
                            "service",
                            "handler",
                            "key",
                            "parent_request_id",
                            "trace_id",
                            "undone_by_repair"));
            return found ? ExitCode.OK : options.fail("no command matches");
        }
    }

    @Command(name = "request", description = "Prints a request's call tree, with its reads and writes.")
    void showRequest(@Mixin ConnectionOptions options, @Parameters(paramLabel = "REQUEST_ID") String id)
            throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            JsonNode request = admin.get("/v1/requests/" + UrlPaths.encodeSegment(id));
            if (options.json) {
                options.printJson(request);
            } else {
                printCallTree(options.getOut(), request);
            }
        }
    }

    @Command(name = "key", description = "Prints the steps and the compensations of a key, newest first.")
    int showKeyHistory(
            @Mixin ConnectionOptions options,
            @Mixin ListOptions list,
            @Mixin KeyFilters filters,
            @Parameters(paramLabel = "SERVICE") String service,
            @Parameters(paramLabel = "KEY") String key)
            throws InterruptedException {
        Query query = new Query("/v1/key-history")
                .add("service", service)
                .add("key", key)
                .add("field", filters.field)
                .add("writes", filters.writes ? true : null);
        Consumer<JsonNode> printer =
                options.json ? options::printJson : record -> printRecord(options.getOut(), record);
        try (AdminClient admin = options.createAdminClient()) {
            String path = addRange(query, filters.times.parseRange(admin));
            return list.printList(options, admin, path, rows -> rows.forEach(printer))
                    ? ExitCode.OK
                    : options.fail("the history has no such step on that key");
        }
    }

    private static String addRange(Query query, TimeRange range) {
        return query.add("from", range.from()).add("to", range.to()).toString();
    }

    private static void printCallTree(PrintWriter out, JsonNode request) {
        TerminalText.printLine(out, 0, StepText.describeRequest(request));
        for (String member : List.of("parent_request_id", "trace_id", "outcome")) {
            TerminalText.printLine(out, 0, "%-19s%s".formatted(member, StepText.getText(request, member)));
        }
        TerminalText.printLine(out, 0, "%-19s%s".formatted("input", StepText.formatValue(request.path("input"))));
        if (request.has("original_input")) {
            TerminalText.printLine(
                    out,
                    0,
                    "%-19s%s".formatted("original_input", StepText.formatValue(request.path("original_input"))));
        }
        out.println();
        String lastPath = null;
        for (JsonNode step : request.path("steps")) {
            String path = step.path("call_path").asString();
            int depth = path.isEmpty()
                    ? 0
                    : 1
                            + (int) path.chars()
                                    .filter(character -> character == '.')
                                    .count();
            if (!path.equals(lastPath)) {
                TerminalText.printLine(out, depth, StepText.describeCall(step));
            }
            lastPath = path;
            printOps(out, depth + 1, step);
            printOmittedCount(out, depth + 1, step);
        }
        if (request.path("truncated").asBoolean()) {
            out.println("(the request has more steps than the server shows)");
        }
    }

    private static void printOps(PrintWriter out, int depth, JsonNode step) {
        step.path("ops").forEach(op -> TerminalText.printLine(out, depth, StepText.describeOp(op)));
        JsonNode replay = step.path("replay");
        if (replay.isObject()
                && step.path("ops").size()
                                + replay.path("ops").size()
                                + replay.path("new_calls").size()
                        > 0) {
            boolean isEmpty =
                    replay.path("ops").isEmpty() && replay.path("new_calls").isEmpty();
            TerminalText.printLine(
                    out,
                    depth,
                    "since repair " + StepText.getText(replay, "repair_id") + " instead:"
                            + (isEmpty ? " nothing" : ""));
            replay.path("ops").forEach(op -> TerminalText.printLine(out, depth + 1, StepText.describeOp(op)));
            replay.path("new_calls")
                    .forEach(call -> TerminalText.printLine(out, depth + 1, "call " + StepText.describeCall(call)));
        }
    }

    private static void printRecord(PrintWriter out, JsonNode record) {
        boolean step = record.has("ops");
        TerminalText.printLine(
                out, 0, step ? StepText.describeRequest(record) : "the repair of epoch " + record.path("epoch"));
        printOps(out, 1, record);
        record.path("changes").forEach(change -> TerminalText.printLine(out, 1, StepText.describeChange(change)));
        record.path("added_calls")
                .forEach(call -> TerminalText.printLine(
                        out,
                        1,
                        "written by " + StepText.getText(call, "handler") + " in request "
                                + StepText.getText(call, "request_id")));
        printOmittedCount(out, 1, record);
    }

    private static void printOmittedCount(PrintWriter out, int depth, JsonNode record) {
        long count = record.path("omitted_ops").asLong(0)
                + record.path("omitted_changes").asLong(0)
                + record.path("omitted_added_calls").asLong(0);
        if (count > 0) {
            TerminalText.printLine(out, depth, "(" + count + " more, which the server does not show)");
        }
    }
}
