package dev.untaint.cli;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import java.io.PrintWriter;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Prints the admin API's objects as JSON Lines. A report is the status, then each list's lines with its name. */
record JsonRepairPrinter(PrintWriter out) implements RepairPrinter {
    @Override
    public void printStatus(RepairStatus status) {
        printLine(status.json());
    }

    @Override
    public void printList(List<RepairStatus> repairs) {
        repairs.forEach(this::printStatus);
    }

    @Override
    public void printReport(AdminClient admin, RepairStatus status) throws InterruptedException {
        printStatus(status);
        for (String list : List.of("requests", "changes", "effects")) {
            admin.forEachLine(
                    AdminClient.getRepairPath(status.getId()) + "/" + list,
                    line -> printLine(line.asObject().put("list", list)));
        }
    }

    void printLine(JsonNode line) {
        out.println(TerminalText.escape(line.toString()));
    }
}
