package dev.untaint.oracle;

import java.util.List;
import java.util.Map;

/**
 * The result of a verification.
 *
 * @param violationCounts the number of violations of each check that failed
 * @param examples descriptions of the first few violations of each check
 * @param repairs one entry per repair, in epoch order
 */
public record Verdict(
        Map<Check, Long> violationCounts, List<String> examples, long stepCount, List<RepairStatistics> repairs) {

    public boolean isVerified() {
        return violationCounts.isEmpty();
    }

    @Override
    public String toString() {
        return isVerified()
                ? "verified " + stepCount + " steps"
                : "violations " + violationCounts + "\n" + String.join("\n", examples);
    }

    /**
     * The size of one repair.
     *
     * @param changedFieldCount the number of fields that differ at the activation, according to the oracle
     * @param taintDepth the number of requests in the longest chain of reasons that the oracle found, counting the
     *     marked request
     */
    public record RepairStatistics(int memberCount, long memberStepCount, long changedFieldCount, int taintDepth) {
        public double getStepsPerMember() {
            return memberCount == 0 ? 0 : (double) memberStepCount / memberCount;
        }
    }
}
