package dev.untaint.storage;

import java.util.List;
import java.util.function.Predicate;

/**
 * Merges index runs. Every run costs each lookup a probe, so those of the newest small range are merged early, by their
 * sizes. Complete ranges are merged as on every other replica.
 */
record IndexMergePolicy(AlignedMergePolicy completeRanges) implements MergeSelector {
    private static final double MIN_GROWTH = 3.5;
    private static final MergePolicy NEWEST_RANGE = new MergePolicy(MIN_GROWTH);
    private static final List<Integer> RANGE_FACTORS = List.of(1, 4, 16, 64, 128);
    private static final long MAX_RUN_BYTES = 16L << 30;

    static IndexMergePolicy create(int maxMemTableBytes) {
        long smallRangeBytes = AlignedMergePolicy.create(maxMemTableBytes).smallRangeBytes();
        return new IndexMergePolicy(new AlignedMergePolicy(smallRangeBytes, RANGE_FACTORS, MIN_GROWTH));
    }

    /** Returns whether {@code runs} are all of one small range. Their boundaries differ between replicas. */
    boolean isWholeSmallRange(List<IndexRun> runs) {
        long rangeEndOffset = completeRanges.getRangeEndOffset(runs.getFirst().getStartOffset());
        return runs.getLast().getStartOffset() < rangeEndOffset
                && runs.getLast().getEndOffset() >= rangeEndOffset;
    }

    @Override
    public <T extends HistoryFile> List<T> selectInputs(
            List<T> files, Predicate<HistoryFile> isMergeable, long limitBytes) {
        int first = files.size();
        while (first > 0
                && completeRanges.getRangeEndOffset(files.get(first - 1).getStartOffset())
                        > files.getLast().getEndOffset()) {
            first--;
        }
        List<T> inputs = NEWEST_RANGE.selectInputs(files.subList(first, files.size()), isMergeable, limitBytes);
        return inputs.isEmpty()
                ? completeRanges.selectInputs(files, isMergeable, Math.min(limitBytes, MAX_RUN_BYTES))
                : inputs;
    }
}
