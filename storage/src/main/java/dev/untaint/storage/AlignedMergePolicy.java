package dev.untaint.storage;

import java.util.List;
import java.util.function.Predicate;

/**
 * Merges the data files that start in one aligned range of offsets, once that range is complete. A memtable ends with
 * each small range, so all replicas get the same merged files, and each can copy them from both peers.
 */
record AlignedMergePolicy(long smallRangeBytes) implements MergeSelector {
    /** Memtables per small range, and small ranges per large one. So each byte is copied twice. */
    private static final int FAN_IN = 16;

    static AlignedMergePolicy create(int maxMemTableBytes) {
        return new AlignedMergePolicy((long) FAN_IN * maxMemTableBytes);
    }

    /** Returns the offset from which records start in another small range than {@code offset}. */
    long getRangeEndOffset(long offset) {
        return (offset / smallRangeBytes + 1) * smallRangeBytes;
    }

    @Override
    public <T extends HistoryFile> List<T> selectInputs(
            List<T> files, Predicate<HistoryFile> isMergeable, long limitBytes) {
        for (long rangeBytes : List.of(smallRangeBytes, FAN_IN * smallRangeBytes)) {
            int first = 0;
            for (int end = 1; end <= files.size(); end++) {
                if (files.get(end - 1).getEndOffset() / rangeBytes
                        > files.get(first).getStartOffset() / rangeBytes) {
                    List<T> inputs = files.subList(first, end);
                    // An unaligned file of an earlier release may reach far beyond its range.
                    if (inputs.size() > 1
                            && MergePolicy.sumBytes(inputs) <= Math.min(limitBytes, 2 * rangeBytes)
                            && inputs.stream().allMatch(isMergeable)) {
                        return inputs;
                    }
                    first = end;
                }
            }
        }
        return List.of();
    }
}
