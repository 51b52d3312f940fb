package dev.untaint.benchmarks.verification;

import java.util.List;

/**
 * What the verifier of a {@link SliceTask} found. Immutable.
 *
 * @param oracleState the message of the stage; for a removal, a zstd stream for {@code SliceCombiner.addSlice}
 * @param generatedStepCount the steps of the slice that precede the live traffic
 * @param expectedGeneratedStepCount the steps that were generated for the whole group
 * @param violations those that the oracle does not report
 */
@SuppressWarnings("ArrayRecordComponent")
public record SliceResult(
        byte[] oracleState,
        long keyCount,
        long generatedStepCount,
        long expectedGeneratedStepCount,
        List<ChangeCount> changeCounts,
        List<String> violations) {
    /** The number of reported changes of a service's fields. */
    public record ChangeCount(String service, long count) {}

    /** Returns the result of a stage that is not the slice's last. */
    static SliceResult ofMessage(byte[] oracleState) {
        return new SliceResult(oracleState, 0, 0, 0, List.of(), List.of());
    }

    SliceResult withoutOracleState() {
        return new SliceResult(
                new byte[0], keyCount, generatedStepCount, expectedGeneratedStepCount, changeCounts, violations);
    }
}
