package dev.untaint.cli.incident;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ApplyBound;
import dev.untaint.client.ApplyOption;
import dev.untaint.client.RepairStatus;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** How far a repair may outgrow the reviewed plan, and what the operator confirms. The server checks both. */
final class ApplyOptions {
    @Option(
            names = "--reviewed",
            paramLabel = "N",
            description = "The removed requests that you reviewed. Default: those of the first plan.")
    @Nullable Long reviewedRequests;

    @Option(names = "--reviewed-reruns", paramLabel = "N", description = "The same for a replay's rerun requests.")
    @Nullable Long reviewedReruns;

    @Option(
            names = "--margin",
            paramLabel = "PERCENT",
            description = "The growth that is accepted. Default: 10 to 900, by the age of the attack.")
    @Nullable Double marginPercent;

    @Option(names = "--max-tainted", paramLabel = "N", description = "The bound of removed requests itself.")
    @Nullable Long maxTaintedRequests;

    @Option(names = "--max-reruns", paramLabel = "N", description = "The bound of rerun requests itself.")
    @Nullable Long maxRerunRequests;

    @Option(names = "--unbounded", description = "Commits a repair of any size.")
    boolean unbounded;

    @Option(names = "--keep-pinned-writes", description = "Confirms that pinned fields keep marked requests' writes.")
    boolean keepPinnedWrites;

    @Option(
            names = "--allow-compensations",
            description = "Confirms compensations while related work is held or changed.")
    boolean allowCompensations;

    @Option(names = "--allow-moved-requests", description = "Confirms that requests move to other keys.")
    boolean allowMovedRequests;

    @Option(names = "--allow-history-gaps", description = "Confirms a repair across an accepted loss of history.")
    boolean allowHistoryGaps;

    @Option(
            names = "--allow-legacy-operations",
            description = "Confirms repeating an earlier release's JSON operations.")
    boolean allowLegacyOperations;

    @Option(names = "--allow-other-code", description = "Confirms rerunning calls with other code than at their time.")
    boolean allowOtherCode;

    @Option(names = "--allow-marked-children", description = "Confirms removing child requests whose senders are kept.")
    boolean allowMarkedChildren;

    @Option(names = "--release-held", description = "Releases all effects and child requests that the repair holds.")
    boolean releaseHeld;

    void applyRepair(AdminClient admin, RepairStatus status) throws InterruptedException {
        ApplyOption[] selected =
                Arrays.stream(ApplyOption.values()).filter(this::isSelected).toArray(ApplyOption[]::new);
        admin.applyRepair(status.getId(), toApplyBound(status), selected);
    }

    private boolean isSelected(ApplyOption option) {
        return switch (option) {
            case KEEP_PINNED_WRITES -> keepPinnedWrites;
            case ALLOW_COMPENSATIONS -> allowCompensations;
            case ALLOW_MARKED_CHILDREN -> allowMarkedChildren;
            case ALLOW_MOVED_REQUESTS -> allowMovedRequests;
            case ALLOW_HISTORY_GAPS -> allowHistoryGaps;
            case ALLOW_LEGACY_OPERATIONS -> allowLegacyOperations;
            case ALLOW_OTHER_CODE -> allowOtherCode;
            case RELEASE_HELD -> releaseHeld;
        };
    }

    private ApplyBound toApplyBound(RepairStatus status) {
        Long reviewed = reviewedRequests;
        if (reviewed == null && maxTaintedRequests == null && maxRerunRequests == null && !unbounded) {
            JsonNode planned = status.json().path("planned_requests");
            if (!planned.isNumber() && !status.isCancelled()) {
                throw new IllegalArgumentException("repair " + status.getId()
                        + " has no plan to review yet; wait for it with: untaint repair status --wait");
            }
            reviewed = planned.asLong(0);
        }
        return new ApplyBound(reviewed, marginPercent, maxTaintedRequests, reviewedReruns, maxRerunRequests, unbounded);
    }
}
