package dev.untaint.benchmarks.ordinary;

import dev.untaint.benchmarks.BenchmarkResult;
import dev.untaint.benchmarks.RunResult;
import dev.untaint.benchmarks.profile.OrdinaryProfile;
import java.util.List;
import java.util.Map;

/**
 * The result of an {@link OrdinaryBenchmark}.
 *
 * @param errors the number of errors by check
 * @param orders the acknowledged ones
 * @param ordersDuringRepair those acknowledged between the submission of the repair and its end
 * @param effects the number of effects in the report, by type and status
 */
public record OrdinaryResult(
        boolean verified,
        List<String> violations,
        Map<String, Long> errors,
        long orders,
        long ordersDuringRepair,
        long markedRequests,
        BenchmarkResult.HonestRequests honestRequests,
        Map<String, Map<String, Long>> effects,
        double repairSeconds,
        long longestHoldMillis,
        OrdinaryProfile profile)
        implements RunResult {}
