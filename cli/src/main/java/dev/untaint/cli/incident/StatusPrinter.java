package dev.untaint.cli.incident;

import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.client.RepairStatus;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Prints the status of a repair. */
final class StatusPrinter {
    private StatusPrinter() {}

    static void printStatus(ConnectionOptions options, RepairStatus status) {
        if (options.json) {
            options.printJson(status.json());
            return;
        }
        PrintWriter out = options.getOut();
        printMember(out, "Repair", status.getId());
        printMember(out, "State", status.getState());
        printMember(out, "Reason", status.getReason());
        printMember(
                out, "Blocked on", status.getBlockedOn().isEmpty() ? null : String.join(", ", status.getBlockedOn()));
        JsonNode json = status.json();
        if (json.hasNonNull("target_repair_id")) {
            printMember(
                    out,
                    "Mode",
                    status.getMode() + " of repair "
                            + json.path("target_repair_id").asString());
        } else if (json.hasNonNull("selector")) {
            printMember(out, "Mode", status.getMode());
            printMember(out, "Selector", describeSelector(json.path("selector")));
        }
        json.path("pins").forEach(pin -> printMember(out, "Pins", pin.asString()));
        printCount(out, "Marked requests", "%,d", status.json().path("marked_requests"));
        printCount(
                out,
                status.isReplay() ? "Removed requests" : "Tainted requests",
                "%,d (including the marked)",
                status.json().path("tainted_requests"));
        if (status.isReplay()) {
            printReplayCounts(out, json.path("replay"));
        }
        printMember(
                out,
                "Replayed until",
                json.hasNonNull("replayed_until") ? json.path("replayed_until").asString() : null);
        printMember(out, "Awaited chain", describeAwaitedChain(status));
        printCount(out, "Changed fields", "%,d", status.json().path("changed_fields"));
        printMember(out, "Epoch", status.getEpoch());
        status.json().path("warnings").forEach(warning -> printMember(out, "Warning", warning.asString()));
    }

    static @Nullable String describeAwaitedChain(RepairStatus status) {
        JsonNode chain = status.json().path("awaited_chain");
        return chain.isObject()
                ? "field %s of key %s of service %s"
                        .formatted(
                                chain.path("field").asString(),
                                chain.path("key").asString(),
                                chain.path("service").asString())
                : null;
    }

    private static void printReplayCounts(PrintWriter out, JsonNode counts) {
        ToLongFunction<String> getCount = name -> counts.path(name).asLong();
        if (getCount.applyAsLong("restored_requests") > 0) {
            printMember(out, "Restored", "%,d".formatted(getCount.applyAsLong("restored_requests")));
        }
        printMember(
                out,
                "Run again",
                "%,d (%,d with another response)"
                        .formatted(getCount.applyAsLong("rerun_requests"), getCount.applyAsLong("changed_responses")));
        printMember(out, "Stopped", "%,d (honest, and removed)".formatted(getCount.applyAsLong("stopped_requests")));
        if (getCount.applyAsLong("unsent_children") + getCount.applyAsLong("new_children") > 0) {
            printMember(
                    out,
                    "Child requests",
                    "%,d no longer sent, %,d new"
                            .formatted(getCount.applyAsLong("unsent_children"), getCount.applyAsLong("new_children")));
        }
    }

    /** Shows the times as the server understood them. The ids are the result of any criteria. */
    static String describeSelector(JsonNode selector) {
        List<String> terms = new ArrayList<>();
        for (String name : List.of("principal", "from", "to")) {
            if (selector.hasNonNull(name)) {
                terms.add(name + " " + selector.path(name));
            }
        }
        String prefix = "";
        if (selector.hasNonNull("criteria")) {
            terms.add(selector.path("criteria").asString());
            prefix = "resolved to ";
        }
        addIdCount(terms, prefix, selector.path("request_id_count"), "request id");
        addIdCount(terms, prefix, selector.path("trace_id_count"), "trace id");
        addIdCount(terms, "and ", selector.path("included_id_count"), "added id");
        return String.join(", ", terms);
    }

    private static void addIdCount(List<String> terms, String prefix, JsonNode count, String noun) {
        if (count.isNumber()) {
            terms.add(prefix + TerminalText.formatQuantity(count.longValue(), noun));
        }
    }

    private static void printCount(PrintWriter out, String name, String format, JsonNode count) {
        printMember(out, name, count.isNumber() ? format.formatted(count.longValue()) : null);
    }

    private static void printMember(PrintWriter out, String name, @Nullable Object value) {
        if (value != null) {
            TerminalText.printLine(out, 0, "%-18s%s".formatted(name, value));
        }
    }
}
