package dev.untaint.cli.incident;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.client.RepairStatus;
import java.net.HttpURLConnection;
import java.util.Objects;
import tools.jackson.databind.JsonNode;

/** Finds signed-off rows of earlier worklists that are open again, since a replay relies on their effects. */
record ReopenedRows(ConnectionOptions options, AdminClient admin) {
    /** Prints a note for each earlier worklist that has or may have such rows. Returns whether there is one. */
    boolean reportEarlierRepairs(RepairStatus replay) throws InterruptedException {
        int epoch = Objects.requireNonNull(replay.getEpoch());
        boolean isReported = false;
        for (RepairStatus other : admin.listRepairs()) {
            if (other.isDone() && Objects.requireNonNull(other.getEpoch()) < epoch) {
                try {
                    isReported |= reportWorklist(other.getId());
                } catch (ApiException error) {
                    if (error.getStatus() != HttpURLConnection.HTTP_GONE) {
                        throw error;
                    }
                }
            }
        }
        return isReported;
    }

    private boolean reportWorklist(String id) throws InterruptedException {
        JsonNode summary = admin.getWorklistSummary(id);
        long[] reopenedCount = {0};
        if (summary.path("open").asLong() > 0) {
            ListExport.readLines(
                    admin,
                    AdminClient.getRepairPath(id) + "/worklist?open=true",
                    line -> reopenedCount[0] += AdminClient.parseLine(line).hasNonNull("sign_off") ? 1 : 0);
        }
        boolean isIncomplete = !summary.path("incomplete_reasons").isEmpty();
        String command = options.formatCommand("repair worklist", id);
        if (reopenedCount[0] > 0) {
            options.printNote("Signed-off effects of repair %s that are open again: %s%,d. To list them: %s"
                    .formatted(id, isIncomplete ? "at least " : "", reopenedCount[0], command));
        } else if (isIncomplete) {
            options.printNote(("The worklist of repair %s is incomplete, so this repair may rely on an effect that it"
                            + " lacks. For the reasons: %s")
                    .formatted(id, command));
        }
        return reopenedCount[0] > 0 || isIncomplete;
    }
}
