package dev.untaint.cli.incident;

import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.client.RepairStatus;
import java.io.PrintWriter;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Prints what a repair does to honest requests, from the section {@code honest} of its summary. */
record HonestWorkPrinter(ConnectionOptions options, ReportTables tables, RepairStatus status, JsonNode honest) {
    void printTotals() {
        PrintWriter out = options.getOut();
        long lostCount = getCount("lost");
        if (status.isReplay()) {
            out.printf(
                    "%nHonest requests: %,d kept, %,d of them corrected; %,d lost%n",
                    getCount("kept"), getCount("corrected"), lostCount);
            if (getCount("failed") > 0) {
                out.printf(
                        "Warning: %,d of the kept requests had succeeded, and fail in the replay.%n",
                        getCount("failed"));
            }
        } else {
            out.printf("%nHonest requests: %,d lost%n", lostCount);
            if (lostCount > 0) {
                TerminalText.printLine(out, 0, describeReplayable());
            }
        }
        printUnusedPins();
        tables.printGaps("these counts may be incomplete", honest);
    }

    private void printUnusedPins() {
        List<String> usedPins = honest.path("pinned_writes")
                .valueStream()
                .map(count -> count.path("service").asString() + "/"
                        + count.path("field").asString())
                .toList();
        for (JsonNode pin : status.json().path("pins")) {
            if (!status.isDone() && !usedPins.contains(pin.asString())) {
                TerminalText.printLine(
                        options.getOut(),
                        0,
                        "Warning: no removed request writes the pinned field %s. Check its name before you apply."
                                .formatted(pin));
            }
        }
    }

    private String describeReplayable() {
        if (!honest.hasNonNull("replayable")) {
            return "A replay may keep some of them; their service did not respond.";
        } else if (getCount("replayable") == 0) {
            return "A replay would keep none of them: their handlers are not RESUBMITTABLE.";
        }
        return "A replay would keep up to %,d of them: %s"
                .formatted(
                        getCount("replayable"),
                        status.isDone()
                                ? options.formatCommand("repair resubmit", status.getId())
                                : "plan with --replay");
    }

    void printDetails() throws InterruptedException {
        if (status.isReplay()) {
            printSection("Replayed requests by handler", "handlers", "service handler kept changed_responses");
            printSample(
                    "Responses that would have differed",
                    "responses",
                    "request_id principal outcome_before output_before outcome_after output_after");
        }
        if (printSection(
                "Stopped requests by handler and time",
                "stop_reasons",
                "service handler reason version from to requests")) {
            printSample("Stopped requests", "stopped", "request_id principal service handler reason pass");
        }
        if (getCount("moved") > 0) {
            printSample(
                    "Moved requests",
                    "moved",
                    "request_id service handler target_service target_handler key_before key_after");
            printProposedPin(honest.path("proposed_pin"));
        }
        if (printSection("New child requests by handler", "new_children", "service handler status requests")) {
            printSample("New child requests", "new-children", "request_id service key handler status due_at");
        }
        if (printSection("Writes of removed requests that pins keep", "pinned_writes", "service field marked writes")) {
            printSample("Kept writes", "pinned-writes", "request_id marked service key field before after");
        }
    }

    /** The field's name is quoted and is no part of a command, because an attacker may have chosen it. */
    private void printProposedPin(JsonNode pin) {
        if (pin.isObject() && !status.isDone()) {
            TerminalText.printLine(
                    options.getOut(),
                    0,
                    "Proposed pin: field %s of %s, which %,d of the moved requests set and now read differently."
                            .formatted(
                                    pin.path("field"),
                                    pin.path("service").asString(),
                                    pin.path("requests").asLong()));
            options.getOut().println("If the outside world has its values, plan again with --pin SERVICE/FIELD.");
        }
    }

    /** Prints the array {@code member}, unless it is empty. Returns whether it has rows. */
    private boolean printSection(String title, String member, String columns) {
        boolean hasRows = !honest.path(member).isEmpty();
        if (hasRows) {
            tables.printTable(title, honest.path(member), columns.split(" "));
        }
        return hasRows;
    }

    private void printSample(String title, String list, String columns) throws InterruptedException {
        tables.printSample(title, list, ReportTables.MAX_SAMPLE_ROWS, columns.split(" "));
    }

    private long getCount(String member) {
        return honest.path(member).asLong();
    }
}
