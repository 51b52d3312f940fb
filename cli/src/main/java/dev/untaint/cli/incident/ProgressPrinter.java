package dev.untaint.cli.incident;

import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.client.RepairStatus;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Prints a line when a repair changes state, and at an interval while it stays in one. */
final class ProgressPrinter {
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private final PrintWriter out;
    private final Set<String> printedWarnings = new HashSet<>();
    private String lastState = "";
    private Instant nextTime = Instant.MIN;

    ProgressPrinter(PrintWriter out) {
        this.out = out;
    }

    void update(RepairStatus status) {
        if (status.getState().equals(lastState) && Instant.now().isBefore(nextTime)) {
            return;
        }
        lastState = status.getState();
        nextTime = Instant.now().plus(INTERVAL);
        String blockersPrefix = status.isDone() ? ", blocked on " : " on ";
        String blockers =
                status.getBlockedOn().isEmpty() ? "" : blockersPrefix + String.join(", ", status.getBlockedOn());
        String requestCount = status.json().hasNonNull("tainted_requests") ? describeCounts(status) : "";
        out.println(TerminalText.escape("Repair %s: %s%s%s%s%s"
                .formatted(
                        status.getId(),
                        lastState,
                        blockers,
                        requestCount,
                        describeProgress(status),
                        describeChain(status))));
        if (status.isReplay() && (lastState.equals("tracing") || lastState.equals("staging"))) {
            status.json().path("warnings").forEach(warning -> printWarningOnce(warning.asString()));
        }
    }

    /** A warning that differs from an earlier one only in its numbers, such as a replay's lag, is a repetition. */
    private void printWarningOnce(String warning) {
        if (printedWarnings.add(warning.replaceAll("\\d+", ""))) {
            out.println(TerminalText.escape("warning: " + warning));
        }
    }

    private static String describeCounts(RepairStatus status) {
        return status.isReplay()
                ? ", %s removed, %,d run again"
                        .formatted(
                                TerminalText.formatQuantity(status.getTaintedRequests(), "request"),
                                status.getRerunRequests())
                : ", " + TerminalText.formatQuantity(status.getTaintedRequests(), "tainted request");
    }

    private static String describeChain(RepairStatus status) {
        String chain = StatusPrinter.describeAwaitedChain(status);
        return chain == null ? "" : ", waiting for the chain on " + chain;
    }

    private static String describeProgress(RepairStatus status) {
        JsonNode progress = status.json().path("progress");
        if (status.isDone() || !progress.hasNonNull("fraction")) {
            return "";
        }
        String percent = ", %.0f%%".formatted(100 * progress.path("fraction").asDouble());
        return progress.hasNonNull("remaining_seconds")
                ? percent + ", about " + progress.path("remaining_seconds") + " s left in this state"
                : percent;
    }
}
