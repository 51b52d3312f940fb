package dev.untaint.cli.incident;

import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.client.RepairStatus;
import java.io.PrintWriter;
import java.util.stream.Collectors;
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
        printMember(out, "Selector", describeSelector(status.json().path("selector")));
        printCount(out, "Marked requests", "%,d", status.json().path("marked_requests"));
        printCount(
                out,
                "Tainted requests",
                "%,d (including the marked)",
                status.json().path("tainted_requests"));
        printCount(out, "Changed fields", "%,d", status.json().path("changed_fields"));
        printMember(out, "Epoch", status.getEpoch());
        status.json().path("warnings").forEach(warning -> printMember(out, "Warning", warning.asString()));
    }

    /** Shows the times as the server understood them. */
    private static String describeSelector(JsonNode selector) {
        return selector.properties().stream()
                .filter(member -> !member.getValue().isNull())
                .map(member -> member.getKey() + " " + member.getValue())
                .collect(Collectors.joining(", "));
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
