package dev.untaint.cli;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import java.util.List;

/** Prints repairs in one output format. */
sealed interface RepairPrinter permits JsonRepairPrinter, TextRepairPrinter {
    void printStatus(RepairStatus status);

    void printList(List<RepairStatus> repairs);

    /** Streams the repair's lists from the server, in bounded memory. */
    void printReport(AdminClient admin, RepairStatus status) throws InterruptedException;
}
