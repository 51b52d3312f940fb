package dev.untaint.benchmarks.verification;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the oracle and the repair's report say about a repair.
 *
 * @param keyLevelSuspects null after a verification in slices, and like the next two for a replay
 * @param taintDepth the number of requests in the longest chain of reasons, with the forged one
 * @param stepsPerMember the mean number of recorded steps
 * @param historySteps the recorded steps of all commands
 * @param effects the number of effects by type and status
 * @param sellerMoney null for a removal
 */
public record RepairFindings(
        @Nullable Integer keyLevelSuspects,
        @Nullable Integer taintDepth,
        @Nullable Double stepsPerMember,
        long historySteps,
        Map<String, Long> changedFieldsByService,
        Map<String, Map<String, Long>> effects,
        @Nullable SellerMoney sellerMoney) {}
