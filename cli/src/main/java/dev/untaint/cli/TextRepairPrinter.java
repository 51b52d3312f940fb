package dev.untaint.cli;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** Prints repairs for a terminal. A report has counts for all lines of a list, and the first few in full. */
record TextRepairPrinter(PrintWriter out) implements RepairPrinter {
    private static final int MAX_SAMPLE_ROWS = 20;
    private static final List<String> SETTLED_EFFECT_STATUSES = List.of("cancelled", "compensated");

    @Override
    public void printStatus(RepairStatus status) {
        printMember("Repair", status.getId());
        printMember("State", status.getState());
        if (status.getReason() != null) {
            printMember("Reason", status.getReason());
        }
        if (!status.getBlockedOn().isEmpty()) {
            printMember("Blocked on", String.join(", ", status.getBlockedOn()));
        }
        printMember("Marked requests", "%,d".formatted(status.getMarkedRequests()));
        printMember("Tainted requests", "%,d (including the marked)".formatted(status.getTaintedRequests()));
        printMember("Changed fields", "%,d".formatted(status.getChangedFields()));
        if (status.getEpoch() != null) {
            printMember("Epoch", status.getEpoch().toString());
        }
    }

    @Override
    public void printList(List<RepairStatus> repairs) {
        Table table = new Table("ID", "STATE", "MARKED", "TAINTED", "FIELDS");
        for (RepairStatus status : repairs) {
            table.addRow(
                    status.getId(),
                    status.getState(),
                    status.getMarkedRequests(),
                    status.getTaintedRequests(),
                    status.getChangedFields());
        }
        table.print(out);
    }

    @Override
    public void printReport(AdminClient admin, RepairStatus status) throws InterruptedException {
        printStatus(status);
        String path = AdminClient.getRepairPath(status.getId());

        Section changes =
                new Section(List.of("service"), List.of("service", "key", "field", "before", "after"), _ -> true);
        admin.forEachLine(path + "/changes", changes::add);
        changes.print(out, "Changed fields", "Changes");

        Section effects = new Section(
                List.of("type", "status"),
                List.of("effect_id", "type", "status", "payload"),
                line -> !SETTLED_EFFECT_STATUSES.contains(line.path("status").asString("")));
        admin.forEachLine(path + "/effects", effects::add);
        effects.print(out, "Effects of the tainted requests", "Effects that need follow-up");
    }

    private void printMember(String name, String value) {
        out.printf("%-18s%s%n", name, TerminalText.escape(value));
    }

    /** Counts the lines of one list by group, and keeps a sample of those that {@code isListed} accepts. */
    private static final class Section {
        private final Map<String, Long> countsByGroup = new TreeMap<>();
        private final List<String> groupMembers;
        private final List<String> sampleMembers;
        private final Predicate<JsonNode> isListed;
        private final Table sample;
        private long listedCount;

        Section(List<String> groupMembers, List<String> sampleMembers, Predicate<JsonNode> isListed) {
            this.groupMembers = groupMembers;
            this.sampleMembers = sampleMembers;
            this.isListed = isListed;
            this.sample = new Table(sampleMembers.toArray(String[]::new));
        }

        void add(JsonNode line) {
            List<String> group = groupMembers.stream()
                    .map(member -> line.path(member).asString(""))
                    .toList();
            countsByGroup.merge(String.join(", ", group), 1L, Long::sum);
            if (isListed.test(line) && listedCount++ < MAX_SAMPLE_ROWS) {
                sample.addRow(sampleMembers.stream().map(line::path).toArray());
            }
        }

        void print(PrintWriter out, String countsTitle, String sampleTitle) {
            out.printf("%n%s%s%n", countsTitle, countsByGroup.isEmpty() ? ": none" : "");
            if (!countsByGroup.isEmpty()) {
                Table counts = new Table(String.join(", ", groupMembers), "count");
                countsByGroup.forEach(counts::addRow);
                counts.print(out);
            }
            if (listedCount > 0) {
                out.printf("%n%s (%d of %,d; --json prints all)%n", sampleTitle, sample.getRowCount(), listedCount);
                sample.print(out);
            }
        }
    }
}
