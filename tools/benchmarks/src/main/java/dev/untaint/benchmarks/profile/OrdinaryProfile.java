package dev.untaint.benchmarks.profile;

import static dev.untaint.benchmarks.profile.InvalidProfileException.requirePositive;
import static dev.untaint.benchmarks.profile.InvalidProfileException.requireRange;

import dev.untaint.client.RepairRequest;
import dev.untaint.examples.ordinary.OrdinaryTamberlo;

/**
 * Every parameter of a run of Tamberlo in the ordinary style. Immutable, and valid once constructed.
 *
 * @param ordersPerNight the number of orders between two payout runs, also under live traffic
 * @param addressChangeShare the share of orders that a seller's change of address precedes
 * @param duplicateShare the share of orders that their buyer submits twice
 * @param forgedRequests payout rates, prices and bonuses, spread over the first half of the history
 * @param concurrency the maximum number of orders in flight
 * @param marginSeconds the live traffic before the repair, and after it
 */
public record OrdinaryProfile(
        String application,
        long seed,
        int logGroups,
        int shardsPerService,
        int sellers,
        int listingsPerSeller,
        int buyers,
        int historyOrders,
        int ordersPerNight,
        double addressChangeShare,
        double duplicateShare,
        int forgedRequests,
        int concurrency,
        int ordersPerSecond,
        int marginSeconds,
        RepairRequest.Mode repairMode,
        int repairTimeoutSeconds,
        Profile.Faults faults) {
    public OrdinaryProfile {
        if (!application.equals(OrdinaryTamberlo.NAME)) {
            throw new InvalidProfileException(
                    "application must be absent or " + OrdinaryTamberlo.NAME + ", but is " + application);
        }
        requirePositive("log_groups", logGroups);
        requirePositive("shards_per_service", shardsPerService);
        requireRange("sellers", sellers, 1, 500);
        requireRange("listings_per_seller", listingsPerSeller, 1, 1_000);
        requirePositive("buyers", buyers);
        requirePositive("orders_per_night", ordersPerNight);
        requireRange("address_change_share", addressChangeShare, 0, 1);
        requireRange("duplicate_share", duplicateShare, 0, 1);
        requireRange("forged_requests", forgedRequests, 1, historyOrders / 2.0);
        requireRange("concurrency", concurrency, 1, 10_000);
        requirePositive("orders_per_second", ordersPerSecond);
        requirePositive("margin_seconds", marginSeconds);
        requirePositive("repair_timeout_seconds", repairTimeoutSeconds);
        var _ = new Profile.Repair(repairMode, true);
    }

    public RepairRequest createRepairRequest(String principal) {
        return new Profile.Repair(repairMode, true).createRequest(principal);
    }
}
