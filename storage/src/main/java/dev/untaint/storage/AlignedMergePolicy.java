package dev.untaint.storage;

import java.util.List;
import java.util.function.Predicate;

/**
 * Merges the files that start in one aligned range of offsets, once that range is complete. A memtable ends with
 * each small range, so all replicas get the same merged files. Each can copy them from both peers, and one that returns
 * copies only those that it lacks.
 *
 * @param rangeFactors the sizes of the ranges in small ranges, in ascending order
 * @param minUnalignedGrowth the factor by which a merge must enlarge its largest input if the inputs do not span their
 *     range exactly, as those of an earlier release do not
 */
record AlignedMergePolicy(long smallRangeBytes, List<Integer> rangeFactors, double minUnalignedGrowth)
        implements MergeSelector {
    /** Memtables per small range, and small ranges per large one of data. So each byte of data is copied twice. */
    private static final int FAN_IN = 16;

    /** Returns the policy for data files. */
    static AlignedMergePolicy create(int maxMemTableBytes) {
        return new AlignedMergePolicy((long) FAN_IN * maxMemTableBytes, List.of(1, FAN_IN), 1);
    }

    /** Returns the offset from which records start in another small range than {@code offset}. */
    long getRangeEndOffset(long offset) {
        return (offset / smallRangeBytes + 1) * smallRangeBytes;
    }

    @Override
    public <T extends HistoryFile> List<T> selectInputs(
            List<T> files, Predicate<HistoryFile> isMergeable, long limitBytes) {
        for (int factor : rangeFactors) {
            long rangeBytes = factor * smallRangeBytes;
            int first = 0;
            for (int end = 1; end <= files.size(); end++) {
                if (files.get(end - 1).getEndOffset() / rangeBytes
                        > files.get(first).getStartOffset() / rangeBytes) {
                    List<T> inputs = files.subList(first, end);
                    // An unaligned file of an earlier release may reach far beyond its range.
                    if (inputs.size() > 1
                            && inputs.getLast().getEndOffset()
                                            - inputs.getFirst().getStartOffset()
                                    <= 2 * rangeBytes
                            && MergePolicy.sumBytes(inputs) <= limitBytes
                            && (isAligned(inputs, rangeBytes) || hasUnalignedGrowth(inputs))
                            && inputs.stream().allMatch(isMergeable)) {
                        return inputs;
                    }
                    first = end;
                }
            }
        }
        return List.of();
    }

    /** A range's first record may start after its boundary. */
    private boolean isAligned(List<? extends HistoryFile> inputs, long rangeBytes) {
        return inputs.getFirst().getStartOffset() % rangeBytes < smallRangeBytes
                && inputs.getLast().getEndOffset() % rangeBytes < smallRangeBytes;
    }

    private boolean hasUnalignedGrowth(List<? extends HistoryFile> inputs) {
        long sumBytes = MergePolicy.sumBytes(inputs);
        return inputs.stream().allMatch(input -> sumBytes >= minUnalignedGrowth * MergePolicy.sumBytes(List.of(input)));
    }
}
